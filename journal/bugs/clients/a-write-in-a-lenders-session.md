# A new session's stream lost the write of a pool's callback

- About: a pool's callback in a new session's stream
- State: fixed in part
- Commit: a2de1e2b

**Found by** an independent test of the clients, by a model. 7bc46f7 has it.

**How it showed.** A Node.js handler began a stream, and a pool's callback wrote to the cache and ended it. The caller got a whole 200 and read the old value, 20 times of 20.

**Cause.** The callback ran in [another request's session](a-requests-own-callbacks.md#workers-and-queues). That fails a response only if the other lacks its past, and a new session has none. A header takes the other's token along, but a stream's end did not.

**Fix.** The end now does, so the token goes in the trailer, or the response is broken off. A promised trailer also takes that of any request in whose context the stream ends.

**Tests.** "A pool's callback loses no write in the begun stream of a new session".

**Cost.** A new session's stream that takes no trailer, and gets news from another request's worker, is broken off, as those of other sessions were.

**Afterwards.** In an independent test of this fix, by a model, a request from another cluster's caller ended ten streams, and all their sessions got `BADTOKEN`. A session that this process never used can hold nothing of theirs, so its token is left out: "A stream that another request ends takes ...". One that it has used still goes along, as in a header, since a job from a queue looks the same.

**Open.** So another cluster's request that uses the cache, and then ends a stream, still gets that stream's caller `BADTOKEN`. "A stream takes no token from another cluster's request ..." is expected to fail.
