# News of a job's progress was taken for a pool's callback

- About: a job that wrote to others' streams
- State: fixed, but for long polls
- Commit: d8e5bdb0

**Found by** an independent test of the clients, by a model. No release had it.

**How it showed.** A Node.js request had a dialogue with its own worker, and wrote its progress to the cache and to other requests' event streams. Those were broken off, and its next call got `NOSESSION`: 5 of 5.

**The cause.** Any write to another's response [counted as proof of a pool](a-requests-own-callbacks.md#workers-and-queues).

**The fix.** A write counts only if it begins that response, or if the response's end is watched, which that of a browser's event stream is not.

**A wrong guess** exempted every begun response. In another independent test, by a model, a pool's callback then read stale in a service's stream, 10 times of 10. "A pool's callback does not end a service's stream with another's past" shows that.

**What stays.** Such a callback that answers another's long poll still fails, since a pool's does just the same, and would have read with the wrong past. Promises or `AsyncResource.bind` avoid it. Both programs make the same writes to the channel, cache calls and answers, in the same contexts. They differ only in whom the call was meant for.

| attempt | result |
| --- | --- |
| Let such an answer pass | The long poll's test passed, and four tests of pools failed for an answer with the wrong past. |
| Fail any answer from a request's context that lacks its past, which also catches a queue in the process | It broke off that job's response, but sound ones too, such as a pool's that make no cache call. |

**Test.** "A request's dialogue with its own worker may answer another's event stream". The one for a long poll is expected to fail.

**Cost.** A pool's callback from its queue is not caught in a browser's begun event stream, which an expected failure shows. Such news still breaks off other streams.
