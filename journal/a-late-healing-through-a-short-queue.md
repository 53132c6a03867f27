# A late healing through a short queue

**Found by** CI. It is open, with no fix built.

**How it showed.** `TestLongLinkHealsThroughAShortQueue` converged in 1.15 s, where 1 s is promised. In four more runs, a25704ee took 0.70 to 0.73 s. Beside those, 4618ea25 took 0.73, 0.75, 1.00 and 1.16 s, so the fixes in between did not cause it.

**The cause** was not traced. We first blamed a busy host, but that was nearly quiet for those runs. Both misses are about 430 ms over the usual time, which would fit one TCP retransmission timeout after the queue drops a connection's last packets.

The test is unchanged, and so can fail CI.
