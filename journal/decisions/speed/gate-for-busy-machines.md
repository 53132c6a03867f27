# A gate for busy machines

- About: telling overload from a busy machine
- State: open
- Commit: b7f8ca06

## The problem

On sixty saturated machines a call takes 20 to 50 ms, with bursts to 200, at a load that can be held. [The first gate](turning-sessions-away.md) took a quarter of the calls at 60 ms for a standing queue, and timeouts for growth. It then held the queue to as little as 4 ms. So it turned away 3,000 to 19,000 bookings in 8 s that could have been carried.

## The rules

One measure, the mean wait of answered calls of sessions under way, decides everything. Refused calls may have met a partition, and do not count. Nodes and the Go client use the same gate, since only the client sees the queue in its own process.

| | when |
| --- | --- |
| overload begins | In four windows of 250 ms, 128 calls at a time have waited 80 ms or more, and each window set a record by an eighth or was beyond 500 ms. |
| a share is turned away | It rises from none at a wait of 25 ms to all at 125 ms, as in RED. |
| overload ends | The wait has been 50 ms or less for a second. |

The share is a part of every 20 ms, and no draw. So the keys of one first call are refused together; with a draw, one answer would begin most sessions. Every client retries such a call once.

## Results

Six nodes on one core of a shared AMD EPYC, nearest routing, runs of 8 s. Both rows have today's nodes, and differ in the client and its gate. That core's capacity drifted between 75,000 and 148,000 a second with the neighbours' load, so only large differences count.

| offered | client | done | bookings turned away, aborted | booking p50 / p99, ms |
| --- | --- | --- | --- | --- |
| 70,000 | cd69611 | 59,210 | 566, 0 | 319 / 2,441 |
| | now | 70,720 | 0, 0 | 283 / 459 |
| 200,000 | cd69611 | 125,857 | 2,849, 0 | 222 / 3,228 |
| | now, two runs | 142,764; 148,421 | 1,490; 1,616, 0 | 2,490 / 5,079; 1,262 / 3,015 |

A second generator added 130,000 a second to 60,000 for 7 s. No booking aborted. Turning away began after 2 s, and ended within a second or so of the surge; the booking's p99 was back at 432 ms in the next second.

In the test's model, with sessions of 2, 5 and 25 calls and twice the load, the server is never idle and no call waits 100 ms.

**The price is the median in overload.** Bookings that are let in take one to three seconds, where the first gate kept most to a quarter of one. A queue that short cannot be told from a busy machine's normal state.

## What failed

- **One window without a standing queue started the count again.** Answers come in clumps and load moves between servers, so at 240,000 a second overload was noticed after 3 s, and 3 bookings aborted. A window now takes back one step, and only if its wait is short.
- **The wait of the last 20 ms alone** left the gate mostly open at a mean of 180 ms. Mixing in the last window's overshot instead: the model's server idled a third of the time at four times the load. A rise now counts at once, and a fall by halves.
- **Counting a rise beyond 200 ms twice** took a burst for overload in the model.
- **Counting a window beyond 500 ms twice** gained nothing that could be measured: p99 3.3 and 5.6 s, against 3.0.
- **Records of a fifth** took over 13 s to notice 1.5 times the load, with sessions of 25 calls.

## What is left

Noticing takes 1.5 to 2 s, since a wait is known only when it ends. The sessions admitted meanwhile make the tail.
