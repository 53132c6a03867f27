# Checking decisions and barriers from outside

- About: each promise, how it was checked from outside, and which were not
- State: current
- Commit: b14109cb
- Test: `TestABookingThroughEveryClientReadsNothingStaleUnderFaults`, `TestEveryChargeIsRightWithTheToken`, `TestDoctoredDecisionsAreCaught`

## The problem

Decisions, barriers and restarts that keep memory had been tested only by those who built them. `test/witness` records clients with none of the protocol's code, but made no such calls. A model that had written none of the server listed the promises, extended the witness, and ran it.

**No answer was wrong, and no acknowledged write was lost. The 100 ms were missed, and no run could show that they hold.**

## The promises

They are those of the README and [Guarantees](../../../docs/reference/guarantees.md). The counts are for the seven runs below, which had 77 faults.

| promise | how it was checked | verdict |
| --- | --- | --- |
| 1. A write survives a crash, a lost or old disk, the killing of every process, and a planned restart | 129,468 acknowledged writes were read back in every region. | held |
| 2. A read reflects its token's past, and a write is not seen without its own | The record gives each call's past, with no clock. 1.76 million values were judged. | held |
| 2. `MGET` is a snapshot, atomic writes show together, plain reads are fresh, a fill loses to an unseen write, and a resent write changes nothing | The same. | held |
| 2. A stream's reader sees what its sender did, and a barrier covers all acknowledged writes | The receiver gets only an older header, or no token. 14,142 values were read after `WP.SYNC`. | held |
| 2. That holds through the Go, Node.js and Python middleware | `TestABookingThroughEveryClientReadsNothingStaleUnderFaults`, through a kill, a pause and a cut. It is new: no test had all of those. | held |
| 2. A token is at most 171 characters | Every reply, with up to three regions. | held |
| 3. No call aborts | Every call. `LOST` is allowed only for a mark from before its group's restart. | held |
| 3. A read waits at most 100 ms | 372 of 174,130 tries were late, and took up to 249 ms. | **missed** |
| 3. Only victims, and sessions that cross a cut, are refused | 79 refusals had no such excuse. | **missed** |
| 4. Replicas converge within 1 s, on one order of writes | New sessions watch racing writes. Keys differed for at most 152 ms after a healing. | held |
| No seat is held twice | 18,602 holds, leases and releases, while the home moved with each fault of `one-machine.sh`. | held |
| No increment is lost or doubled, and a copy gets the first reply | 79,999 sizes, from `INCR`, `HINCRBY`, `RPUSH` and a script's `SADD`. 5,892 carts were compared item by item. | held |
| A key's decisions are linearizable, and enter the token | 31,132 decisions, and reads in other regions. | held |
| Larkspur sells its last seat once, in three regions | `TestEveryChargeIsRightWithTheToken`, with no fault. | held |
| A scope's keys stay in its regions | Listings elsewhere. Disks and traffic were not examined. | held |

**Not checked here,** and so left to the project's own tests:

- Loss of power, `sync = "always"`, destroyed groups or regions, and all that waits for an operator, such as `home resume`.
- Changes of membership, upgrades, wrong clocks, eviction, full memory and overload.
- Real links, one-way cuts, large backlogs, and tokens with six regions.
- TTLs other than a lease's, messages' IDs, revisions, fallbacks to the database, exports, browsers, gRPC and users' grants.
- Plain decisions, `WATCH`, sorted sets, blind writes to decided keys, the limits of scripts, and how long a decision takes.

## The runs

All processes of a run shared three virtual cores. `one-machine.sh` had three nodes a region, and `relays.sh` six. Each recorder had `RATE=60` to 100. The last five ran under `scripts/awake`. None was repeated for a pass.

| script | commit | `SEED` | regions | faults | CPU stolen | late reads | slowest, ms | refusals with no excuse |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `one-machine.sh` | 059b89e3 | 1 | 3 | 8 | not measured | 284 of 32,684 | 249 | 68 |
| the same, with no scopes | 059b89e3 | 2 | 2 | 5 | 56% | 0 of 8,568 | 99 | 0 |
| `one-machine.sh` | 68069da2 | 5449 | 2 | 15 | 21% | 2 of 31,089 | 116 | 1 |
| `relays.sh` | 68069da2 | 25504 | 2 | 14 | 23% | 35 of 31,565 | 154 | 6 |
| `one-machine.sh` | 483f1a7b | 5616 | 2 | 12 | 25% | 0 of 29,778 | 99 | 0 |
| `relays.sh` | 483f1a7b | 7582 | 2 | 14 | 26% | 49 of 29,380 | 144 | 4 |
| `one-machine.sh`, with no scopes | 5fb4e5d5 | 3 | 2 | 9 | 18% | 2 of 11,066 | 134 | 0 |

The two runs with no late read are inconclusive: stalls of the recorder excused 10 and 9 calls. We expected a lighter load to end the stalls, but they met 3 to 4% of the calls even at the lightest. The host is the likely cause. The late reads were not traced.

## Can the checks fail?

`TestDoctoredDecisionsAreCaught` and `TestDoctoredBarriersAreCaught` change a sound record in 20 ways that must break a promise. We also put flaws into the server, and recorded it for 3 s:

| flaw | outcome |
| --- | --- |
| Decisions keep no receipts. | 414 of 730 sizes were wrong, and 43 of 93 carts. |
| A decision's result stays out of its token. | 48 of 487 reads were wrong. |
| `SET` ignores `NX`. | 64 violations in 122 calls on seats. |
| A barrier polls, but does not raise its token. | **Missed at first.** Now 2 of 234 values are wrong. |
| A barrier does not poll. | Tried on the booking through every client, which fails in its first hops. |
| A pin writes nothing. | **Missed.** |

The first receiver read only where it had called `WP.SYNC`. The barrier's own round trip gives the writes time to arrive there, so any token passed. It now also hands its token to a session in any region. The booking misses that flaw too, probably for the same reason.

A pin matters only for what its sender has from another region, and with two regions both already have that. `TestAStreamsReaderSeesWhatItsSenderHadDone` has the cases with a third.
