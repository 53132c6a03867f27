# A loss in another region

- About: `LOST` for a session that needed nothing of it
- State: open
- Commit: 4731438b
- Test: `TestOnlyAnInquestSparesAnOlderSession`, `TestTwoOldDisksShowNoReplacedValueToAnOlderSession`, `TestALossElsewhereEndsNoSessionThatNeededNothingOfIt`

**Found by** an independent test of the runbook, by a model.

**How it showed.** Two nodes of an idle region were replaced by `recover`, which hid nothing. A booking that had never left another region got `LOST`, and `waypoint token` found nothing wrong with its token.

## The cause

The tool was right. The replica judged a snapshot by its view, which the floor had raised past the recovered watermark, and not by the token. With that mended, the booking's next read failed instead: the first had given its token a time of the other region's new history, and every time past the watermark counted as lost.

## The fix

A loss that hides nothing has announced a restart, and has found that no surviving write depends on a lost one. So a session saw a lost write before it heard of that restart, or never. The token keeps what it had then, and requests now say which restart that was. `inLoss` ignores later times of a token that has heard of it.

**Not chosen:** a window of lost times, as after a restore. A token keeps its earlier times across one restart only, so after a second it would have left the window and read a replaced value. Those times only rise, which makes the test without an upper end safe.

**A wrong guess:** that the token's own time would do for every loss. Two old disks can pass for a loss of power, after which no inquest is held. The simulator then showed an older session a dependent beside the replaced value, in one snapshot, where the view used to give it `LOST`. Both rules now need an inquest into that very loss (`TestOnlyAnInquestSparesAnOlderSession`, `TestTwoOldDisksShowNoReplacedValueToAnOlderSession`).

## What stays

A session that took on a time of that region while the group was down cannot be told from one that saw a lost write. Nor can one that lives through a further restart.

## Test

`TestALossElsewhereEndsNoSessionThatNeededNothingOfIt`, which also holds a session that did lose a write to `LOST`, through later reads and a restart. `TestLossIsExplained` had got its `LOST` from this very bug, so its session now makes a write that is really lost.

## Cost

One more field in a request between nodes.
