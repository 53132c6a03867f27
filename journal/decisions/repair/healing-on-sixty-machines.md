# Healing on sixty machines

- About: refusals and time after a cut, at scale
- State: open
- Commit: 614fda8a

## The problem

On [sixty machines](../../measurements/figures-on-sixty-machines.md#faults-with-the-relay) at 1.75 million operations a second, a region that was cut off for 10 s took 9 s to catch up. Sessions that had not moved were refused 51,000 times. Eighteen machines had shown [a few hundred](a-share-for-repair.md).

Every node logged its counters, lags and refusals four times a second. A node has caught up when no replica of it lags by a second. Healing itself takes 0.6 s, so times are good to about 0.4 s. Refusals are those that nodes gave to sessions which had used one region, without those turned away.

## Three causes

1. **Thinning began with a stall.** Refusals began in the other five regions a second *before* the cut healed. Logs are thinned once they pass half of their budget, by four entries for each one added since the last time. The first time, that was every entry: 40,000 cold lookups and copies in one tick, on 500 nodes in the same second. Nodes stood still for 60 to 150 ms. The same came nine seconds after a machine died, at its counterparts. Thinning now counts from its own start, and copies a kept entry once, where it did so on every round.
2. **A new link had no limit.** A link that comes up carries a ping and an unasked pong. The pong had no grant, and zero means no limit. So five senders each used their whole share on one receiver until its next ping, which queued behind its own backlog.
3. **The region that was cut off sent its backlog three times to each of five regions.** Streams did not stand by for a carrier if the receiver was busy, since it must then pass the backlog on. But here the sender is the limit. They now stand by if the grants of the regions that are owed would add up to over twice the sender's share.

## Each change

Each block is one set of machines. Only the first healing of a region touches new memory, and is marked as cold. Seconds are of the last node.

| | the cut region, s | the others, s | refusals at home | of those, before healing |
| --- | --- | --- | --- | --- |
| before, cold | over 6.5 | over 6.5 | 44,000 by then | over 200 |
| | | | | |
| thinning mended | 7.0 | 9.7 | 33,400 | 15 |
| and all streams stand by, both ways | 5.2 | 5.2 | 6,900 | 5 |
| | | | | |
| grants mended too, with half the share, and no standing by | 8.1 | 8.1 | 1,400 | 0 |
| half the share, all standing by | 7.6 | 7.9 | 5,900 | 0 |
| half the share, standing by if the sender is the limit, cold | 9.4 | 4.4 | 1,100 | 0 |
| the same with a third of the share | 8.6 | 7.4 | 1,100 | 0 |
| **the same with the whole share** | 4.4 | 2.9 | 1,600 | 0 |
| | | | | |
| **that, cold** | 8.0 | 3.3 | 8,000 | 4 |
| **that, cold, and another region** | 4.3 | 4.8 | 6,200 | 19 |

In the first 8.0 s, the median node took 3.5. The share stays as it was: less of it refuses fewer reads, but the healing lasts so long that [back-pressure](back-pressure.md) refuses writes. A share that fell with the square of the round, to a sixteenth, did the same.

At 500,000 a second, the last node took 1.5 and 1.6 s, with 240 and 370 refusals at home. With 55% of the share it took 2.1 s, with 96.

One run at 500,000 counted 27 wrong answers, all after its measured seconds. Those that we read were values of the next run, which had begun with the same seed. A later cut at that load, with no run beside it (f003cb9), had no wrong answer in 12.5 million operations, no abort, and 2,803 refusals, nearly all in the second of healing. Bookings that crossed the cut took up to 21 s a call there, which was the generators' own lag.

## Wrong guesses

- **That the stalls before healing were the collector's.** Each came with a collection, but thinning's copies had brought that on.
- **That the share's floor was too high.** The surge was the same when the share had fallen to 1 MB a second, which led to the missing grant.

## What is left

- A cold healing is several times worse than a warm one. The backlog doubles the heap, a node takes 2,000 to 3,000 page faults a second, and on these machines the host takes a tenth of the processors meanwhile. The bound of memory has not been seen to fail for it: with both sides of a cut filled to `OOM` and then healed, nodes with a limit of 1 GiB peaked at 1,096 MiB of the 1,380 allowed, and with 128 MiB and values of 20 B at 237 of 260.
- A quarter to a third of the entries come twice to a region whose streams stand by.
- A wiped machine is full for four seconds as its ten nodes start. In three runs that cost 9, 50 and 6,100 refusals. The last were nearly all new sessions that were turned away. The p99 of the worst second was 1.3, 5 and 6.5 times the usual. A generator shares that machine.
- The steps of a copy that bring only unsettled entries cost nothing of the share.
