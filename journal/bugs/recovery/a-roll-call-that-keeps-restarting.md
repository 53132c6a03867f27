# A roll call that keeps restarting

- About: after a loss, a group can stay at `awaits nodes` though every node answers
- State: open

## What happens

`simulate -images -seed 10407`, at fa849f99, ends with one group of a region still down 15 s after the healing. Two of its three disks were lost, and the region had crashed four times in 250 ms. No node of that region had an image. It was one of 6,000 such schedules, and nothing is lost or shown wrongly.

## The cause

The founder announces the times that it lacks, and calls the roll twice. It begins again whenever those times change. They end at `Restarts.Since(stoppedAt)`, the first restart after the group stopped.

That end flipped between two restarts, 1.097 s and 5.568 s, about every second, while two calls of the roll take about four. `stoppedAt` comes from `waitingSince`, which is cluster time less a monotonic span, and so moves as the clock is steered. It lay just at the earlier restart's name.

## What might mend it

`awaitsDependencyCheck` could keep the later end once it has announced it. That has not been tried, and may give more sessions `LOST`.

## Another seed of that sweep

Seed 13470 gives a needless `LOST`, with `sync = "always"` and no image. Two nodes had just made checkpoints, all three lost power, and the third then lost its disk. The token's time was from 14 ms before the blackout. It was not traced.
