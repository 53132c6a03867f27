# An atomic write was born expired

- About: a slow clock, and `LATE`
- State: fixed
- Commit: e689dbd0

**Found by** an independent test of the fixes to messages and plain writes, by a model. The last release did not have it.

**How it showed.** Cluster time leapt by 30 s. A client then wrote a hold of 20 s in an atomic write. It got OK, and its session read a miss.

**Cause.** [Atomic writes took values that had ended](ttls-and-old-ids.md), so that a resend could outlast a TTL. But `BADID` is also what tells a client that its clock is slow.

**Fix.** Such a write gets `BADID` again, as a `WP.SET` does, and clients treat it alike. If no copy may have landed, they correct the clock and make a new ID. Otherwise they send the very next ID with the new option `LATE`, which takes ended values. A message's write needs none, since its ID cannot be renewed.

**Test.** The conformance stories "an atomic write from a slow clock lives" and "an atomic write outlasts one of its TTLs".

**Cost.** One more round trip for a resend that outlasts a TTL. Older clients still fail there, as they did.
