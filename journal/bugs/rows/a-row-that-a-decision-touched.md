# A row that a decision touched was no longer cached

- About: rows that were no longer cached, and results that were not compressed
- State: open: a minute without fills
- Commit: 39a149cd
- Test: `TestEveryKindOfRecordOutlastsEveryCarrier`, `TestARowIsCachedStraightAfterADecisionEndsIt`

**Found by** independent models testing the Go client, the other clients and storage.

| how it showed | cause |
| --- | --- |
| After a client's `Expire` of a loaded row, five crowds of 100 callers made 500 loads. | The result was a decided hint. Read-through calls missed it, and no fill may follow a decided record. |
| After one `GetDel`, a row that was read once a minute was never cached again. | Each refused fill leaves its dot, which kept the decided tombstone for another minute. |
| A decided empty value over an empty row was still a row. | The decider told a change of TTL by comparing pointers, and empty values have none. |
| `EXPIRE NX` took 3,000 JSON values from 3 MiB to 43. | A decider read values expanded, and stored them so. |

**Fix.** A decision that changes only a row's TTL now logs an ordinary change of TTL, of the version that it read. The row stays a fill or a hint. A miss takes a decided tombstone for purged once only refused fills keep it. A command's result says whether it stored a value. A replica compresses each result as it logs it.

| option for the first | verdict |
| --- | --- |
| A decided record that read-through calls trust | A delete that the row's miss had not seen can be below it, and would no longer cancel it. |
| A hint that is not decided | Each `Expire` would cost a load, and that load would undo the new TTL. |
| **Repeat the version** | Chosen. Rivals, eviction and groups need no new case. |

**Cost.** Results of 128 B to 256 KiB are compressed under the node's lock, and expanded for each read and decision. On a busy machine, an `HSET` of one field in a hash of 2,000 took 0.9 and 1.2 ms before, and 1.3 and 2.1 ms after. With 100 fields, and for `HGET`, the noise hid any change. Decided values train no dictionary.

**What is left.** A key still takes no fill for a minute after a decision has ended it, or has found it deleted. A fill needs room above the tombstone, where the next decision takes the very next version. Giving each such decision a fill's room was ruled out on paper: four holds and releases would pass the next step of a message. A decided hint that 2ca5181a stored stays one until it is deleted or expires.

**Tests.** Those in `sim/touchedrows_test.go`, and `TestEveryKindOfRecordOutlastsEveryCarrier`. `TestARowIsCachedStraightAfterADecisionEndsIt` is expected to fail.
