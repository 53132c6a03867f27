# Breaking vouches, deadlines and watches

- About: an independent model's attempt to make three-message writes, opaque tokens, shared decisions, watches and moves off a starved node give a wrong answer
- State: current
- Commit: 1be6ac20

An independent model read the new code, and ran real processes from 87c1667c on. They had three cores of a machine whose load was 50 to 110, so time limits were not judged. No acknowledged write was lost, and no node crashed.

## What it found

| find | how | now |
| --- | --- | --- |
| In Node.js and Python, a damaged header reached its handler. A damaged cookie cost an error, and took the good cookies with it. | Reading the stories that had been weakened | [Fixed](../decisions/clients/an-opaque-token.md#the-checksum-stays). |
| A `w-` part has no checksum. With its time far ahead, each write in any client first slept for about 5 s. A caller that gave up sooner never got `BADTOKEN`, so its browser kept the cookie. | Reading, after servers had refused such parts at once | Fixed in 7b7f6fda. |
| A watch that failed three times went to another region, and stayed. With a value in each region, it would then miss every change at home in silence. | Reading. Outages of 2 and 14 s did not provoke it. | Its author fixed it: a watch stays at home. |
| Of two pipelined `SET ... GET`s on different keys, a reader saw the second without the first. | The recorder, in both of its first two runs | **By design, and a break with a58caa59;** see [decisions side by side](../decisions/commands/decisions-side-by-side.md). The changelog has it. The recorder was then taught the rule. |

The last is no rare window: it showed within 90 s, each time beside a fault. A program that pipelines `HSET data` and then `HSET index` loses an order that it had.

[The changes to tests](../decisions/checking/tests-that-changed.md#a-check-of-the-changes-since-1ffc78c8) have verdicts of their own.

## What held

| run | faults | result |
| --- | --- | --- |
| Writes of new keys, plain, with IDs and with `ID *`. Each is read at once through any node, and again at the end. | 18 times, a node stops hearing its peers, so that only vouches can answer. Then one, two or three zones are killed, and in 10 of those one is wiped. | 79,000 acknowledged, and none missed or lost. About a fifth of the short path's ended on vouches. |
| The same, while one node is frozen for half of the time | Its replicas began to move after 74 s. One other node was then wiped, and the one that took them restarted. | 290,000 acknowledged, and none missed or lost. Status named the node, and a restart cleared that. |
| Node.js and Python sessions make `GETSET`s with timeouts of 150 to 600 ms. Each call has a new session, from the last one's text. | 28 pauses, cuts, kills and others | 51,600 answers and 244 failures. No failed call undid a later one. |
| Racing holds of one to three seats, by `HOLDALL`, `MSETNX`, scripts and `WATCH`, from three regions | 57: kills of nodes and regions, wipes, cuts, planned restarts, moves of homes | 13,300 tries, 1,600 grants and 31,000 snapshots. None was granted twice, shown in part or lost. |
| Beside those, pipelines that mix two homes and a value in each region | the same | 28,500 replies, each in its place and in its key's order |
| Beside those, locks whose data is written and read on other connections | the same | 1,091 turns, and no holder missed the last one's data |
| Watchers of 1,800 keys and of their prefix keep copies. They read only with an event's token, in any region, and resume on any node. The keys take sets, deletes, TTLs, fills, atomic writes and decisions on two keys. | 61: kills of nodes and regions, wipes, cuts, drains, moves of the home | 157,000 events. At 18 pauses of the writers, every copy was right. Watchers that dropped the token had 1,205 wrong copies in one such round. |
| A recorder with a causal checker of its own: 7 runs and 680,000 calls. In five, most copies had deadlines of 20 ms to 2 s. | All of the above, with skew, one-way cuts, scopes, a region that is added and retired, and an upgrade from a58caa59 under load with its tokens | The order above, and nothing else. In one run a node was stopped from outside, which failed the checks that need every node. |
| The Node.js and Python clients of a58caa59, with their own suites and the stories of 1ffc78c8 | their own | All passed, but for one test that reads a page which has moved. |
| `waypoint bench --verify` of a58caa59, and of today, with their Go clients | 12 and 14 kills, wipes, pauses and cuts | Both passed. |
| `test/witness/one-machine.sh` at 598c38ab, with 240,000 calls | its own 11 | No loss or wrong answer. **It failed for one read of 104 ms** among 118,000, with nine nodes and the load on three cores. |
| Bad deadlines, parts, cursors and lists of keys; half grants on a decision's further keys | none | Each was refused at once, or was harmless. |
| A paced bulk load's last set, against a later one from another connection | none | The later one stayed, 33 times of 33. It does not if the load is still in its sender's socket. |

## Not tried

- A real loss of power. A killed process keeps its page cache, so only the simulator has checked vouches against that.
- A link that is slow and not cut, and the relay.
- Watches beside eviction, and the clients' own watches under faults.
- Go's decisions that are given up under real faults, and clients that leave a starved machine.
