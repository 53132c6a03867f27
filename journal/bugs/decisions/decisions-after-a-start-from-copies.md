# Decisions after a start from copies

- About: writes and holds that were lost after directories were moved
- State: fixed in part
- Commit: 72c602ee
- Test: `TestAMendAfterAStartFromCopiesBuriesNoLaterMessage`, `TestAMessageHearsOfALaterDecisionAfterAStartFromCopies`

**Found by** an independent model testing the core, on real processes. It killed a region's nodes, moved their directories, started them and ran `home resume`. That loses no write, but counts as a loss that hides nothing.

| how it showed | cause | fix |
| --- | --- | --- |
| A `GETDEL` that found nothing swallowed a queued message's `WP.SET`, which was acknowledged and never showed. | Every result was lifted above the loss, to beat the strays of a lost history. That is above every earlier ID, and such writes are still taken. | A result that changes nothing is lifted only above a loss that hides values. It takes an odd step of over 2^20, so that no stray has its version. |
| A retried `WP.SET` was acknowledged below an `INCR` that had not read it. | The same. | A write below a result that was lifted for a loss gets `BADID`. A message's write still loses to it, as to any later write. |
| A `DEL` from before 24 carts were made erased them all, when it arrived after the start. | A halted home mended nothing, and no result whose version lay below the loss. A version lies a minute before its decision. | A home mends unless the loss hides values or may yet be withdrawn. A mend grants nothing, so it need not wait for the operator. |
| The same for 40 holds, after a *former* home's start. | The heir judged by the loss in that home's latest release, which came after the keys had moved. | The same rule. |

The third fix at first lifted its mends too, and a second independent model had one bury a message from after the hold. A mend now takes the lower version; `TestAMendAfterAStartFromCopiesBuriesNoLaterMessage` shows that.

**Cost.** A replica looks each set's and delete's key up before it logs that. A retry of a write that was made before the loss can get `BADID`, which says that an earlier copy may have been made.

**Tests.** The last five stories of `restoreddecisions_test.go`, each with disks that can prove that they are whole and with disks that cannot. A first fix passed with the former, and the model's scripts still failed: real processes take the second way. Its three scripts pass now.

## What is left

These are from reading. A write that waited behind a partition, and that arrives below such a lifted result, was acknowledged already. And a crossing that was open at the moment of a loss is still given up.

## A message that is not told

An independent model found this in the simulator, as it checked these tests. A message's write from before the start loses to a decision from after it, as it should. But it is acknowledged, where it gets `STALE` with no start. `STALE` is for a write whose version would replace the result, and a lifted result has the higher one. It was so at 92192ddb too, and no fix has been tried. `TestAMessageHearsOfALaterDecisionAfterAStartFromCopies` is expected to fail.
