# Receipts filled a shard, and a full one refused an idle delete

- About: receipts that got other writes `OOM`
- State: fixed
- Commit: 23b760a7
- Test: `TestAHotCounterLeavesRoomForOtherWrites`, `TestAFullShardAnswersADeleteThatFindsNothing`

**Found by** a model listing the project's known bugs.

**How it showed.** One hot counter got every write `OOM`, since each call leaves about 45 bytes for a minute. And a full shard gave `OOM` to a `DELIFEQ` or an `LPOP` that found nothing, though deletes are promised to work.

**Cause.** Short receipts had no budget. The only guard was to refuse, on a full shard, every decision that freed nothing.

**Fix.** Receipts stop short of filling a shard. Once they take about eight ninths of the room that data leaves, and over 8% of the limit, a decision that frees nothing gets `BUSY`. With `evict` that is at 70% of the limit. With this bound in place, a full shard answers any command that can only delete, shorten or change a TTL.

**Cost.** A node takes about a ninth fewer decisions a minute before it refuses them.

**What is left.** A script that changes nothing still gets `OOM` on a full shard, as a `SET NX` of a held key does. Decisions that do change a TTL have no budget, since they are promised.

**Tests.** `TestAHotCounterLeavesRoomForOtherWrites` and `TestAFullShardAnswersADeleteThatFindsNothing`.
