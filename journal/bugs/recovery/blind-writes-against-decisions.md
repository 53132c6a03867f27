# When a blind write counts as made

- About: late and crossing writes that erased decisions, and retries that were refused for good
- State: fixed, but for a late commit; one part cannot be
- Commit: 0a3f45a6

**Found by** independent models that tested [the dates of results](../decisions/a-results-date.md), and by a review of what those fixes had cost.

## How it showed

- A retried or far `WP.SET` of a busy lock got `BADID` until its timeout. That broke the promise that an ID is good for 60 s.
- A write with an ID that the network had delayed erased later increments. So did one that waited in a paused replica.
- A decision that its caller had cancelled ran after a pause, over that session's later write.
- A `DEL` that another region had acknowledged erased a hold that was granted afterwards. So did one that committed after a cut.
- A holder read its hold, a miss, and its hold again, while a message [crossed it](../decisions/writes-that-cross-a-decision.md).
- An earlier message replaced an `SADD` of a member that was there, or a decided `DEL` of an absent key.

## The options

| option | why not |
| --- | --- |
| Send a decided key's blind writes through its home | A hold is nearly always its key's first decision, and no other region knows of that yet. So it cures none of the cases with holds, and it refuses `DEL` in a cut. |
| Acknowledge an old write, and let it lose | The decisions since did not read it. A counter would go on from a value that was deleted. |
| Refuse it for good (the last fix) | A retry cannot be told from a delayed copy. |
| Count a second copy at any node as a retry | A client that gives up in a partition leaves a copy on each of its connections. |
| Put a deadline in each write | Earlier clients have none, and would keep their `BADID`. |
| Let the merge compare dates | The order has a cycle, so each record would have to keep two values. |
| **The two rules below** | |

Only the last was built.

## The rule for a write that is not yet logged

A write counts as made when its client last showed that it wants it: at its message's stamp, at its ID, or when it was sent again on request. If that is over 100 ms ago and the write would undo a later one, the node asks for it again, with `TRYAGAIN`. A copy that reaches the same node afterwards is that resend, unless it waited in a pause, or came on another connection within 100 ms.

That replaces the separate dates for amendments, the list of commands that only count, and a replica's flag for pauses. A late decision is judged in the same way against a blind write. Other decisions count against it only after a pause, or an overloaded cluster would send each call on a busy key twice.

A lone `DEL`, and `SADD`, `HSET` and `ZADD`, now get a date even if they change nothing. `GETDEL`, and a `DEL` in a script or a transaction, still get none: [they poll](../decisions/a-results-date.md#fix), and their replies say that they took nothing.

## The rule for a write that has crossed a result

The result **overrules** the write if the write fits in ahead of it. A message's write does, by its promise. So does a delete that was logged before the value was created, since the key had no value just then. The home writes such a result again, as it did for messages. Every replica of every region now keeps it meanwhile, and shows it to readers.

Six first tries were wrong:

- A replica judged a write only against its key's highest record. One that had the mend, but no view with it yet, showed the delete.
- A replica gave up waiting for the mend by the purge line, which an import or one dead node holds back.
- A key's history did not tell whether a replaced write was a message's, so two messages counted as an ordinary write and a message. It now keeps its highest ordinary write. Seed 88500509 of f11cfbd8 had lost a hold to two messages.
- The notes were only in memory. A replica that starts now finds them in its logs. In seed 309128 of dfa2cb89, every node had crashed as a message crossed.
- A new home that still waited for a release could not mend, and its replicas outbid each other without end. The simulator found that. They now wait.
- A delete that moved to disk before its mend passed for mended. An independent model lost half of 20,000 holds that way, after a cut. Reading them all back in each tick then stalled the home, so a shard now tends 16 in a tick. Other regions wait longer for each that they have.

## What no fix can do

**A blind `SET` in another region, or a `DEL` of a value that was there, replaces the decisions that missed it.** Let a region acknowledge such a write while it is cut off from the home, and let the home then acknowledge an `INCR`. Both are promised. The home's state is the same as in a history with no such write, so its reply must come from the old value. No order with the write first explains that reply. So the write comes last, or it is lost. The argument fails only where the reply does not depend on the order, as for a delete before a creation, and that case is fixed. With no cut, the write could wait for the home, but it would have to do so for every key, since any may be about to have its first decision.

**The last copy of a write can always be late.** Whichever message makes a write take effect, the network can hold that one until the client has given up, and the node sees the same bytes as if it had not. A node that takes no such message on a busy key never makes a retry. So a resend that is itself delayed can still erase decisions. It now takes two delays of one write, with a refusal between.

## What is left

- A `SET` that a replica logged in time, and that commits after a cut, replaces the decisions that missed it. So does a `DEL` of a value that was there. Overruling it would lose it if its client had sent it again, since every copy has the same version. Withdrawing the entry needs the word of both peers, and was not built.
- An overruled write still wins if an ordinary write lies between it and the result.
- A write whose version is below an overruled one's, and that reaches the home after the mend, is lost. It would have lost to that write too, but the result has read neither. Seed 53400714 of 8a331805 shows it. [A fix failed](../decisions/late-and-early-writes-beside-decisions.md#a-write-below-an-overruled-message).
- A decision that the network had delayed ran over later decisions. [That is fixed](../decisions/late-and-early-writes-beside-decisions.md).
- A delete whose ID leads the clock is not overruled, and erases a later hold. Overruling it was built. But the mend then lay above the holder's own later writes, and an independent model lost 8 of 50 releases and all 50 messages that way. That is worse, so it was taken out. [It now waits](../decisions/late-and-early-writes-beside-decisions.md).
- A home that restarts while it mends a backlog can forget some of it, since its notes come only from its logs. An independent model lost about half of 20,000 holds that way on nodes of 64 MiB, and none with 256 MiB. [That is fixed](../decisions/crossings-that-were-forgotten.md).
- A reader may briefly see an atomic write's delete before the result that overrules it. [That is fixed](../decisions/five-ways-to-lose-a-decision.md#a-holders-read-beside-an-atomic-delete).

## Cost

- A late write of a key that has been decided since takes one more attempt, or one for each server that its client tries before it returns to the first. A client that is 140 ms from three servers deleted a busy counter in 0.6 s.
- A replica looks up the key of each result that it takes, in every region. In a shard that has decided, it also looks up each message's write and fill. While a shard has a crossing, its reads take the node's lock.
- A result that waits for its mend is not counted against the memory limit.
- A key that a message has written keeps 10 to 17 more bytes for a minute.
- An `SADD` or `HSET` that changes nothing replicates the value, and fails a `WATCH`.
- Each write's request has one more byte.

## Tests

`overruled_test.go` in the simulator has a story for each. Its oracle now forbids a delete to erase a value that was created later, a delayed write to erase later decisions, and a holder to read an earlier message. With each of those rules taken out, 1, 24 and 2 of 2,500 schedules fail. `cmd/mutants` has them too, and `openorder_test.go` shows most of what is left as expected failures.
