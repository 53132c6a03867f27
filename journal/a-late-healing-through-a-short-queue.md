# A late healing through a short queue

**Found by** CI. A gentler first flight has made it rarer, and may not have ended it.

**How it showed.** `TestLongLinkHealsThroughAShortQueue` converged in 1.15 s, where 1 s is promised. In four more runs, a25704ee took 0.70 to 0.73 s. Beside those, 4618ea25 took 0.73, 0.75, 1.00 and 1.16 s, so the fixes in between did not cause it.

**The cause** was not traced. We first blamed a busy host, but that was nearly quiet for those runs. Both misses are about 430 ms over the usual time, which would fit one TCP retransmission timeout after the queue drops a connection's last packets.

## A gentler first flight

Two later misses took 1.18 and 1.36 s, and the queue dropped 309 and 163 packets. Three trunks together opened their lanes at three quarters of the link's speed, and each made up for 4 ms after a pause. These runs were side by side, on eight cores each.

| a trunk's share of the link | pause made up for | runs | runs with drops | seconds |
| --- | --- | --- | --- | --- |
| a quarter | 4 ms | 15 | 3 | 0.70 to 0.80, or 0.93 to 0.99 with drops |
| a quarter | 2 ms | 6 | 0 | 0.71 to 0.78 |
| a fifth | 4 ms | 6 | 0 | 0.70 to 0.79 |
| **a fifth** | **2 ms** | 9 | 0 | 0.71 to 0.81 |

The six other tests of long links passed twice each with the last row. The old pace missed the second in none of these runs, so the gain is inferred from the drops. The test is unchanged.
