# Sessions that could write nothing after a far call

- About: sessions stranded by a cut just after a far call
- State: open
- Commit: 25d40810
- Test: `TestAVisitorThatReadsAsAScopesRegionIsCutOffWritesSomewhere`, `TestASessionThatReturnsToAnOutsiderJustAfterACutCanGoBack`, `TestAPlainConnectionWritesOnAfterAFarWriteToAPartedScope`

**Found by** three independent tests of the fixes to scopes, by a model. [Making writes wait for the floor](failing-over-from-a-scopes-region.md) caused it.

**How it showed.** Forty plain connections in us-east wrote keys of a scope in us-west and eu-west. After a cut of one region, 8 to 17 of them got `TIMEOUT` for every write of any key, for as long as the cut lasted. Sessions with tokens got `TRYAGAIN`. So did sessions that left eu-west in the 70 ms before a cut and then read in us-east, if they had ever been there before. Those could write in no region.

**The cause.** A write needs its past within the floor. Outside a scope, that trails the scope's regions by the way round through each other. A far call's answer comes sooner, and so does a visitor. A cut leaves the floor short of their time.

## The fix

- A far call is answered only once the held floor covers the time that it gives. If its region falls silent first, it gets `TRYAGAIN`, and the session is as it was. The retry goes to another of the scope's regions. A floor that is over 500 ms behind is not waited for, so this refuses nothing while the region is heard.
- A read is turned away if its past is just beyond the floor for a region that is unheard, and its session can still go back. It no longer matters whether a scope's other regions are heard. A session that has called here before is served.

| other option | why not |
| --- | --- |
| Take the write, and show it later | It would go with a retirement. A plain read has to show it, and that would empty the scope. |
| Let the floor go when all of a scope's regions fall silent at once | They may have failed together. If only one comes back, the scope is emptied. |
| Hold every far answer until the cut covers it | Where no floor is held, a cut strands only a session whose answer outran the stream, as it always did. That would add half a round trip between near regions. |
| Close a plain connection that can write nothing | Tried and undone: [its client's reads went back](reads-that-went-back-on-a-new-connection.md). |
| Turn away those that have called here before too | Tried and undone: [sessions that never left lost their reads](far-readers-taken-for-visitors.md). |
| Hold a visitor's read in the same way | A cut is known after 120 ms, and a read must end within 100. To refuse sooner would refuse visitors of a sound cluster whose way round is longer. |

## Tests

`internal/lab/sim/stranded_test.go` has the stories, which fail without the fix.

## Cost

A far write to a region of any scope that has several takes the way round longer, and so does a far read of a value that new. From us-east, with a scope in us-west and eu-west, medians of 20 calls on a dev cluster:

| | before | after |
| --- | --- | --- |
| `WP.SET` | 70 ms | 156 ms |
| `SET` | 153 ms | 239 ms |
| `WP.GET` of an older value | 70 ms | 67 ms |
| a pipeline of 100 `SET`s, local and far in turn (one run) | 11.7 s | 11.5 s |

The session's next local write used to pay that wait. In the pipeline, no reply came over 0.25 s after the one before.

A session that left a region in the moment before it died now gets `TRYAGAIN` for reads as well as writes, where it has not called before. No format or message changes.

## What is left

A visitor that reads before the cut is noticed can still write nowhere until it heals: `TestAVisitorThatReadsAsAScopesRegionIsCutOffWritesSomewhere` is expected to fail. So is `TestASessionThatReturnsToAnOutsiderJustAfterACutCanGoBack`, for one that has called here before and reads later.

While a scope's regions are parted, far calls are answered, and their sessions cannot write afterwards. A plain connection gets `TIMEOUT` until it is replaced: `TestAPlainConnectionWritesOnAfterAFarWriteToAPartedScope` is expected to fail.
