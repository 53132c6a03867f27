# The fakes accepted messages' writes that a cluster refuses

**Found by** an independent test of the clients, by a model, which ran random stories on each fake and on a cluster.

**How it showed.** A worker read a later write of a key after `settle`, and its write with the message's ID then lost silently, where a cluster gives `STALE`. After `advance` past the TTL, such a write lived a whole TTL, where a cluster gives `BADID`.

**Cause.** No call added settled writes to a session's token, and TTLs counted from the write.

**Fix.** In all three fakes, a session takes on the settled writes when it writes, first reads, or is shown one that it lacked. Other reads leave its token alone, so that they break off no stream. In Python and Node.js, the advances since a message's stamp come out of its TTLs.

**Ruled out.** Counting every settled write as known would give `STALE` to a worker's first call, which a cluster accepts.

**What is left.** A cluster also gives `STALE` to some sessions that have only made a call since the sending. A message with no stamp is not aged, since a timestamp in whole milliseconds cannot be ordered with an advance. Nor is any in Go. Its stamps are by the slowest clock of the process's clients, which steps back when a parallel test dials a fake, so a message from just after an `Advance` could get `BADID` by chance. That is from reading the code; it was not built.

**Tests.** `TestMessageIsStaleOnceItsWorkerHasReadALaterWrite`, and its like and one of TTLs in `fake.test.ts` and `test_fake.py`. Go's `TestTTLCountsFromTheSending` is expected to fail.

**Cost.** A fake's token can now move with a read, as a cluster's does.
