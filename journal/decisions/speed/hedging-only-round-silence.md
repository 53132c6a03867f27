# Hedging only round silence

- About: when a node hedges, and when it waits
- State: current
- Commit: 12fb2709

## The problem

On sixty machines cd69611 fed its own collapse. At a million operations a second it refused 608,000 calls, hedged 534,000 and aborted 1,467 bookings in 8 s. Three crude switches took that to 16 refusals and no abort: refuse nothing that is on its way, hedge nothing that is merely slow, and no gate. They could not ship, since the first also delayed refusals in a partition and the second left a deaf replica with its requests.

The entry server had a budget, a debt, a rescue and two patiences. Each answered the question of whether a slow part is queueing or stuck by guessing from its age.

## Options

| option | verdict |
| --- | --- |
| Replicas report each request that they have held for long | Exact, but it needs a timer in three places of the replica (waiting reads, held replies, unconfirmed writes), and says nothing of a replica that does not hear. On paper. |
| A retransmission timeout from each peer's mean and variance | Follows a growing queue too late, which is when copies hurt most. On paper. |
| **Subtract the peer's latest trip from the part's age** | Links are in order, so the latest answer shows the queue as it is now. What is left is time spent at the replica. A deaf replica's last trip stays short, so it needs no rule of its own. Built. |

## The rules

1. A part goes to a second replica if the first has said nothing since it was sent, for longer than the region's usual trip; or has sat on it for three heartbeats.
2. A replica whose reads take an eighth longer than the mean, and 2 ms more, loses the next second's requests.
3. On a node that is short of processors, a call past its deadline is not refused while each part is with a replica and has not been overdue at all three. The allowance is 32 times the queueing, up to 1 s. A write without an ID gets none until its version is fixed, since it could undo a later one.
4. A read that needs a region from which nothing comes is refused at once.

## What each gained

Single runs of 8 s, ten nodes on each of sixty machines, nearest routing. Booking p50 / p99 in ms.

| offered | | booking | refusals | nodes' hedges |
| --- | --- | --- | --- | --- |
| 500,000 | cd69611 | 528 / 1,425 | 4,274 | 48,795 |
| | rules 1, 3 and 4 | 545 / 1,892 | 1,205 | 31,000 |
| 1,500,000 | the same | 979,000 done | 859,498 | 984,167 |

So **alone they gained next to nothing**. These machines were full at 500,000, and the client still had its own budget and gate. With [one link for a machine](one-link-for-a-machine.md) and the client's new rules, 1.5 million had 0 to 99 refusals.

Rule 2 first asked for twice the mean, which a slow machine seldom reaches, since it adds one round to a trip of several. With the relay, a tenth in place of twice took the p99 from 1,020 to 881 at 1.5 million, and from 1,548 to 1,335 at 2.5 million, where a setting of the client differed too. Each is one run and near the noise, but they agree.

## What failed

- Giving the allowance wherever trips were long. The simulator's slow links then stretched reads to 218 ms on idle nodes, in 10 of 228 schedules. It now needs rounds or late ticks.
- Counting each replica's hold afresh. Three holds in turn made a read wait over 100 ms for its token, in 4 of 6,000 schedules. The promised time now runs from the first copy. A million schedules then found 34 more late reads, which 15,000 had not.
