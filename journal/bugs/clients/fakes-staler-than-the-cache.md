# The fakes were staler than the cache

- About: old rows that only the fakes gave
- State: fixed in part
- Commit: 1030f91f
- Test: `TestThePrimaryIsAskedWhenRevisionsLeaveARowInDoubt`

**Found by** an independent test of the clients, by a model.

**How it showed.** Right code failed its unit test. A read-through call gave an old row after writes whose revisions were out of order, and after a delete with no revision. Real servers gave the new one.

**Cause.** No fake [disputed a write](../../decisions/commands/disputed-writes.md), or asked for the primary. Those of Go and Node.js also did not look back from a row's date, which [warming relies on](../rows/rows-read-before-the-pause.md). Python's pause takes no time, so nothing can fall into it.

**Fix.** All three judge a key by the revisions of its last minute, as `advance` counts time. The two look back 240 ms, for writes that the warming's token lacks. With the whole 250 ms, a write just before the call would count by chance.

**Afterwards.** The fakes still trusted a `Set` that raced a fill, and one with a revision after a warmed row with none, which they took for revision 0. Go's did not look back at the warming session's own writes. A fill that loses now disputes the winner if their values differ, a warmed zero is no revision, and Go's looks back at every write. Of 600 random stories, Python's fake and a real server differed in 41, and now in none. The tests are in `wptest_test.go`, `fake.test.ts` and `test_fake.py`.

**What stays.** Those 10 ms are not looked back at.

**Tests.** `TestThePrimaryIsAskedWhenRevisionsLeaveARowInDoubt`, `TestNoRowIsWarmedOverADeleteInThePause`, and their like in `fake.test.ts` and `test_rows.py`.

**Cost.** A test that expects a load from a standby within a minute of such a write must `advance` first.
