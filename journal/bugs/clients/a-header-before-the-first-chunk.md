# A header before the first chunk

- About: Python's event streams, and Django's gzip
- State: replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md)
- Commit: 6df116be

**Found by** an independent test of the clients, by a model.

**How it showed.** A Python stream whose generator used the cache before its first `yield` was broken off, 10 times of 10, if it was an event stream in answer to a `POST`, or behind Django's gzip.

**Cause.** An event stream's header leaves at once, and Django yields gzip's own header before it starts the body.

**Open.** To hold an event stream's header would hang a caller that waits for it before it causes an event, so that was not built. Nor was a wait for gzip's first block. The errors and the changelog now say to use the cache before the view returns. `test_event_stream_may_use_the_cache_before_its_first_event` is expected to fail.
