# The fakes were staler than the cache

**Found by** an independent test of the clients, by a model.

**How it showed.** Right code failed its unit test. A read-through call gave an old row after writes whose revisions were out of order, and after a delete with no revision. Real servers gave the new one.

**Cause.** No fake [disputed a write](disputed-writes.md), or asked for the primary. Those of Go and Node.js also did not look back from a row's date, which [warming relies on](rows-read-before-the-pause.md). Python's pause takes no time, so nothing can fall into it.

**Fix.** All three judge a key by the revisions of its last minute, as `advance` counts time. The two look back 240 ms, for writes that the warming's token lacks. With the whole 250 ms, a write just before the call would count by chance.

**What stays.** Those 10 ms, and in Go the warming session's own writes during the pause, are not looked back at. A fake keeps no fill that lost, so it does not dispute a `Set` for racing one. A later independent test, by a model, found that those of Python and Node.js take a warmed row with no revision for one of revision 0, and so trust a late `Set` with an older one. Expected failures are in `wptest_test.go`, `fake.test.ts` and `test_open.py`.

**Tests.** `TestThePrimaryIsAskedWhenRevisionsLeaveARowInDoubt`, `TestNoRowIsWarmedOverADeleteInThePause`, and their like in `fake.test.ts` and `test_rows.py`.

**Cost.** A test that expects a load from a standby within a minute of such a write must `advance` first.
