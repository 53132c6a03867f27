# The client's clock, and when a write takes a new ID

- About: the client's clock, and when a write takes a new ID
- State: current, but [an ID that may have landed stays](../../bugs/clients/unseen-suspensions.md)
- Commit: 27706aef

## The problem

A TTL counts from the time in the write's ID. The Node.js client took a `TIME` reply as the time *now*, so after a stall of 3 s its writes were acknowledged already expired. We thought the Go client safe, since it let no slow reply set its clock back. It had the same fault at `Dial`, and in every `BADID`, which it counted as a round trip of no length.

Servers now answer an expired write with `BADID`. That made a second fault: clients replaced an ID only if its first and only copy was refused. After a suspension the connections have broken, so the first attempt is in doubt, and the call resent a dead ID until its timeout. So did a write whose TTL ran out during retries.

## The clock

A reply proves only that the server read its clock between the send and the receipt.

| option | verdict |
| --- | --- |
| Drop readings slower than a threshold | A distant or loaded server would never set the clock. |
| Take the middle of the interval | Wrong by half the stall, perhaps into the future, where an ID has 250 ms of room. |
| **Move the clock only into the interval** | Chosen. A stalled reading is a wide interval, which changes nothing. A slow `TIME` is asked again, three times at most. |

The monotonic clock leaves out a suspension. One under a minute gets no `BADID`, but shortens TTLs and lets the write lose to older ones. So a write first asks the time if the wall clock has gained 50 ms on the monotonic one. If neither clock shows the suspension, the next refresh finds it, within 15 s.

## A new ID

An ID may be replaced if no copy of it can have shown a value: every copy was refused, or it was already too old when it was made.

At first a TTL that had run out was a third reason. But an earlier copy may have been seen while it lived, so the value could appear twice, over a later write.

| for a write that may have landed and has expired | verdict |
| --- | --- |
| A new ID | Undoes a later write. |
| An error | Aborts the booking. |
| Success, sending nothing | If no copy landed, the value that it replaces stays. |
| A delete under the same ID | Replicas could hold different records under one version. |
| **A delete under the next ID** | Chosen. Random parts are even, and the delete adds one, so nothing can come between the two. |

The caller then misses its own hold, as it would had the first copy been answered late. We had feared that the client could not tell this from a slow clock. It can, by its own two clocks: if less than the TTL has passed since the call began, and the ID was expired even then, the clock was slow. That is wrong only if neither clock shows a suspension that began after a copy had landed.

A TTL of 1 ms, at 2 ms from the server, expired on every attempt. The replacement is therefore dated ahead by twice the last round trip, up to 100 ms.

The scripted tests missed a loop that a real cut-off server showed: the write waited there until its TTL ran out, got `BADID` at the next server, and took its new ID back to the first. A server is now avoided once another has answered in its place, even with `BADID`.

## The rules in the clients

A write's ID holds cluster time, and its TTL counts from that. The client asks for the time about every 10 s, and before a write if the wall clock has jumped ahead, as after a suspension. A reply moves its clock only as far as the round trip proves, so one that was read after a stall does no harm.

On `BADID` a write gets a new ID only if no copy of the old one can have shown a value: all were refused, or the ID was too old from the start. A write that may have landed, and whose retries outlast its TTL, has expired. The client then sends a delete with the same token and the next ID (its random part plus one), and the call succeeds. That removes the value which the write replaces, and loses to every later write.
