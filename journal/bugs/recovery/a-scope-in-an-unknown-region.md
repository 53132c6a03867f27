# A scope in a new region was called retired

- About: a scope that was called abandoned
- State: fixed
- Commit: c12c8cdb
- Test: `TestAScopeInARegionThatANodeHasYetToHearOfIsNotRetired`

**Found by** the simulator, with seed 77007706 of `-scopes` at 2ca5181a.

**How it showed.** A call got `ERR every region of this key's scope has been retired`, which clients do not retry. No region had been.

**Cause.** The table of scopes comes on every link, and so can overtake the map. A node that had yet to hear of a new region found no live one in the scope. Counts and other calls on all shards left that scope out for the same reason.

**Fix.** A scope is abandoned only if the map has all its regions, as retired. Until then its calls get `TRYAGAIN`.

**Cost.** None.

**Test.** `TestAScopeInARegionThatANodeHasYetToHearOfIsNotRetired`.
