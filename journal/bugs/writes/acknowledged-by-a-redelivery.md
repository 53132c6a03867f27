# A plain read missed a write that a redelivery had acknowledged

- About: a plain read missed a write that only a peer had confirmed
- State: fixed
- Commit: 6df116be
- Test: `TestAPlainReadSeesAWriteThatOnlyARedeliveryAcknowledged`

The simulator found this, with seed 160009144 at 60699963. It took only cuts and a pause. It was not shown on real processes.

## Cause

A plain read needs a report from one peer, and waits for all that this holds. It passed over the replica's own unconfirmed entries, since their writers cannot have been answered.

But a message's write first reads its key, and is acknowledged at once if it finds itself there. A peer shows an entry once it has stored it, before the replica that logged it knows. That replica could then answer a plain read on the report of the other peer, if this had yet to take the entry. In the seed it had to copy first. By reading, a full link or a slow disk with `sync = "always"` would do too.

## Fix

A write says whether its ID is a message's. A plain read, and the first round of a write, also waits until the replica's last such entry is confirmed, if a peer can have been sent it.

`TestAPlainReadSeesAWriteThatOnlyARedeliveryAcknowledged` read the old value in 10 of 10 timings without that, and in none of 200 with it.

| other way | why not |
| --- | --- |
| Log the redelivery too | It would count as a new write against later fills. |
| Wait for every own entry | With `sync = "always"`, all plain reads would wait for a peer's disk whenever their shard is written. |

## Cost

A flag in the peer protocol. The confirmation usually comes with the report, or before it. With `sync = "always"`, a plain call may wait for one sync of a peer while its replica has a message's write under way. We did not measure that.
