# A plain decision that its own region did not show

- About: another node missed an answered `INCR`
- State: fixed
- Commit: 4aa3983a
- Test: `TestEveryNodeShowsAPlainDecisionThatItsRegionHasAnswered`

**Found by** two independent models, testing decisions and the server's commands.

**How it showed.** Outside the key's home, `INCR` was answered, and a `GET` at another node of that region gave nil. An `EXPIRE` there gave 0, so about a tenth of such counters never ended. No fault was needed.

**Cause.** The answer waited for the floor of the node that gave it. Other nodes hear of that floor up to a few milliseconds later, and a plain read catches up only on its own region's writes. After half a second, or with a floor that lagged, the answer did not wait at all.

| option | outcome |
| --- | --- |
| Wait a little longer. | No wait is long enough for a node that is held up. |
| A reader that holds a decided entry beyond its floor waits. | It cannot tell whether that was answered, so a cut would stop such reads for good. |
| Send the floor with every fresh report. | Exact, but every cluster pays on its busiest message. |
| **The caller's node announces the decision's past to the key's group.** | Exact, and only shards that have had such a decision send anything more. |

**Fix.** Once its floor covers the decision, the node makes a plain read that announces it. The replica answers when one peer has it too, and every fresh read hears from two replicas. Such a read is then made as if its token covered the announcement. If the floor does not come, the call gets `TIMEOUT`. If the floor is already a second behind, it is refused before anything is done.

**Cost.** One more local round for a plain decision from outside its home. Such a call is now refused, and not answered, while its region cannot show the home's writes. A shard's reports carry one more vector. The peer protocol changes.

**`WP.DO` too.** An independent model then showed the same for `WP.DO`, in 89 of 900 calls. Such a call is now announced if it may have written, which costs it the same local round. It is still answered if that fails, since its caller has a token. A first version refused it while the key's group in its own region was down.

**Test.** `TestEveryNodeShowsAPlainDecisionThatItsRegionHasAnswered`. Its first form slowed the reader's links, and passed without the fix: the floor came ahead of the fresh report.
