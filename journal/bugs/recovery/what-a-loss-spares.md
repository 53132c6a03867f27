# What a loss spares

- About: later writes that a loss hid
- State: open
- Commit: cb515176
- Test: `TestALossHidesNothingThatWasWrittenWhileItsGroupWasDown`

**Found by** the simulator, which was then relaxed for it, and shown on real processes by an independent test, by a model.

**How it showed.** One region was recovered behind a cut. Afterwards another acknowledged a write whose ID was 3 s old. Healing erased it everywhere.

## The cause

A loss hid every version from before the refounding. Only those from before the group *stopped* can have been replaced by a lost write. All that other regions wrote during the outage was hidden for nothing, however long that was.

## The fix

A loss records in `Spares` when the group had stopped, plus a second for versions that lead and for slow clocks, and hides only below that. The stop is when two of its replicas had started again, which no restored disk can make too early. `Hides` still dates the era, so that older sessions get `LOST` and no miss.

## What stays

A write whose ID is from before that time is still hidden, whenever it is made. It may be the retry of a write that a lost one replaced, and a region that is cut off cannot know. To refuse such IDs during every cut would fail retries and messages in plain partitions. IDs are good for 60 s, so this needs a recovery behind a cut within a minute of the restart.

What a region takes while it is rebuilt behind a cut, on clocks that are slow by over 0.7 s, is hidden as before.

## Test

`TestALossHidesNothingThatWasWrittenWhileItsGroupWasDown`.

## Cost

An optional field in the record of a loss. Released journals open unchanged.
