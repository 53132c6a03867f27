# One wall clock shortened an outage

- About: TTLs that one wrong clock extended
- State: fixed
- Commit: e05ccf1f
- Test: `TestOneSlowClockShortensNoOutage`, `TestOneWrongClockChangesNoOutageAfterAReboot`, `TestATrustedClockSettlesWhatTwoDisagreeOn`

Found by an independent test of recorded requests under faults, by a model.

## How it showed

- One node's clock was slow, every process was killed, and that node came back with one other. Keys were read 8.4 s after their deadlines, the length of the outage.
- A later test showed the same with a fast clock that was put right during the outage.

## The cause

A region that starts takes the earliest likely time, since it can catch up but never go back. One slow wall clock so overruled the boot clock, which had measured the outage.

## The fix

Where the boot clock has measured it, cluster time starts no earlier than that. Both scripts then read nothing after its deadline.

After a reboot there is no such measure. Three clocks outvote a wrong one, but of two the slower won (`breakTie`).

| two wall clocks differ by over 1 s, and | the time is |
| --- | --- |
| they agree once each is corrected by the error that its node had journalled | that one |
| the journals show that the slower is too early | the other's |
| an operator trusts one | no earlier than that one's |
| nothing else is known | unknown, so the nodes wait for a third |

In the last row a slow clock and a fast one look alike. Taking the later would end every TTL for one fast clock.

## What stays

Under 1 s the slower still wins, since hardware clocks keep only seconds through a reboot.

Wall clocks that are all fast cannot be told from machines that were all suspended, or down for that long: every clock, disk and message is the same. The values must have expired in that history, so they expire in this one. That costs misses, and no stale value.

## Tests

`TestOneSlowClockShortensNoOutage`, `TestOneWrongClockChangesNoOutageAfterAReboot` and `TestATrustedClockSettlesWhatTwoDisagreeOn`.

## Cost

If every machine of a one-region cluster reboots, one stays down, and one of the other two has a clock that has newly gone wrong, nothing serves until that is mended or the third returns.
