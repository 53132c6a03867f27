# One record and one merge

- About: which record of a key wins, and what a record stores
- State: current
- Commit: 9dd36edd
- Test: `TestOrderAndRepetitionMakeNoDifferenceToAJoin`, `TestLookupsAndThinnedBacklogsAgreeWithTheJoin`, `TestShortcutsAgreeWithJoin`

## The problem

A read chose its version in three passes, and a join, an overwrite and a thinned backlog each had a comparison of their own. A history had 20 fields, which a join copied by name. Every feature had to be right in all of these, and nothing tested them against each other.

## The design

- **One order.** `Beats` compares the version, then the ID of the change of TTL, then the state: ended over held over evicted. A read makes one pass with it.
- **A history has two halves.** `self` describes the record, and goes whole with the winner. `past` has the writes, revisions, rows and marks, each with its own merge.
- **A kind and a type.** `KindOf` names what a record does. `Record.Type` is stored and sent, for the decided values, hashes and sets that are to come. It uses bits of the journal's flags that every release left zero, so old data opens unchanged.

| where the type goes in memory | verdict |
| --- | --- |
| A new byte in each record | Every key would pay for types that few have. |
| The top bits of the version's time | Tried. The table's model test stores any 64-bit time, and failed at once. |
| Beside the size of a long history, whose form typed records always take | Chosen. A string pays nothing, and any other type 3 bytes. |

We had meant to store the kind as one number too. But a settled record can be a fill, retimed and marked at once, so that number would repeat the flags and the history, and could disagree with them. It is derived in one function.

## Evidence

`TestOrderAndRepetitionMakeNoDifferenceToAJoin` joins 10,000 sets of entries of every kind, in random orders and groupings, and wants the same bytes of history. `TestLookupsAndThinnedBacklogsAgreeWithTheJoin` and `TestShortcutsAgreeWithJoin` hold the shortcuts to it. The marks of atomic changes of TTL are left out: one that arrives after its change has been replaced stays until it is swept, which no read can tell.

The simulator's digest over 800 schedules was unchanged, once the type's byte was left out of long histories. That byte shows in the free memory that nodes report.

**A wrong step.** The first single pass returned another of two equal entries than before, such as a stand-in in place of its original. Only the digest showed it.

Three turns on three shared cores, before and after this and [the second write's version](../../bugs/writes/a-copy-of-a-replaced-write.md):

| | before | after |
| --- | --- | --- |
| `ReplicatedWrite`, ns an entry | 2,130; 2,420; 2,029 | 2,500; 2,319; 2,349 |
| `BookingWrites/one` | 2,547; 2,730; 2,786 | 2,690; 2,845; 2,925 |
| `BookingWrites/ten` | 4,237; 3,882; 4,222 | 4,135; 4,294; 4,159 |
| `FillsOfOneKey`, ns, one run | 2,600 | 5,474 |
| bytes for a key with a value of 120 B, written once | 170.8 | 170.8 |
| written twice, and three times, within a minute | 175.7; 178.8 | 186.7; 191.8 |

The bytes are that version's. `FillsOfOneKey` makes hundreds of copies of one version, which a read now compares in case one is its tombstone.
