# `STALE` for a write that nobody made

- About: `STALE` for a write that nobody made
- State: fixed
- Commit: 9d4ad8be
- Test: `TestOnlyItsOwnKeysTombstoneOnDiskMakesAMessageStale`, `TestAnAtomicWriteThatFailedMakesNoMessageStale`, `TestAStaleDeleteStillGivesItsRevision`

**Found by** independent tests of the commands and of the Go client, by models.

**How it showed.** Once a busy node had moved tombstones to disk, the first delivery of a message got `STALE` for a key that had never existed. So did one whose key had been named in a transaction that was refused. Workers are told to ignore `STALE`, so the writes were dropped. And a delete that was rightly stale took its revision with it, which left an older row cached.

**Cause.** The write asked for the version that a plain write must beat. That is an upper bound: it covers every tombstone on disk, and every mark of an atomic write, committed or not.

**Fix.** It makes a real read. That looks the key up on disk, and looks up the commit record of each mark above the write's version. Plain writes keep the bound.

A stale delete, or a stale write with a revision, is now logged all the same, and depends on the write that beats it. So it changes no value, but fills and read-through calls learn that the row has changed. An atomic write is still refused whole, since its other keys would show.

**Tests.** `TestOnlyItsOwnKeysTombstoneOnDiskMakesAMessageStale`, `TestAnAtomicWriteThatFailedMakesNoMessageStale` and `TestAStaleDeleteStillGivesItsRevision`. Random schedules fail on a `STALE` unless the journals show a higher version of one of its keys, in an entry or a commit record. A bulk fill's needs a change in its window.

**A false alarm.** An independent checker of recorded calls went on flagging `STALE` with no later write, twice in 4,937. It still dated a message's steps a microsecond apart, and ordinary writes one above their tokens. Both times the sender's next write was in truth the later. With [the present layout](messages-that-shared-an-id.md) it flagged none of 4,369.

**Cost.** The read may touch the disk, and brings that tombstone back to memory. It gets `TRYAGAIN` while the shard that decides a later mark is out. `STALE` returns no token, so the worker's own session learns of the revision as any other does, within a few heartbeats.

## The fakes

The Node.js and Python fakes compared a message's timestamp with the wall time at which each write had been made. So of two messages that were sent before the first was delivered, the second got `STALE`, and a coarse timestamp lost to a write from before the sending. They now date a message by its stamp, its writes by that date, and other writes by the stamps' clock. "The fake dates a message by its sending, and not its delivery" shows it in both.

An independent test of the clients, by a model, then found that all three fakes let a late message win over a later write or step, since they ordered writes by arrival. A message's write now lists those that it loses to, and is hidden wherever one of them shows. Go's fake gives `STALE` too. Each has a test that "a late message loses to later writes and steps". `TestTwoMessagesOfOneTimestampAreTwoWrites` had relied on a message beating a later write, and now dates its messages after it.
