# A fill erased one key of an atomic write

- About: a bulk fill that erased a late atomic write's key
- State: fixed
- Commit: 6df116be
- Test: `TestABulkFillErasesNoKeyOfALateAtomicWrite`

**Found by** an independent test of the core, by a model.

**How it showed.** Two replica sets were parted for 66 s, after an atomic write was acknowledged and before its value reached a new key. That key then got a bulk fill. After the healing it was a miss, even for the write's own token, while the write's other key had its value.

An ordinary read-through did the same, when one node was cut from its peers for 66 s with a commit record that they lacked.

**Cause.** A miss that finds no version takes the purge line, below which no write can arrive. An atomic write's value can, and the line had passed its mark. The coordinator saw that, and logged the fill as a tombstone, but that lay above the mark too.

**Fix.** Such a miss takes a version below the key's marks. That is still above every tombstone of the key that its replica has purged, since none is purged while it has a mark. The fill is then cached, and loses to the write if that committed, just as with a recent mark.

**Rejected, by reasoning.** Taking the rank from that tombstone is not enough. If the value arrives between the miss and the fill, the coordinator finds no mark, and the fill still lies above the value.

**Test.** `TestABulkFillErasesNoKeyOfALateAtomicWrite` fails without the fix. On real processes, 3 of 576 acknowledged writes lost a key, and now none of 2,424 does. With the read-through, 40 of 40 writes were half made, and now none is, whether or not that node is paused.

**Cost.** One more lookup for a load or probe of a key with no version, while its shard has marks. No format changes.
