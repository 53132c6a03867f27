# A full shard refused to delete a long value

- About: `BUSY` for deletes and changes of TTL
- State: fixed, but for calls with an ID
- Commit: 23b760a7
- Test: `TestWhatWasPoppedLeavesRoomForOtherWrites`, `TestAFullShardRenewsEveryValueForCallsWithAnID`, `TestAFullShardRenewsAndDeletesValuesWithLongReplies`

**Found by** a model comparing the manual with that of the last release.

**How it showed.** A full shard is promised to make decisions that delete, shorten or change a TTL. Since [long replies have a budget](../decisions/receipts-that-kept-whole-replies.md), `GETDEL`, `LPOP` and `GETEX` got `BUSY` once they had returned 8% of the memory limit within 90 s. A warm cache that evicts is always that short of room.

**Cause.** The budget took every long reply for new memory, and for one that somebody could ask for again.

| option | outcome |
| --- | --- |
| The caller waits for room. | Room comes after 90 s, and clients wait for 5. |
| **A reply that replaces what its call removed has no budget.** | It adds nothing. It is compressed, as the value was. |
| **A call with no ID keeps a digest of its reply.** | Only its gateway can send it again. The replica that ran it still has the reply, and checks it against the digest. |
| A receipt refers to the key's value. | A `SET`, a `DEL` or an expiry removes that value without asking the home, and a resend would then lack its reply. That only trades one promise for another. |
| Every replica keeps such a value when it is replaced. | Right, but a replica that is repaired by a copy never sees the value. It needs a new kind of record in copies and checkpoints. Not built. |

**Fix.** The two in bold. Calls with no ID stop keeping their replies at half of the budget, which leaves the rest to those with one. A node that evicts refuses writes once replies take 80% of its limit, since it cannot evict them.

**A regression,** found by an independent model testing this fix. A queue that never held more than one job of 100 KB got every write `OOM` after 539 jobs, with or without `evict`. Each pop added nothing, but each push did. Replies now *crowd* a node once they take two thirds of the room that data leaves, or 40% of a node that evicts. From then a decision that adds 128 bytes or more gets `BUSY`, and plain pops keep only a digest. `TestWhatWasPoppedLeavesRoomForOtherWrites` shows it.

**Cost.** While room is short, a plain call with a long reply gets `TIMEOUT` if its replica fails before answering. A busy queue of large jobs holds its memory for 90 s after each pop, as it did in the last release.

**What is left.** Values that `SET` writes and `WP.DO GETDEL` takes with an ID can still fill a shard with replies, since neither call may be refused before that. A call with an ID whose long reply frees nothing, such as `WP.DO GETEX`, still gets `BUSY` beyond the budget. A second copy of a full shard's values fits neither its memory nor its disk. `TestAFullShardRenewsEveryValueForCallsWithAnID` is expected to fail.

**Tests.** `TestAFullShardRenewsAndDeletesValuesWithLongReplies` and `TestAReplyThatWasCompressedOrLeftOutIsNeverMistaken`.

**Tried since.** The receipt of a call that leaves its value alone kept only a digest, and a resend ran the command on the key's value and checked the reply against that. A full shard then renewed all its 203 pages, and answered each resend through another node. But once a `DEL` had come between, the resend got `TRYAGAIN` each time, where its first reply is promised for a minute. So it was not kept: `BUSY` at least says that nothing was done.

## Plain pops that crowded a node

An independent model then showed that plain `GETDEL`s kept their replies until those crowded the node, which is just where other keys' decisions get `BUSY`. A call with no ID now keeps only a digest whenever room is short. So it gets `TIMEOUT` a little sooner if its replica fails just then. The finder's script passes, and `TestOnlyTheCopyOfACallThatRanItIsGivenAReplyThatWasLeftOut` shows the rule.
