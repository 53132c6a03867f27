# Several keys of one tag

- About: decisions on up to 16 keys, and how their results become visible together
- State: current
- Test: `TestDecisionsOnSeveralKeysShowTogetherAtEveryView`, `TestRandomCommandsOnSeveralKeysMatchValkeys`

## The problem

Two seats could not be held at once. Spring's rate limiter runs a script on two keys, Spring Session renames a key at login, and Redisson unlocks with three. One hash of seats is no substitute, since its fields cannot expire.

Keys of one hash tag are on one shard, and a batch already decides many keys in one proposal. So deciding them together was easy. But the batch's results are logged one by one, with stamps a microsecond apart. A view can fall between them, and a decider can stop between them.

## Showing them together

| option | why not |
| --- | --- |
| Publish them as an atomic write, with marks and a commit record. | That gives all its keys one version. A result's version must lie just above what it read, or it beats a `SET` that it missed. It also takes twice the entries. |
| Log them as one entry, or as a run with one stamp that nothing may split. | Streams, copies, compacted backlogs, stand-ins and takeovers all handle single entries. Each would need a second form. |
| Hold the watermark back while such a batch is open. | A paused decider would stop every read of its shard, and its successor's own wait too. |
| **Each result names its batch, and is shown only with that batch's receipts.** | Chosen. |

Receipts already follow all results in the same log, whoever publishes them. So a reader who depends on them finds the rest. The name takes 16 bytes among the record's dates, and so goes through journals, images and copies as those do. An ordinary read pays one comparison of its record's type. A read of such a result pays one or two more lookups.

If the view lacks the receipts, the read waits, and a snapshot takes a later view. An export cannot, so it is shown the key's previous value. Once receipts have expired, the region's proposal says that the batch was finished.

A counted `DEL` of such a key waits for the next batch, since its ordinary tombstone could show by itself.

## Keys that a script does not declare

We first meant to send the call back for each such key, so that its node could check grants, marks and homes as for any other. But scripts make keys from counters. Each run would name a new one, and a busy script would never end.

So the decider admits a key when the script comes to it, and throws the run away if that key must wait. It sends the call back only if the key has marks, or if the node's read was to stand for a fresh report. It knows no grants. A key must therefore begin with a declared one, unless the node says that the user may use every key.

## Checks

The simulator keeps two fifths of its ledgers in two keys, and judges a read of either as a read of the ledger. It also reaches the keys that take blind writes, marks and watches through a second key, declared or not. `mutants several` has six flaws. A story takes views at each microsecond around the results, since random schedules seldom do. 10,000 random commands on several keys, alone and in transactions and scripts, match Valkey's replies.

## What it leaves

- Listings and counts go by single records, and may show a part. So an export whose view falls between the two results of a `RENAME` can miss the key under both names. That window is a microsecond or two.
- A changed TTL of a cached row is no decided record, and names no batch.
- If a region's floor stops between a result and its receipts, in a cut, reads of that key are refused until the healing. If the region is then retired, the result shows alone.
- `RENAME` across tags, `COPY`, `SMOVE` and `LMOVE` are not built. Nor is `PUBLISH` in a script, which Redisson's unlock needs.
