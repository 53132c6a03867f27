# A full shard refused a pop for the push behind it

- About: a needless `OOM` in a pipeline
- State: fixed
- Commit: 7be89f21
- Test: `TestAFullShardPopsAheadOfAPushThatItRefuses`

**Found by** two independent models, testing decisions and the server's commands.

**How it showed.** On a full shard, `LPOP` or `DELIFEQ` got `OOM` if a command that grew the key followed it in the pipeline.

**Cause.** A pipeline's decisions on one key run as one transaction, and each got the refusal of the whole.

**Fix.** After a refusal for want of room, which promises that nothing was done, they are tried one at a time.

**Cost.** One more round trip for each such command, on a full shard.

**Test.** `TestAFullShardPopsAheadOfAPushThatItRefuses`.
