# An expired key that an extension brings back

**Found by** reading, and listed as a limit. An independent test of the known limits, by a model, showed it on real processes. It is [fixed for most cases with no fault](#the-fix), and cannot be in a partition.

**How it shows.** A hold with a TTL of 2 s is extended in one region during a cut. A session in another region reads the hold, then a miss, and after healing the hold again.

**Cause.** [An extension](changing-a-ttl.md) is a write, concurrent with that miss, and it arrives late.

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
| The read waits | Chosen: one local round trip, and only just after a deadline. | d reaches about 160 ms with the regional cut, which is past a read's 100 ms. Every reader of a hot key would stall at each expiry. |
| The value outlives its TTL | A wrong answer. | The same. |
| The extension fails | Chosen for the 20 ms that it may take to reach a peer. No read can know of it before that. | Chosen. |

An extension could fail in three ways. An error would reach connect-redis's users as a 500. To end the value at once and answer 0 would cut a TTL short, and could undo another region's extension. So the call waits for the deadline and reads again. To its caller it was merely slow.

### The lead

A token needs a second time for the expiries that it has seen, and already had one: its cut, whose times some clock has really reached. Reads now judge deadlines by that and by clocks. A session that sees an expiry takes the deadline into its cut, so a slower node does not show it the value. No token, record or client changes. A snapshot no longer begins again for a version that leads the clock.

**A wrong guess:** that any time under the watermark may be given to a token. Seed 53100173 lost power 3 ms after such a read, and the session got `LOST`, since no disk showed its time. The read now has the journal cover the deadline, as the horizon does. So the first read of a session in the 70 ms after an expiry goes by way of the replica.

### Transactions

A transaction cannot wait first and then read again: meanwhile more of its keys would reach their last moments. It leaves such keys out, writes the rest, and answers once they have expired.

### Figures

Five values were extended at each distance from their deadlines, on dev clusters, while a session in each region read them every 2 ms. None came back, no read was refused, and the slowest took 22 ms.

| regions | answered 0 with so much left | extended with so much left |
| --- | --- | --- |
| 1 | 3 and 15 ms | 25 and 40 ms |
| 2 | 15, 100 and 125 ms | 150 and 200 ms |
| 6 | 15, 150 and 200 ms | 250 and 300 ms |

### Cost

A TTL loses its last moments for extending, and a shorter TTL cannot be extended at all. Such a call holds up its connection for as long. So a pipeline that extends keys in the order of their deadlines, and once falls that far behind, does not catch up.

### What is left

| case | why | expected failure |
| --- | --- | --- |
| The extension is held up by a partition, a pause, or a sudden queue on a link. | The proof above. A fault makes d longer than the node had measured. | `TestAKeyThatIsExtendedBehindACutStaysGone` |
| A decision renews a hold in its last moments, and a session reads it outside the home. | One of the three must pay. A holder would lose a hold that it had renewed in time, and a rate limiter with a short window would stall. That seemed worse than a miss which grants nobody the hold, so it was not built. In the home, reads wait 10 ms for such a result. | `TestAHoldThatIsRenewedLateNeverExpiresAndReturnsElsewhere` |
| One region cuts a TTL to under a round trip, while another extends it. | The extension is judged by the deadline that it found. The short TTL could be given an ID that leads, but that would lengthen its session's next TTLs, and delay its decisions. Not built. | `TestAKeyWhoseTTLIsCutShortInOneRegionAndExtendedInAnotherStaysGone` |

A listing leaves out an expired key by the clock alone, and moves no token.

### Tests

`sim/expiry_test.go` and `TestAnExtensionInAValuesLastMomentsAnswersOnceTheValueIsGone`. Some of them fail with each rule taken out: the last moments, the read's wait, the deadline in the cut, its cover in the journal, and leaving out the token's lead.
