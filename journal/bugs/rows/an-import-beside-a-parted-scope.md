# An import beside a parted scope

- About: expired keys that came back
- State: fixed
- Commit: 6df116be

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The link between a scope's two regions was cut, and an import ran in a third. A client in the scope's second region expired 50 keys whose rows had yet to come. All came back with no TTL.

**The cause.** From outside, a scope gets the import's lease in one region, which passes it on. The import checked only that its own region heard every other.

**The fix.** It also refuses to begin unless the regions of each such scope hear each other. `TestAnImportDoesNotBeginWhileAScopesRegionsAreParted` shows that.

**The cost.** That holds even for a file with none of the scope's keys. The import must reach an HTTP port in each of those regions.
