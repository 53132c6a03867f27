# A write lost to its session's earlier, unanswered one

- About: a cancelled write that beat its session's next
- State: fixed
- Commit: 47cd1d6b

**Found by** an independent model testing the Python client.

**How it showed.** `asyncio.timeout` cancelled a `set`. The session set the key again, got its acknowledgement, and then read the first value, about one time in two. The Go and Node.js clients had the same fault.

**Cause.** A version's time is the later of its ID's and its token's. Only a reply moved the session's time, so both writes had the same token. While that was ahead of the client's clock they tied, and the random parts of their IDs decided. If the second write was another service's, a slower clock there lost outright.

**Fix.** When a write fails without a sure refusal, the client works out its version's time, and joins a token with that time and no past to the session. Servers need no change, and the token carries the order to other services. Node.js cannot cancel a call, so it also does this for a write that is still under way, when the session writes the same key or is exported.

An independent model then found two flaws in that fix. Each write added a token of its own, so a thousand in parallel made a header of 27 KB; now each takes the last one's place. And Node.js compared every key with those of every write under way, which stalled the process; it now looks them up.

It also showed that a Node.js write which still waits for a stream's sync has no version to pass. The session's later writes, its `fetch` and its `messageHeaders` now wait until such a write has left, which takes up to its timeout while the stream's region is cut off. A response, or a token that is exported in another way, cannot wait; see [writes with no version to pass](../recovery/writes-with-no-version-to-pass.md).

**Options not taken.** To break ties by the ID's time in the server helps only within one client. A mark would cost a trip to the region, and end the session's fallbacks. A new kind of part in the token would be refused by services with an earlier client.

**Cost.** None for a write that is answered, but for an entry for each key in Node.js. The Node.js and Python clients now know where a token has its time and its era.

**Tests.** The conformance story "a write beats the session's earlier one that had no answer", `order.test.ts` and `test_order.py`.
