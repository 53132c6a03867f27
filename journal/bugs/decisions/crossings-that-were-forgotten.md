# Crossings that were forgotten

- About: holds that a restart, a move or a late copy of a delete erased
- State: fixed in part
- Commit: 2289738e
- Test: `TestAStandInKeepsTheTimeOfItsDelete`, `TestADeleteIsOverruledInWhateverOrderItsCopiesCome`, `TestDecisionsOutlastAnAtomicDeleteThatIsAppliedAfterThem`

**Found by** an independent model that restarted a home's nodes in turn just after a partition, and lost half of 20,000 holds. The simulator's seeds 210000804, 210003616 and 210007742 of 51010681, and a model that checked a record of clients, found the rest.

A result [overrules](../recovery/blind-writes-against-decisions.md) a delete or a message that crossed it, and the home then writes it again. Each flaw here let the write win, or brought back a result that had ended.

## The notes were only in memory

Once the write has settled, the note of the crossing is all that has the result. A replica that started looked in its logs, which a backlog outgrows and which no checkpoint or copy has. A replica that was being rebuilt took no notes. And another region gave up its own after 100 ms and a little for each, though the home had not mended them, and though the home might be moving to it. That was seed 210000804.

| option | why not |
| --- | --- |
| Keep the result in the winner's history | A history holds 64 KiB, and a value 1 MiB. Every overwrite of a decided key would pay. |
| Let no overruled write settle | A replay settles early, in parallel, so it would need the same judgement on a store that is not whole. |
| Note again during a replay | The same, and it would revive crossings that had ended. |
| **Make the notes data** | |

Only the last was built. The journal has each change of a crossing, in the batch of the record that caused it. Checkpoints and planned restarts write those that are open. A copy sends a key's crossing ahead of its record, and a replica takes notes in every phase.

A crossing also holds the home's stable time back. So no tombstone is purged under it, and other regions know from that time when the home has finished. They no longer guess how long it needs.

## Two deletes

The first story deleted each key twice, and still lost every hold. Two deletes that had settled together looked like a delete above a set, which is right to replace a result. So a history now keeps its highest write that is no delete.

A first version stored that only in a run of deletes, and broke the law that the order of a join makes no difference. Ignoring whatever lies below an overruled delete was weighed too. But a decision may have read that set, and a replica that caught up by a copy would then bring the older result back.

A set that has expired no longer passes for a delete.

## Three smaller ones

- **Seed 210003616.** An atomic write that is applied below a later write loses its dot. It lost the mark of its message with that, and so counted as an ordinary write between the result and the later message.
- **Seed 210007742.** An ordinary write between the two was waiting on disk, where the note did not look. That region showed the result, and wrote it again when the home moved there. A new note now fetches its key's entries.
- **A value was taken twice, with no fault.** About one far `DEL` in thirty did it to a busy queue. The last batch had taken the value, but the store lacked that result as yet, so the next batch read the one before from the note.

## Cost

- Each result and write of a key is journalled twice while its crossing is open.
- Tombstones stay until the crossings of their time have ended. The home gives up on one after 30 s.
- For a minute, a history has 2 more bytes if its value has expired or a fill has followed a delete, and 18 after two deletes in a row.
- A delete of a key that has a tombstone takes the slower way through the join.

## Tests

`keptcrossings_test.go` in the simulator has a story for each, and each fails at 51010681. With one delete for each key, five of the six ways to disturb the home fail there. On real nodes of 64 MiB, restarts in turn lost 13,130 of 20,000 holds there, and wipes in turn 17,104. Neither loses any now.

Seed 310002679 of that commit was the oracle's mistake. It took a delayed write for one of its caller's region, though it delivers that to the first.

## What testers then added

- **A holder read the write that it had overruled**, in 1% of reads and with no fault. A second replica had published the result again, with a later stamp, and the note kept only the first copy to arrive. It now keeps each that some view needs.
- **A move of the home lost 18,000 of 50,000 holds** just after a cut. That was the guess above, and its script passes.
- **An `EXPIRE` of a fill was lost** to the key's first decision, if the shard had yet to purge a tombstone. Such a fill's version has no time, which passed for no change at all.
- **The guard for late writes, and the search of a changing scope,** looked past the note. A delayed `SET` could so erase a hold that awaited its mend.

A hold that an expired `SET` had replaced came back at a restart. That had been suspected, and a story shows it at 51010681. Nothing is judged again at a start now.

## A delete that was logged twice

A tombstone has the time at which that copy was logged, and a later copy was not overruled. A model that checked a record of clients so had holds granted twice, in three ways.

- **A replica of the home logged a stand-in** for a delete that had committed late, and the decider got that first: 5 in 3,594 holds, beside a node that stuttered. A stand-in now keeps its delete's time. A simulated story of that load did not show it.
- **A node hedged a `DEL`**, and the later copy reached the home first. A delete is now overruled if any of its copies is, in whatever order they come. No view shows the later copy before the earlier has arrived.
- **An atomic delete was applied late**, with no fault: 7 to 14 in a few thousand. A decision in the home had met its mark, and logged the delete then. It now takes the time of its first mark, unless that was in the home.

`TestAStandInKeepsTheTimeOfItsDelete`, `TestADeleteIsOverruledInWhateverOrderItsCopiesCome` and `TestDecisionsOutlastAnAtomicDeleteThatIsAppliedAfterThem` show them.

## A note that outlived its mend

If the key's last record was a tombstone that had moved to disk, the note stayed for 30 s, and the home read the disk for it in every tick. Seed 312013687 of 51010681, with scopes and decisions, showed that as memory which was not given back. Tending now looks on disk. `TestACrossingEndsThoughItsMendHasMovedToDisk` shows it.

A busy key's note never ended, since its last result was always too new to have settled. It now ends once the store has nothing but results for the key. `TestABusyKeysCrossingEndsOnceItsMendHasSettled` shows that.

## Two regions that waited for each other

At first a crossing held the stable time back in every region. An independent model swapped two homes just after a cut. Each region then had notes that the other lacked, neither stable time moved, and thousands of keys differed for good. Now only the home's notes hold it, and the wait begins again when a home moves. `TestOnlyTheHomesCrossingsHoldItsStableTimeBack` shows that.

The regions' notes had differed since a delete and a later message had settled together in one of them. The delete then passed for a write that was right to replace the result. It is now judged by its dots, or by its version if a history has merged those. `TestDecisionsOutlastADeleteAndAMessageThatHaveSettledTogether` shows that.

A loss in any region ends the crossings from before it, which was suspected of losing holds. A story that destroyed the other region amid 10,000 mends lost none.
