# An `EXPIRE` was lost when two regions restored one value

- About: an `EXPIRE` with no effect
- State: fixed
- Commit: 28017a3e
- Test: `TestAnExpireHoldsForAValueThatTwoRegionsRestore`

**Found by** reading, by a model. It was a stated limit.

**How it showed.** Two regions restored a written value before either heard of the other's copy. An `EXPIRE` in one answered 1, and half the time the key ended with no TTL.

**Cause.** Each copy took its version from its own miss. A change of TTL applies to one version, and the other copy was higher.

**Fix.** A restored value's version is now a hash of its value and its deadline. Two copies are then one write that was sent twice, which every rule already knows. Different values or deadlines are still different writes, and either may win.

**Cost.** None. Two different rows of one key have the same version once in 2^44, and before did so once in 2^24 within 16 ms.

**Test.** `TestAnExpireHoldsForAValueThatTwoRegionsRestore`.
