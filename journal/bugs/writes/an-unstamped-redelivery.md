# A redelivery without a stamp got STALE

- About: `STALE` for a step that the key had had
- State: replaced by [servers-stamp-messages](../../decisions/protocol/servers-stamp-messages.md)
- Commit: 97254b6c

**Found by** an independent test of the fixes to messages and plain writes, by a model. The last release did not have it.

**How it showed.** A handler wrote a key at steps 0 and 1, and died. The next got `STALE` at step 0, though nobody else had written. Every sender that follows the last release's manual sends no stamp. The conformance story that would have shown it had been given one.

**Cause.** Without a stamp, [that step may be another message's](messages-that-shared-an-id.md), which must not lose in silence. Only a record of the first delivery tells the two apart, and we had taken that to need a second write.

**Fix.** It needs none. When a step replaces an earlier one of its message, the key's history keeps the earlier version for a minute. That version includes a hash of what was written. So a step that the key has had gets OK, and any other still gets `STALE`.

| option | verdict |
| --- | --- |
| OK for every earlier step, as released | Another message's write is lost in silence. |
| OK if the key has any beaten write since the sending | The same, more rarely. |
| A trace of the earlier step in the later one's version | Too few bits, and a version would depend on what its write had read. |

**Test.** `TestAnUnstampedRedeliveryIsToldFromAnotherMessage`, and the conformance story of a redelivery, which runs both without a stamp and with one.

**Cost.** A new item of history, 10 bytes for each replaced step; old data opens unchanged. The answer is still `STALE` beyond 32 such steps of a key, or at a replica whose backlog left the earlier step out. A delete or a write with a revision is logged even when it gets `STALE`, so a second copy of it gets OK.
