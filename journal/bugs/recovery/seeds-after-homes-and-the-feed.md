# Failing seeds after homes and the feed

- About: a sweep of new schedules, traced; a watch that changed a stored history; a change of TTL that missed the value it had ended; deletes that race a set
- State: fixed in part; open: needless refusals
- Test: `TestATapChangesNoRecord`, `TestHomesLetAPlainChangeOfTTLFindTheValueThatItEnded`, `TestEveryFlawFitsTheCode`

**Found by** sweeps of the simulator, built with `-tags invariants`, from 308e500d to 5dddf2f1. Over 66,000 new schedules ran, plain and with `-decisions`, `-homes`, `-scopes`, `-watches` and three mixes. Fourteen failed, and 20815 was found apart from those. The oracle was not changed. To replay one, run `go run -tags invariants ./internal/lab/sim/cmd/simulate -trace -seed SEED FLAGS`. Any change to the protocol may give a seed another course.

| seed and flags | commit | failure | verdict |
| --- | --- | --- | --- |
| 72501313 `-watches` | 308e500d | a broken invariant of the store | Real, and [fixed](#a-watch-changed-a-history). |
| 76600593 `-scopes -decisions -homes -watches` | d360c36b | not linearizable | A wrong answer, [fixed](#a-change-of-ttl-missed-the-value-that-it-had-ended). |
| 74300860 and 74301104 `-homes`; 74400421 `-scopes`; 20815 `-scopes -watches`; 77100098 | d360c36b | a plain `DEL` is refused | [Since fixed](#a-delete-that-races-a-set). |
| 78400339 `-scopes`; 78700385 `-decisions -homes` | 5dddf2f1 | the same | The same. |
| 71800670 `-scopes -decisions` | 308e500d | a plain decision gets `LOST` | [Open](#a-forged-time-in-a-poll). |
| 76200350 `-decisions` | d360c36b | the same | The same. |
| 73200455 `-decisions` | ec3142c8 | the same | The same. |
| 73100736 | ec3142c8 | a token is ahead of the clock | Known: [a stamp from before the founding](seeds-at-the-end-of-the-fixes.md#a-stamp-from-before-the-founding). |
| 80007939 `-scopes -decisions -homes -watches` | 308e500d | a decision gets `ERR` for a key with no home | [The simulator](#the-simulators-two). |
| 79500170 `-watches` | 5dddf2f1 | needless `LOST` | The same. |

## A watch changed a history

A join uses up the history that it is given. Before the store joined a record of a watched key, the feed's tap asked whether it added anything, which is a join too, with the same history. If the key was not in the table, that first join was with its archived tombstones. In the seed, an old tombstone so came back with the dots of two later writes. The next set then settled otherwise by the short way than by a join, which is what the invariant saw. No read was wrong yet, but fills and results are judged by those dots.

The tap now decodes a history of its own. The first guess, that a losing write had come between a batch's plan and its overwrite, was wrong.

## A change of TTL missed the value that it had ended

A far `GETEX` had a deadline that passed on its way. It read the value, and a replica logged the change. Then the key's home moved, and another replica sent a second copy back. So the node read the key again, found it ended, and answered nil. Its caller had destroyed a value, and was told that there had been none. That branch is as in a58caa59.

If the second read finds a miss with the change's own ID, the call now answers with what it first read. To send the change again would not do, since a replica refuses one whose value it has freed.

The answer is still a miss if another change of TTL or a delete has also come before that read. No seed has shown that.

## A delete that races a set

A plain `DEL` of a homed key is [counted by its decider](../../decisions/protocol/a-key-is-homed-or-free.md#what-del-counts), and in a cluster of one region every key is homed. If the decider finds a value above the delete's version, it may raise that version only until `RisesUntil`. That is 10 ms after the node sent it, plus the trip to a far home. Otherwise it refuses the delete, whose client may have given up and set the key itself.

| seed | why it could not rise |
| --- | --- |
| 74301104 | Its batch came 3 ms too late. |
| 74400421 | It came 19 ms too late, while a node of the home worked in rounds. |
| 78700385, 78400339 | It came 3 and 36 ms too late. |
| 74300860, 20815 | The set's version led the clock, by 80 and 24 ms. |
| 77100098 | It was late at its node already, so it had no `RisesUntil`. One node of its group heard nobody. |

Nothing wrong is written, but a58caa59 had no such refusal. Rounds last up to 16 ms, so a busy cluster probably meets it whenever a `DEL` and a `SET` of one key cross. That was not measured.

The delete now [counts as made just before the set](../decisions/a-delete-that-races-a-set.md).

## A forged time in a poll

A plain decision first polls its region, and depends on all that this has acknowledged. In each seed, that region had just taken a write whose forged token named a time in another region's outage. The write was acknowledged ahead of the floor. The poll put that time into the decision's token. The decision waited over a second for it, and then got `LOST`, since nobody had served at that time.

Readers of such a write are spared (`TestAClaimedTimeInAnOutageHarmsNoReader`), and polls are not. A decision could wait until the floor covers the poll's times, and then take the floor in their place. That was not tried. It failed about one schedule in 10,000 with `-decisions`, so it can hit a test's fixed seeds after any change.

## The simulator's two

Both answers are right, by a reading of the traces. The simulator was left as it is.

- **80007939.** A second region was added while no prefix had a home, which frees every key. `noteHomes` learns that only from a new table, and `addRegion` makes none.
- **79500170.** A watcher's token had a time of a region that was then lost and retired. `refresh` takes its session to have visited each of `w.regions`, from which that region had been dropped by then.

## Deliberate flaws

Every flaw of `mutants` was laid over the code and built. `tokenWithoutResult` no longer built; it was mended, and a story catches it. `TestEveryFlawFitsTheCode` now fails when a flaw's text leaves the code. It does not build them, which takes two minutes.
