# Refusing at once what would wait in vain

- About: calls across a cut, or to a dead group
- State: open
- Commit: 12123974

## The problems

- **A write across a cut.** A region took a write whose token it could not cover. The session then had a past that no region held, so every later read was refused until the healing, whichever servers its client listed.
- **Reads across a cut** waited their 88 ms for the cut's first second. On a connection whose replies come in order, each held up the local sessions behind it.
- **Calls to a dead group** filled the node's window, and each asked every replica again each 8 ms.

## Telling a cut

A hop's token usually arrives a few milliseconds before the writes that it names. So holding every write until its token is covered would slow each healthy hop, and was not built. The node has to judge whether those writes are on their way.

| sign | why not |
| --- | --- |
| The replica's own stream is silent. | One paused counterpart gives the same sign, while the peers have everything. |
| The watermark is a second old. | It is a second late, and also true of a replica that has just resumed. |
| The regional cut stands still. | One dead group stops it for 2 s. It is used only by a node with no replica. |

So each node follows a **frontier** for each region: the furthest that it, its peers or a third region hold. When one message is overdue (30 ms or more), writes that need the region are held. After twice that, and at least 120 ms, they and such reads are refused at once.

A third region's news of the last writes comes late, and would restart a plain timer. So progress only makes up for four times as much standing still.

With a hop every 4 ms, the last session whose write was taken had left 23 ms into the cut. Closing that window means making healthy writes wait, which [we later did](waiting-for-arrival.md). The simulator widens it in half of its rough schedules, with `Tuning.CutGrace`, to go on checking what follows such a write.

The simulator also found a replica that resumed, read its peers' old reports, and declared a cut. One replica's word is now final only if the entry server's own frontier agrees, or no other is left to ask.

Beside 87,000 refusals in 4 s, the p99 of a local session of eleven calls was 4.8 ms, on a shared connection too. Before the cut it was 6.1 ms, and 73 ms on the shared one, where crossing reads wait for their tokens.

## A group that is down

Leaving the waiting calls out of the window is not enough, since they still cost a look at every tick. The node now has a circuit breaker for each group. It opens when a call has timed out with under two replicas in touch, and a ping has not reached them either. A few trials go on asking, and any answer closes it.

The figures are for a sound `GET`, beside 16,000 calls in vain each 100 ms, on a node with one thread.

| change | median | slowest |
| --- | --- | --- |
| The breaker and the frontier alone | 1 to 4.6 ms | over 150 ms: the first 16,000 all get in |
| With 512 calls waiting, open at the first turn round the replicas, and refuse for a region that is only late | 1 to 1.8 ms | 46 ms; over 150 if the two replicas were paused |
| The same though the survivor still holds the calls, as it does for 250 ms after a pause | 0.9 to 1.3 ms | p99 3 to 13 ms |

Formatting the refusal took 9% of the node's time, and is now put off until the reply.

Writes of over 1 KiB keep their place in the window while they wait, since that bounds their memory.

## Two stalls with other causes

- **A hot key.** `valkey-benchmark` sends 32 `SET`s of one key at a time, which make one atomic write. Its first round went through that key's marks 32 times, for 64 connections in one step. The node stood still for 2.4 s of 6, and 75 ms at a time would count as a pause. The guess was that `pauseAfter` was too strict, but a write that waits so long is unsafe whatever the cause. With each key looked up once, the node stood still for 0.02 s, and made 128,000 writes a second instead of 32,000.
- **A new process** waited for the kernel each time its table of descriptors doubled. It now makes the table at the start. The slowest read of 4,500 sessions that connected within 0.3 s took 71 ms on quiet cores. On busy ones it took up to 196 ms, against 103 ms for the same process a second later. A connection cost the node 89 µs there, a quarter of it for growing its goroutine's stack, so that crowd is about all that one thread can take. Later runs took either 10 ms or 200 to 300, whatever the load. In a slow one, half of the node's time went on the first touch of huge pages, which a virtual machine's host may have yet to supply. A node with a limit of 1 GiB or more now touches its first 64 MB of heap in the background as it starts. Run in turn, 3 of 6 runs had reads over 100 ms without that, and none with it, when the slowest took 12 ms.

## A wait that was a queue

35 simulated reads seemed to wait over 100 ms for their tokens. They had been hedged on a busy node, and their whole time was reported as that wait, though most was spent on slow links. Refusing them would have fed an overload. The first copy's time now counts on a busy node only if its replica was found to hold it.
