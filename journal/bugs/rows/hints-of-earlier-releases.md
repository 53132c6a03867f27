# An upgrade turned a SetRow into a lasting value

- About: an upgrade that served a deleted row
- State: fixed
- Commit: 339c0724
- Test: `TestWhatAConversionAdds`, `TestASetThatAnEarlierReleaseStoredWithARevisionIsAHint`, `TestOnlyItsOwnRevisionMakesAHintOfAWrite`

**Found by** two independent models, one testing upgrades and one checking a record of clients' calls.

**How it showed.** Under 6069996, a `SetRow` of revision 1 came after a delete of revision 2, and read-through calls rightly missed. After a clean upgrade they got the old row, and no load replaced it.

**Cause.** That release judged a set by its key's revisions at each read. Now a hint has an item of its own, which old records lack. [values-and-hints](../../decisions/commands/values-and-hints.md) knew that, and took them all for values.

**Fix.** A replay adds the item. An entry has its own revision, so that is exact. A checkpoint has only the key's revisions, but every set without one is noted as unrevised. So a set is a hint if a revision was given at or after its stamp, and it is not so noted. That holds in any release's data, and finds the sets that 2ca5181a has already taken for values.

The proof is lost if an unrevised fill raced the set, or a later change of TTL dropped its dot. In a checkpoint of 6069996 or earlier, such a set is taken for a hint too. It is of a database row's key, and that release would have let a load replace it. In a checkpoint of 2ca5181a it stays a value, since a new `Set` can look the same.

An independent model testing upgrades found two `Set`s that were wrongly taken for hints, and then replaced by a load:

- One that a load with a revision had raced. It is itself the key's last unrevised write, which proves that it gave none.
- One that the new release had made, and that a node copied from a peer before its first compaction. Nothing in that journal said where the old release's part ended. A node now writes a `wire.Mixed` there as it starts (`TestWhatAConversionAdds`).

Judging at each read was not tried: it would decode a history for every value that is read.

**Cost.** In an upgraded cluster, a replay decodes each written record's history once more. That was not timed.

**Tests.** `TestASetThatAnEarlierReleaseStoredWithARevisionIsAHint`, and the releases' `kinds.zip` in `test/upgrade`. `TestOnlyItsOwnRevisionMakesAHintOfAWrite` shows that no new `Set` is taken for one.
