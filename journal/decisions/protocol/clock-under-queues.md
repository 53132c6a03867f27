# Cluster time under queues

- About: keeping cluster time while links queue
- State: current
- Commit: 7a2b5076

## The problem

After 20 s of a write flood on six regions, cluster time was 110 to 334 ms behind the wall clocks, and clients with right clocks got `BADID`. Pings waited behind megabytes of entries.

A reading was already ignored if its round trip was well above the link's best. But that best rose by a sixteenth with each ping, and was forgotten after 3 s without a good reading. So a queue that lasted was soon taken for the link's length. In a unit test, a minute of a 400 ms queue one way put a clock off by 325 ms.

## What we chose

Each link's shortest round trip now outlives its readings, and rises by only 0.1 ms a ping. An answer over 10 ms slower than that does not steer, which bounds its error to 5 ms. The same test stays within 10 ms.

Meanwhile a clock runs free, and still adopts one that is 100 ms ahead (now 25 ms). A route that really grows by 40 ms counts again after about 150 s. A node that starts during a flood knows no better round trip, and is misled until the flood ends.
