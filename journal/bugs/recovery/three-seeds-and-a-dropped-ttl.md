# Three failing seeds, and a change of TTL that a loss drops

- About: a decision that misses a repeated message; a change of TTL that a loss drops; a loss in a removed scope
- State: open
- Commit: 90b4c4af
- Test: `TestADecisionSeesAMessageThatItsHomeAcknowledgedAsARepeat`, `TestAChangeOfTTLThatCrossedADecisionOutlastsAStartFromCopies`, `TestTheShardsOfARemovedScopeLoseNothingWithARegion`

**Found by** a sweep of 300,600 schedules at 8780055e, built with `-tags invariants`, and by an independent model that tested on real processes. These are the three worst of the sweep's 16 failures, and that model's find.

All three seeds fail in the same way at 92192ddb, so none is a regression since. Neither the product nor the oracle was changed. The stories are in `openmissedwrites_test.go`. Each failed in all of 20 timings, and passed in all of them without its trigger.

| seed and flags | failure | verdict |
| --- | --- | --- |
| 445900088 `-scopes -decisions` | not linearizable | [A real wrong answer](#a-message-that-the-home-took-for-a-repeat), new and open. |
| 440801316 `-scopes -decisions` | needless loss | [Real, new and open](#the-shards-of-a-removed-scope). The shard had no keys. |
| 444406058 `-decisions` | memory pinned | [The simulator's small limit](#holes-that-fill-a-tiny-node). |

## A message that the home took for a repeat

**How it showed.** A message's `SET` was made in a far region, and delivered again in the key's home, which acknowledged it. A later `SET NX` there succeeded, and its value stayed. But a decision must see every write that its home has acknowledged.

**Cause.** A message's write first reads its key's version at one replica. If that is its own, it is acknowledged and writes nothing. That replica had the far region's write. The decider's did not, since its source had crashed: its watermark for that region was 60 ms short of the write. A decision waits for the home's own writes, and for no other region's that its token lacks.

The outcome is as if the second delivery had not come: the hold overrules the message. A caller with the second delivery's token should not be affected, since that has the write's time; this is from reading.

**No fix was tried.** The home could write the message again, but such a copy counts as a new write against later fills. Or a repeat of another region's write could wait until all the home's replicas have that.

`TestADecisionSeesAMessageThatItsHomeAcknowledgedAsARepeat` is expected to fail.

## A change of TTL that a loss drops

**How it showed.** Behind a short cut, a far region acknowledged `EXPIRE`, and the home `INCR`. Two of the home's nodes were killed, the cut healed, and they started from backups, or from fresh copies of their directories. All 48 keys kept the increment and the old TTL, in every region. The model saw the same at 92192ddb and 2ca5181a.

**Cause.** The change has the version of the old value, so it loses to the result, and only the home's mend applies it. `tendRetiming` drops the note for that at any later loss in the shard, even if that hides nothing and the result is still there.

**No fix was tried.** Taking the condition out is not plainly right. The mend takes on the change's past, which the loss may have destroyed, and the change itself may be among the lost writes.

`TestAChangeOfTTLThatCrossedADecisionOutlastsAStartFromCopies` is expected to fail.

## The shards of a removed scope

**How it showed.** A scope of two regions was removed, and one of them was then lost and retired. One of the scope's shards waited for the operator to accept a loss, and then recorded one.

**Cause.** A set of regions keeps its shards for good, and they count in a retirement. But an outside region [holds its floor back](a-scopes-dead-region.md) only for sets that are in use. So its floor, and with it the final time, was 10 ms past that shard. Tidings would have closed the gap, but only one node had the last ones, and it was cut off from the survivor. It passed them on once, 5 ms after the healing, and they never arrived. Nothing sends them again after the seal. In the story the outside nodes restart, and so forget them.

No value is lost. From reading, sessions that have a time in that gap can get `LOST`.

**No fix was tried.** A shard whose set is not in use might count as `keyless`, as one that is being founded does.

`TestTheShardsOfARemovedScopeLoseNothingWithARegion` is expected to fail.

## Holes that fill a tiny node

Two nodes stayed full for two minutes, with under 4 KB of live data and 448 KB of holes. Some writes waited on disk for room. The decider judged a crossing at each tick, and each time recalled its key's tombstone, which allocates. An arena that allocates keeps up to 512 KiB of holes, by design. One forced compaction gave the memory back, and the nodes then had room.

That allowance is the whole of the simulator's tight limit. A real limit is at least 16 MiB, so such holes cannot keep an empty node full. There is no story, and the check stays as it is.
