# An expired key that an extension brings back

**Found by** reading, and listed as a limit. An independent test of the known limits, by a model, showed it on real processes. It is not fixed.

**How it shows.** A hold with a TTL of 2 s is extended in one region during a cut. A session in another region reads the hold, then a miss, and after healing the hold again.

**Cause.** [An extension](changing-a-ttl.md) is a write, concurrent with that miss, and it arrives late.

**Why no fix keeps the other promises.** During the cut, the far region cannot tell this history from one without the extension. Past the old deadline it has three answers to a read:

- The value. Without the extension, that outlives its TTL.
- A refusal. Then no key with an ended TTL can be read during a cut, though sessions that stay in their region are promised service. With no cut, each such read would wait for every region.
- A miss. If the session is never to see the value again, and replicas are to converge, then every region must drop it. That destroys an extension that was acknowledged in time, and whose own sessions have been reading the value since.

The near region could refuse the extension unless every region has it before the deadline. Then no TTL can be extended during a cut, and each `EXPIRE` takes a trip to the farthest region. Or the session alone could go on missing the key, but its token would have to list every key that it saw expire, and a token is bounded.

So one of four promises must go: TTLs, service during a cut, acknowledged writes, or this one. Here the session is shown a write that was really made, which breaks no causal order. To end a value for good, delete it: a delete beats every extension.

These options were weighed by reasoning. None was built.
