# An expired key that an extension brings back

- About: an expired key that comes back, and why no fix keeps the other promises
- State: fixed for most cases with no fault
- Commit: 5e3c11c3
- Test: `TestAKeyThatIsExtendedBehindACutStaysGone`, `TestAValueThatIsExtendedLateNeverExpiresAndReturnsElsewhere`, `TestAHoldThatIsRenewedLateNeverExpiresAndReturnsElsewhere`

**Found by** reading, and listed as a limit. An independent test of the known limits, by a model, showed it on real processes. It is [fixed within a region](#the-fix). Between regions one try failed, and in a partition no fix exists.

**How it shows.** A hold with a TTL of 2 s is extended in one region during a cut. A session in another region reads the hold, then a miss, and after healing the hold again.

**Cause.** [An extension](../../decisions/commands/changing-a-ttl.md) is a write, concurrent with that miss, and it arrives late.

**Why no fix keeps the other promises.** During the cut, the far region cannot tell this history from one without the extension. Past the old deadline it has three answers to a read:

- The value. Without the extension, that outlives its TTL.
- A refusal. Then no key with an ended TTL can be read during a cut, though sessions that stay in their region are promised service. With no cut, each such read would wait for every region.
- A miss. If the session is never to see the value again, and replicas are to converge, then every region must drop it. That destroys an extension that was acknowledged in time, and whose own sessions have been reading the value since.

The near region could refuse the extension unless every region has it before the deadline. Then no TTL can be extended during a cut, and each `EXPIRE` takes a trip to the farthest region. Or the session alone could go on missing the key, but its token would have to list every key that it saw expire, and a token is bounded.

So one of four promises must go: TTLs, service during a cut, acknowledged writes, or this one. Here the session is shown a write that was really made, which breaks no causal order. To end a value for good, delete it: a delete beats every extension.

These options were weighed by reasoning. None was built.

## Not even for one session

A larger token would not help. During the cut, let one session extend the hold and another see it expire. Each stays in its region, so both must be served, and neither region can know of the other's call. After healing, merge their tokens. That session has the extension in its past and nothing beats it, so it must read the hold. It also saw the hold expire, so it must not. No reply is right, and a refusal would have to last for ever. The same follows with no merge, once the second session reads anything that the first wrote afterwards.

This was run on real processes. `EXPIRE` gave 1; past the old deadline one region read the hold and the other a miss; the merged session read the hold.

## With no fault

Replication's delay is a short cut. Of ten holds that were extended 15 ms before their deadlines, a session in another region saw all ten expire and return. Of ten extended 400 ms before, it saw none.

That case alone could be narrowed. At first neither way was built:

| option | price |
| --- | --- |
| A read of a value that has just expired waits until every region is heard up to its deadline | Each expiry holds its readers for the farthest region's delay, which can pass their 100 ms. |
| An extension that would arrive too late waits out the deadline, and finds no key | Every TTL loses its last few hundred milliseconds for extending, and a shorter one cannot be extended at all. |

## A second look

The argument was checked again, by a model, against the thought that a miss is always safe in a cache. Neither of these was built.

**Let an extension that arrives after the deadline kill the value everywhere.** That is not enough. The kill is made when the extension arrives, which is after the session saw its miss, so it is not in that session's past. The session can hop to the extending region as the cut heals, be covered there, and read the value before the kill comes.

**Let the miss be a delete.** A read that finds an expired value would first commit a tombstone just above that version, and take it into its token. This does work, so "no reply is right" above claims too much: the merged session then has a delete in its past, and a miss is right. But it is the third answer, at its full price. An `EXPIRE` that was acknowledged in time, on a node that does not evict, is undone by a read in another region, even by a user that may not write. A cut would log out every user whose session was looked at on its far side. That breaks the first promise to mend something which breaks none of the four. Each first read of an expired key would be a write too, and a rival to other regions' fills of that key.

So a fix exists only in exchange for lost writes, and we keep the writes.

## Within one region

An independent model, checking a record of clients, showed the same in one region with no fault. An ID may lead the clock by 250 ms. It raises the time of every token that meets its write, and reads judge expiry by that time. Such a session found a key expired 150 ms early, a plain `PEXPIRE` then extended it, and the session read it again, 10 of 10 times.

| option | result |
| --- | --- |
| Hold a write until the clock has reached its ID | Built. The script passed, and so did the simulator's tests, but for three stories that need a leading write to be answered at once. It was left out. A client whose clock is 200 ms fast would wait that long for every write, and fail all of them with a timeout of 100 ms. And it only narrows the case: a token can still lead, and an extension can still commit just after the deadline. |
| Judge expiry by the replica's clock alone | A session that saw a key expire could read it on a slower node. Not built. |
| Have such a read wait for the deadline | That can pass a read's 100 ms with no fault. Not built. |
| Give the token a second time, for the expiries that it has seen | This removes the lead's part at no cost in waiting. It changes the token, the read rule and all three clients. Not built. |

## The fix

### Somebody must pay the delay

Let writes take d to show in another region, and let an extension be sent e before the deadline. A read there begins just after the deadline, and cannot know of the extension for another d − e. If it misses sooner, and the extension succeeds, the value returns. So for each e under d, the read waits that long, or shows a value whose TTL may have ended, or the extension fails. In a partition d has no bound, which is the proof above.

| who pays | within a region | between regions |
| --- | --- | --- |
| The read waits | Chosen. Before it reports an expiry, a read waits until its region has closed the time 10 ms after the deadline, and looks again. So does a decision on a value that was not decided. | d reaches about 160 ms with the regional cut, which is past a read's 100 ms. Every reader of a hot key would stall at each expiry. Not built. |
| The value outlives its TTL | A wrong answer. | The same. |
| The extension fails | Not needed. | [Built, and taken out](#an-extension-that-waited-out-its-deadline). |

**A wrong guess:** that the read could ask for that time to be closed at once. A replica closes up to a heartbeat ahead, so its next stamps led every clock, and the simulator saw TTLs begin and end ahead of time. The read now waits for the clock first.

### The lead

A token needs a second time for the expiries that it has seen, and already had one: its cut, whose times some clock has really reached. Reads now judge deadlines by that and by clocks. A session that sees an expiry takes the deadline into its cut, so a slower node does not show it the value. No token, record or client changes. A snapshot no longer begins again for a version that leads the clock.

**A wrong guess:** that any time under the watermark may be given to a token. Seed 53100173 lost power 3 ms after such a read, and the session got `LOST`, since no disk showed its time. The read now has the journal cover the deadline, as the horizon does. So the first read of a session in the 70 ms after an expiry goes by way of the replica.

### An extension that waited out its deadline

An extension could fail in three ways. An error would reach connect-redis's users as a 500, with no fault. To end the value at once and answer 0 would cut its TTL short, and a rival could take a hold early. So we had the call wait for the deadline and read again, if less time was left than the furthest region's lag. To its caller it was merely slow.

That closed the case. Five values were extended at each distance from their deadlines, on dev clusters, while a session in each region read them every 2 ms. None came back.

| regions | answered 0 with so much left | extended with so much left |
| --- | --- | --- |
| 1 | 3 and 15 ms | 25 and 40 ms |
| 2 | 15, 100 and 125 ms | 150 and 200 ms |
| 6 | 15, 150 and 200 ms | 250 and 300 ms |

But an independent test of it, by a model, found three bugs that took no fault:

- A pipeline of 300 `EXPIRE`s, of keys that ended 20 ms apart, extended none, though the last had 6 s left. Each wait brought the next key too near its deadline. We had foreseen that, and wrongly taken it for rare.
- A transaction answered 0 for a key that a snapshot then showed beside its other writes. It had to write before it waited, for the same reason.
- A call that had waited took a rival's new hold for a write over its live value, and answered 1.

The last two could be mended. The first is what waiting costs, since a caller that waits falls behind. To excuse such a caller would let the value return again. Losing every key is worse than a miss that lasts one trip, so the rule was taken out.

### Cost

A read of a key in the 10 ms after its deadline waits for the rest of that time and one report, which takes up to 24 ms more on an idle group.

### What is left

| case | why | expected failure |
| --- | --- | --- |
| The extension is held up by a partition, a pause, or a queue of over 10 ms. | The proof above. | `TestAKeyThatIsExtendedBehindACutStaysGone` |
| With no fault, it is made less than a trip before the deadline, and a session reads the key in another region. That deadline may be a concurrent change's. | Somebody must pay the delay, and each way is worse than the bug. | `TestAValueThatIsExtendedLateNeverExpiresAndReturnsElsewhere`, `TestAHoldThatIsRenewedLateNeverExpiresAndReturnsElsewhere` |

A listing leaves out an expired key by the clock alone, and moves no token.

### Tests

`sim/expiry_test.go`. Some of its stories fail with each rule taken out: the read's wait, the deadline in the cut, its cover in the journal, and leaving out the token's lead.

## A margin before the deadline

One more rule has been weighed, and not built: no TTL is extended in its last 250 ms, and a read reports an expiry only once it has heard every region up to that margin. A late extension would answer 0 at once, so no pipeline would fall behind. Whoever builds it must answer two doubts.

- Programs send `ZADD` or `HSET` and then `EXPIRE`, and ignore the second reply. In a key's last 250 ms they would lose what they had just added, with no fault. That may be commoner than a value that returns.
- In a partition, a reader cannot tell a key that merely expires from one that was extended. So the second half refuses both, or neither.
