# A ratio of two tails

- About: how a cut's cost to local sessions is told from the host's noise, and now in virtual time
- State: current
- Commit: 0093502b
- Test: `TestSessionsThatCrossACutSpareLocalOnes`, `TestCallsThatWaitInVainDelayNoOthers`

## The problem

`TestSessionsThatCrossACutSpareLocalOnes` let a cut double the p99 of local sessions, against the 4 s before. Each p99 rests on about a dozen sessions, so the ratio followed the host's load. It failed three runs of CI.

## Options

These ran on eight cores that were kept awake, with 22 to 37% stolen. We had no calm machine.

| yardstick | result | verdict |
| --- | --- | --- |
| The 4 s before, once | 0.24 to 5.3 in twelve runs, beside a twin. Two were over 2, and two under a half. | Too noisy. |
| An uncut twin cluster, in the same seconds (f1586e39) | 0.75 to 1.8 in the same runs | Steady, but the twin's load raises both p99s, and so hides a cost. They were 13 to 57 ms alone, and 26 to 143 ms beside it, in six alternating pairs. |
| Short cuts and healings in one cluster | Not built. | A cost that outlasts a cut would enter the yardstick, and a short cut never gives up its links. |
| **The old measurement, in twelve new clusters** | One whole run passed, in 134 s. | Chosen. |

The first two rows have geometric means of 1.1, so we found no rise in the product to mend. We did not compare with 6069996.

## The verdict

Any refused local session, or too few refused crossings, fails the test in any one cluster. Beyond that there are two rules.

1. **The geometric mean of all twelve ratios is at most 2.** A cut rightly shortens the shared connection's p99, so its ratios count as at least 1.
2. **The cuts that double the p99 outnumber those that halve it by at most two.** A cut is left out of this count if the steal moved by a point or more in the same direction.

We first had only the mean. A model that had not written the change showed that this passes an eightfold slowdown in four cuts, so the count was added. Without its allowance for steal, noise like the first row's would fail the count in one run of ten, by the binomial law. If one cut in twenty doubles and one halves, that is 1.3%.

**It is still weaker in two cases.** A slowdown in one or two cuts of twelve passes unless it is huge. One whose cuts meet rising steal is held only to the mean. The old test failed on those now and then, as it did on nothing.

## Deliberate flaws

Each ratio is one verdict of the old test. These ran with the mean alone, and the present rules fail whatever that fails.

| flaw | old test failed | the mean |
| --- | --- | --- |
| Crossing reads wait, and are never refused at once. | 12 of 12 | 5.1, fails |
| The node sleeps for 300 ms as it refuses. | 12 of 12 | 3.4, fails |
| The same, in some clusters | 7 of 12 | 2.4, fails |
| It sleeps for 40 ms. | 4 of 12 | 1.6 |
| One in eight of the replicas' refusals is lost, which holds up the shared connection. | 1 of 12 | 1.7 |
| Each refusal takes 100 µs more. | 0 of 12 | 1.35 |

The machine was very busy, with up to 60% stolen, which shrinks every ratio. The last three were not tried on a calm one, or with the count.

## Under stalls

One run under `scripts/stalled` was stopped after eight cuts. No local session was refused, but two cuts doubled the p99 and one halved it. Those stalls do not show as steal, so the count may fail there. Most p99s were over 100 ms, probably since a session can end before the canary has noted its stall. f1586e39 subtracted stalls afterwards instead, which is worth trying again.

## In virtual time

The twelve cuts took 134 s, were weaker than the one, and still failed by chance. They are gone. The same sessions now run against six real hosts and two servers in one process, over pipes, on synctest's clock. That takes 3 s, or 25 under the race detector. Its p99s were the same in 45 runs: 2.6 ms before and in the cut, and on the shared connection 57.8 and 2.6 ms. So each cut is held to the factor of two again, and each call to 100 ms.

The simulator would have done for the gateway, but has no connections.

| flaw | the twelve cuts | in virtual time |
| --- | --- | --- |
| Crossing reads wait, and are never refused at once. | failed | fails, with a p99 of 971 ms |
| A connection sleeps for 300 ms as it refuses. | failed, as a sleep of the node | fails |
| It sleeps for 40 ms. | passed | fails |
| The node sleeps for 40 ms under its lock. | passed | hangs, and so fails |
| One in eight of the replicas' refusals is lost. | passed | fails, with 970 ms |
| Each refusal takes 100 µs more. | passed | passes |

Work takes no virtual time, so no cost in processor time shows there. `TestCallsThatWaitInVainDelayNoOthers` has eight times the refusals, and fails if each spins for 100 µs. On real processes one cluster remains, with no refusal and 100 ms for a read.
