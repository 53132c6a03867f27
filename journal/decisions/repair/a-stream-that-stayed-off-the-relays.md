# A busy stream between regions keeps to the relays

- About: why a trial of the relays ends by the bytes between two sweeps, and not by one batch's size
- State: current
- Test: `TestAStreamToAnotherRegionKeepsToTheRelaysAndABacklogDoesNot`

## The problem

A path that has left the relays tries them again each second, and sends every batch both ways meanwhile. A backlog must not be sent twice, so a batch of 24 KiB to another region ended the trial. One of 96 KiB also took a path off the relays.

In the main job a node streams about 0.9 MB a second to each other region. That is 24 KiB in 27 ms, which is two long rounds, and 96 KiB after a stall of 100 ms. So a machine that was short of processors would leave the relays, and then fail to return, just when it could least afford its own packets. This comes from reading and arithmetic. We did not count such paths on sixty machines.

What it would cost was measured by accident. Eighteen nodes whose relay had been refused spent 3.2 µs an operation on links, against 0.6 with it. The relay's own time is not in either figure.

## Options

| option | verdict |
| --- | --- |
| A higher limit for one batch | A backlog leaves in steps from 8 KiB up, so it would pass for a stream. |
| The protocol marks its backlogs | A flood of live writes is no backlog. It would return to the relays, overflow what a path may keep, and be sent again each second. |
| **96 KiB between two sweeps, which are 25 ms apart** | It is a rate, so it takes in both. A stream of the main job has a quarter of it. |

A path that is on the relays now stays for a batch of up to 384 KiB between regions. It still leaves once 1 MiB is unacknowledged. Within a region nothing has changed.
