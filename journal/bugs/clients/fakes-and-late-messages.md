# The fakes accepted messages' writes that a cluster refuses

- About: messages' writes that only the fakes accepted
- State: fixed in part
- Commit: 6df116be
- Test: `TestMessageBeatsItsOwnEarlierDecisionAndIsStaleAfterAnothers`, `TestMessageIsStaleOnceItsWorkerHasReadALaterWrite`, `TestTTLCountsFromTheSending`

**Found by** an independent test of the clients, by a model, which ran random stories on each fake and on a cluster.

**How it showed.** A worker read a later write of a key after `settle`, and its write with the message's ID then lost silently, where a cluster gives `STALE`. After `advance` past the TTL, such a write lived a whole TTL, where a cluster gives `BADID`.

**Cause.** No call added settled writes to a session's token, and TTLs counted from the write.

**Fix.** In all three fakes, a session takes on the settled writes when it writes, first reads, or is shown one that it lacked. Other reads leave its token alone, so that they break off no stream. In Python and Node.js, the advances since a message's stamp come out of its TTLs.

**Ruled out.** Counting every settled write as known would give `STALE` to a worker's first call, which a cluster accepts.

**Decisions.** The fakes also took a message's own decision for a later write, and refused its next step. And they let a message's write pass another's later decision that the worker had not seen. Now steps alone order one message's writes, and a settled decision gives `STALE` to any worker, as on a node that has it. `TestMessageBeatsItsOwnEarlierDecisionAndIsStaleAfterAnothers` and its like show both.

**What is left.** A cluster also gives `STALE` to some sessions that have only made a call since the sending. That depends on what replication has brought by then, so no fake can give the same answer each time. A message with no stamp is not aged, since a timestamp in whole milliseconds cannot be ordered with an advance. Nor is any in Go. Its stamps are by the slowest clock of the process's clients, which steps back when a parallel test dials a fake, so a message from just after an `Advance` could get `BADID` by chance. That is from reading the code; it was not built.

**Tests.** `TestMessageIsStaleOnceItsWorkerHasReadALaterWrite`, and its like and one of TTLs in `fake.test.ts` and `test_fake.py`. Go's `TestTTLCountsFromTheSending` is expected to fail.

**Cost.** A fake's token can now move with a read, as a cluster's does.
