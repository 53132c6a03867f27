# Breaking the short paths and homes

- About: an independent model's attempt to make pools, shared reads, images, conversion and homes give a wrong answer
- State: open
- Commit: 082dd313

An independent model read the new code, and ran real processes from b1001445 on. They had four or five cores of a machine whose load was 50 to 100, so time limits were not judged. No acknowledged write was lost, and no node crashed.

## What it found

| find | how | now |
| --- | --- | --- |
| Two callers of the Go client get each other's replies, if the writer wakes while one writes its own command. | Reading, and then a test. Its author had found it minutes before. | Fixed in b13301e5. |
| A pipeline of far `DEL`s that its client gave up undoes later writes, with no fault. Thirty took 5.8 s. In one region, pipelines of 10 to 60 `DEL`s were 6 to 11 times slower than in a58caa59. | Scripts | [Fixed](../decisions/protocol/a-key-is-homed-or-free.md#what-del-counts). |
| `WP.SYNC` with a region's mark misses a homed write that the region has acknowledged, since another made it. | The record below, once | Streams pin their past, and were right. A write of Echo's error handler [is now pinned too](../decisions/clients/writes-that-follow-their-token.md), and the manual says where such a write counts. |
| A lock arrives ahead of its data. | A script | [Open](#a-lock-that-arrives-ahead-of-its-data). |
| Racing constants of Django's `get_or_set` leave a miss on a free key, where a58caa59 kept the first. | The Python suite, run with no homes | The manual had that. The changelog and the known issues now do too. |
| After a real cut on a busy machine, one node refuses a far scope's calls for a second or two. | `relays.sh` | [Fixed](#refusals-after-a-cut). |

[The changes to tests](../decisions/checking/tests-that-changed.md#a-check-of-the-changes-since-a58caa59) have verdicts of their own.

## A lock that arrives ahead of its data

A plain release carries only its own connection's past. So with the lock on one connection and the data on another, the next holder in another region can read the data from before. a58caa59 had that too.

| homed | turns |
| --- | --- |
| The lock alone | 88 turns stored 84. Four runs that stop at the first miss took 5 to 14 turns. |
| Both | One miss in about 2,500 turns, in the fifth turn of one run on very busy cores. Its cause was not traced. We suspect that the lock's answer waits for the floor at its own node, which the data's replica learns of later. |
| The lock alone, with one connection | No miss in 171. |

The fix that was proposed is a poll of the caller's region in each plain decision, and a wait until every shard there shows the result. It was not built. `test/known` has the script.

## Refusals after a cut

With `FAULTS=cut_region`, `relays.sh` cuts the regions apart with a firewall, so TCP backs off. One node then went on refusing calls on a far scope's keys, 1 to 2.4 s after the healing.

| build | cuts | such refusals |
| --- | --- | --- |
| a58caa59 | 10 | 0 |
| with [patience for late peers](../decisions/repair/late-is-not-lost.md), among other faults | 1 | 11 |
| the same, with cuts alone | 9 | 36 |
| the same, once the machine had calmed | 12 | 0 |

So it takes load too, and for a moment we doubted that it was new. The author of that patience then reproduced it and fixed it: six cuts side by side gave 112 refusals before, and none after. No answer was wrong.

## What it ran

The promises were those of [the manual](../../docs/reference/guarantees.md): no client can tell a pooled write or a shared read from a lone one; a decision sees every write that any region has acknowledged; a lone `DEL` of a homed key counts it once; a region shows a homed write that it has acknowledged; a damaged image costs only a copy; and old data opens whole.

An **eager** build pools from a key's first write, puts every record in an image, and checks its invariants.

| run | faults | result |
| --- | --- | --- |
| A recorder with a causal checker of its own, 8 runs and 380,000 calls, six of them eager. It mixes every kind of call on free, homed and moving prefixes, with up to 64 sessions on one to four keys. | Kills, wipes, pauses, cuts, skew, planned restarts, changes of homes, scopes, eviction, and an upgrade of killed nodes of a58caa59 under load | The mark above, and nothing else |
| 18 clients that pipeline writes of three keys. Each reads its own write and the winner's dependency in any region, and reads plainly in its own. | Kills of one node or all, wipes, cuts, planned restarts, moves of a home | 550,000 writes, of which 356,000 were pooled, and 281,000 shared reads: no wrong answer |
| Images on two regions: 213,000 writes of 12,000 keys, many compressed, all read back after each fault | 13: images that were overwritten in part or cut short, with one node or all killed; wipes, one interrupted; planned restarts | Nothing lost |
| Three `DEL`s, `UNLINK`s or `GETDEL`s of one value from any regions, and then an `INCR`: 1,971 rounds | 28, of which 10 moved the home | No value counted twice, and no increment erased |
| `one-machine.sh`, with early pools and images, and `relays.sh` | Their own | No loss or wrong answer in 1.1 million values. Reads took up to 216 ms. |
| `waypoint bench --verify`, with hot writes and with hot reads | Two pauses, two kills and two cuts in each | Both passed. But at 20,000 operations a second only 23 writes were pooled. |
| The recorder and four of those clients, on a build with the race detector | Random single ones, for a minute | No race, and no wrong answer |
| The scripts of bugs that 2ca5181a had, with every key homed | Their own | 85 pass. Two still fail as in a58caa59: the expired key that comes back, and relays behind a forgetful firewall. One needs a newer Node.js. |
| 81 of the scripts of earlier bugs | Their own | 78 pass, and three could not run. |
| The Python suite, with no homes | None | 444 pass. Of the 26 that fail, 25 make a decision, and get the error that names `home set`. |

After the fixes, on the code after fb2fd4ba, two more runs had 120,000 mixed calls and 403,000 hot writes, one with two faults at a time. Another had 1,316 rounds of deletes. A last one at 024c417e upgraded three killed regions of a58caa59 under load, and had 66,000 calls. None found anything.

**A false alarm.** The first run of the 18 clients reported 83 stale reads. Its IDs followed the `TIME` of nodes that had just started, and so went back. With IDs that only rise, the next run had none, through four kills of every node.

**Not tried:** a loss of power, a full disk, images on a real disk but for the witness's, and the Node.js client on free keys.
