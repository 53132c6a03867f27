# An announcement inside a gap

- About: a plain read missed a write that a poll had announced, while its replica took a backlog
- State: fixed
- Test: `TestWatchersInSchedules`

**What happened.** After a region had restarted, a key was invalidated, and the plain read that followed got the old value. The poll had announced the change's view to every shard. A lock's new holder could have missed its data in the same way.

**Cause.** A replica adds what was announced to a plain read's token only if its own floor falls short of that. Its floor had passed it, but lay inside the gap of a backlog that the aggregators had yet to hear of. A floor there shows nothing of that backlog. Only a token lifts a read to the gap's end.

**Fix.** The token is also raised whenever the announcement lies in a gap.

**How it was found.** By 2 of 2,000 schedules with listeners, once those read at any node after an invalidation. No story sets it up, so the fixed seeds may not meet it again.
