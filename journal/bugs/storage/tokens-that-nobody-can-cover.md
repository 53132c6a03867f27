# Tokens that nobody can cover

- About: made-up tokens that held up sound calls
- State: fixed
- Commit: 658f0ca7
- Test: `TestOnlyAConnectionThatStreamsWaitsItsTurn`, `TestFewCallsWaitForAPastThatIsNotOnItsWay`

Found by an independent test of atomic writes, by a model, with tokens from behind a cut. Those are [refused at once](../../decisions/speed/refusing-at-once.md) by now. The rest was found by reading that rule.

## How it showed

500 connections sent 16,000 reads in each 100 ms, with a made-up token that named a region which does not exist. A sound `GET` on that node got no answer in 150 ms. Beside such writes its median was 38 ms.

## The cause

Once 512 calls wait, a node refuses those that need a region which it does not hear from. A region that does not exist was not among those, and nor was a time in the future of one that is heard. Every such call waited out its deadline, and was looked at with each tick.

## The fix

In such a crowd both are refused at once. The sound `GET` then took a median of 1.6 ms beside the reads, and 0.6 ms beside the writes.

A token that names another region's present cannot be told from an honest hop, and still waits for as long as one does. A flood that fills the node's thread with refusals delays others as any flood does: beside 280,000 a second, the slowest `GET` took 116 ms on a busy machine.

## Connections that stream

A script that was written to show what was left made a sound `GET` wait 4 to 6 s, beside 200 connections whose sockets never emptied. With tokens that could be covered it waited 1.4 s. So the cause was not the token: each such connection kept the thread for a whole time slice, and stayed ready to run.

They now queue among themselves between inputs, so the scheduler sees one or two. The slowest `GET` then took 45 to 54 ms. The server's CPU for pipelines of 2,000 reads was the same within the noise of a shared machine, about a tenth. Holding a turn during the work would be stricter, but one slow reader would then stop all the others.

Many connections that each wait for their replies still delay a read by what they have sent: 900 of 30 reads each, by 89 and 102 ms. There are no quotas. On a faster machine those took only 11 to 26 ms, however many there were, but four reads of 2,000 keys each took 126 to 274 ms. The flood's script now sends those.

So do 200 that stream `SET`s, or `WP.MGET`s of 100 keys, as an independent test of the operator's tools, by a model, found. An input holds too few of the latter to count as streaming. Counting its bytes too was tried, and undone: on two cores shared with the load, a lone read's median fell from 1.3 s to 0.3 s beside those, and stayed at 0.6 to 3.3 s beside four other kinds. `streams_of_writes_delay_a_read.py` is expected to fail.

## Tests

`TestOnlyAConnectionThatStreamsWaitsItsTurn`, and `TestFewCallsWaitForAPastThatIsNotOnItsWay` in the simulator.

## Cost

While 512 calls wait at a node, a session from a region that it has yet to learn of gets `TRYAGAIN` without waiting. On a saturated node, connections that stream share one place in its queue.
