# A Node.js write took a new ID after it had been passed

- About: a Node.js write that beat a later one
- State: fixed, but for leaps of a minute
- Commit: 9f0050e4

**Found by** an independent model testing the Node.js client.

**How it showed.** A write with a TTL of 2 s was not awaited, and cluster time had leapt by 3 s. It beat its caller's next write.

**Cause.** Its ID got `BADID`, since the TTL had run out by the new time. No copy could land, so it took a new ID, above the time to which its session had moved. That new ID was not passed by later tokens either.

| option | verdict |
| --- | --- |
| Fail every such write | Tried before. Awaited writes beside a `fetch` then failed. |
| Let it lapse | It would be acknowledged, and never have lived. |
| **Keep the ID's time, and add the leap to each TTL** | Chosen. The version stays below the session's time, and the value ends when it would have with a new ID. |

Servers take no ID that is a minute old. After so long a leap, the write fails with `BADID` if its response has ended or its session has written its key since. Otherwise it takes a new ID, which later tokens pass. Go and Python send no copy after their caller has left, so they do not have the bug.

An independent model testing the fix found that a TTL given as a string was joined to the leap, and lasted for days. It is now made a number first.

**Cost.** That `BADID`, which an awaited write can get too: in two writes of one key at once, just after a leap of a minute.

**What is left.** After such a leap, a write that was passed only by a request to another service can beat that service's write. The client cannot tell it from one that is awaited beside the request. The last test of `leaps.test.ts` is expected to fail.

**Tests.** `leaps.test.ts`.
