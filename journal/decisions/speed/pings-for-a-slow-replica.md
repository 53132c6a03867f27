# Trying a slow replica with pings

- About: a replica that crawls stays avoided until its pings are quick
- State: current
- Test: `TestUsualReadsStayAwayFromASlowReplicaUntilItIsQuick`

On sixty machines, two of which their hosts starved, a58caa59's nodes hedged 475,000 times in 25 s. That is one operation in 200, and a booking makes dozens.

A replica was avoided for a fixed time, and then got all its reads again until one was overdue. A starved node keeps sending, so it is seldom silent, and the rule for stutterers did not apply. The first guess was that it was avoided for a second, as a slow one is. It was only 100 ms: its reads were hedged, the hedges won, and so its own slow answers were never timed.

Now a node that has lost to a hedge, or that takes over twice the mean and 8 ms, is pinged while it is avoided. Each slow answer renews that for a second. It stops when the gateway has no reads, so an idle node pings nobody for this.

In the simulator, with one replica 30 ms late and 20,000 reads in 5 s:

| | reads sent to it |
| --- | --- |
| before | 697 |
| pings only after slow reads | 68 to 136 |
| pings after a lost hedge too | 0 |

Avoiding a replica as soon as it owes an answer for twice the mean was judged only on paper. It would act about 20 ms sooner than silence does, once.

This has not been measured by itself on real machines.
