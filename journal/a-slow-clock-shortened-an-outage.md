# One wall clock shortened an outage

Found by an independent test of recorded requests under faults, by a model.

## How it showed

- One node's clock was slow, every process was killed, and that node came back with one other. Keys were read 8.4 s after their deadlines, the length of the outage.
- A later test showed the same with a fast clock that was put right during the outage.

## The cause

A region that starts takes the earliest likely time, since it can catch up but never go back. One slow wall clock so overruled the boot clock, which had measured the outage.

## The fix

Where the boot clock has measured it, cluster time starts no earlier than that. Both scripts then read nothing after its deadline. After a reboot there is no such measure, and a slow clock still counts.

## Tests

`TestOneSlowClockShortensNoOutage`.

## Cost

None.
