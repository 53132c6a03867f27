# Abandoned writes that pass the guard of a short stall

- About: abandoned pipelines that undid a later change
- State: fixed
- Commit: 9ba661fd
- Test: `TestPipelinesInAStallLoseToLaterWrites`, `TestWritesSideBySideKeepTheirOrderBehindAYield`

**Found by** an independent test of [that guard's last fixes](behind-a-write-that-yields.md), by a model.

A node stood for 60 ms, and its client gave up after 42. Each of these undid a later change in 12 tries of 12. The causes are from reading.

| abandoned | later | cause |
| --- | --- | --- |
| `DEL a`, `SET a` | `DEL a` | A delete that finds nothing is let through, and its tombstone hides the later one from the set. |
| `SET b`, then `a` with `ID *` | `SET a` | It has no first round, and the plain write lifts its date. Alone, it still undoes an `EXPIRE`. |
| `SET a` | `EXPIRE a` in a transaction | It yields to the mark, and goes on when that is dropped. |
| `EXPIRE b`, `SET a`, `SET b` | `EXPIRE a` | Only the last change of TTL is seen, and that is the connection's own. |

Behind a write that yields, those with `ID *` take a first round side by side, so two of one key can change places. The connection's next `SET` of that key takes them for another client's, and gets `TIMEOUT`.

**Fix.** Most such writes are now [dated by their arrival](dated-by-arrival.md), and lose. For the rest, a delete is guarded whatever it finds, a yield heeds changes of TTL until something hides it, and a replica reports those for each key. A write with `ID *` gets its version as it is submitted, has a first round in any stall, and is known as its connection's own.

**Tests.** `TestPipelinesInAStallLoseToLaterWrites` and `TestWritesSideBySideKeepTheirOrderBehindAYield`.

**Cost.** One more round for a write with `ID *` that waited in a stall.

**What is left,** from reading. For a write that cannot be dated, one just after a stall can hide one that was made in it.
