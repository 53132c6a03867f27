# A message's ID fixes the write's version

- About: making a redelivery the same write
- State: replaced in part by [servers-stamp-messages](../protocol/servers-stamp-messages.md)
- Commit: b69cf40b

## The problem

A worker sets a booking to "charging" and then to "paid". The queue delivers the message again, and "paid" turns back into "charging".

We expected that letting the caller choose an ordinary ID would do. But a version is the greater of the ID's time and the token's, so a write is the same only with the same token. A second handler that has read anything has another.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Send the write with the message's token | The same version, but "paid" no longer depends on the charge, and could be seen without it. |
| Allow an ID only in a session that has not moved | Safe, but only a handler's first write could have one. |
| Remember the IDs that were seen | Replicas take writes independently, so two could each take a copy. |
| **Let the ID name the token that orders it** | Chosen. `time+step@token` gives the version by the usual rule, with the message's token. The dependencies are still the session's. |

Storage needed no change, since it already orders by version and shows by dependencies, apart. The sender's token is in the ID because a message's timestamp comes from a wall clock: one that is slow must not make the write lose to what the sender had seen.

The random part is mostly a hash of the write, made by the server. Two handlers may write different values, say with the time in them, and replicas must never hold those under one version.

The caller numbers the steps. A counter would give "failed" in one delivery and "paid" in the next the same number, and leave it to the hash.

## A write that would lose to its own past

The write loses to any later write of its key. That makes a redelivery harmless. But a worker read "cancelled", wrote "paid" on a first delivery, was told OK, and read "cancelled", against promise 2. Once a key is overwritten, no replica knows whether an earlier delivery was made.

| option | verdict |
| --- | --- |
| Acknowledge it, with an exception in the promise | Built first. The caller cannot tell that it lost. |
| Raise its version above the session's past | A redelivery would undo later writes again. |
| Refuse it whenever its key has a later version | Each redelivery of a handler with two steps would fail at the first. |
| **Refuse it with `STALE`, unless that version is of the same message** | Chosen. A handler that made a later step had made this one. |

So after an OK a session reads the write, a later step of its message, or a concurrent write that beats it. The entry server asks for the keys' versions first, as for a plain write, unless the token has met no time as late as the ID. An atomic write is refused whole. An independent test of messages, by a model, followed the manual's advice to ignore `STALE`, and so left an atomic delete's other key with its old row. The advice was wrong, and is mended. Making the other changes would have needed either an OK for a write that loses to a known one, or an error that carries a token.

The message is named by 24 bits of the version's random part. Time alone cannot tell its steps from a write that the sender made in the same millisecond.

## What it costs

It holds for 60 s, as long as replicas keep the tombstone that must beat a late copy. Beyond that the write gets `BADID`, and clients make no new ID. A longer time would keep every tombstone for as long.

The conformance stories check this on real clusters. The simulator makes no such writes.
