# A sudden peak collapsed a region

- About: a collapse that the gate cannot see; the lobby, the budget for resends, and when to leave a relay
- State: open
- Commit: 9b052b9c

## The problem

A region that went in one step from a light load to a heavy one stopped doing any work, and aborted tens of thousands of bookings.

[The gate](gate-for-busy-machines.md) counts only calls that were answered, and needs four windows of them. In a step the queue passes the deadlines within the first window, so the gate never learnt. And the collapse needed no load to last: at 5,000 operations a second the machines were still full, and sent three times the packets that they do at 930,000.

## Method

A region of 100 nodes ran as ten stand-in machines of three cores each, on one virtual AMD EPYC. Each machine had a network namespace, a relay, a generator with ten clients, and TLS. Its network was one thread that charged processor time for packets and bytes, with a round trip of 1.8 ms. The load went from 83,000 operations a second to the peak, through new clients, and 6 s were measured after 3 s of it.

A region's share of the target is 733,000, and the tables offer twice that unless they say otherwise. Writes had three copies, not 18, so the figures flatter the target. Each cell has every run. No answer was wrong. Most builds also counted events in each half second, which is how the causes were found.

## The rules

1. **A path leaves a relay that has stopped, and not one that is behind.**
   - A node whose ring is unread asks the system whether any of the relay's threads is runnable. None is if it is paused, frozen or deadlocked. This replaced a timer that grew with the machine's span.
   - A path whose acknowledgements are late pings the peer on its own connection. It leaves only if the relays still bring nothing after the pong. So a paused peer or a slow network moves no path. This replaced the timing of trips, the probes between regions, and the span in the relay's own timer.
   - A contended machine that sends over 20,000 batches a second first sits out up to a second of such a stall. A relay that dies or hangs is left as soon as ever.
   - A trial within a region lasts until it succeeds.
2. **Resends have a budget** of a tenth of the calls, with a reserve of 128, in the gateway and in the Go client. It forbids nothing. Once it is spent, a hedge or a retry waits 16 times the queueing more, up to 500 ms. A node that has been found silent is exempt, so all its parts leave at once. So is a broken connection.
3. **First calls wait in a lobby** while a node that is short of processors has more in hand than 64 calls and those that it served in the last 50 ms. Calls that wait for another region or a dead group do not count. After 500 ms a call is turned away, and 128 of those prove overload to the gate at once, in the node and in the Go client.
4. **A Go client does not move a crowd between busy servers.** It judges load by whole calls too, and leaves an outlier only for a server with no queue.

## What each step gave

Rows of one group ran in turn on one machine. Groups ran on different ones, so only large differences between them count. A star marks a run in which the host withheld the processors for over 5 s in all.

| group | build | done, in thousands a second | bookings aborted |
| --- | --- | --- | --- |
| 1 | 6069996 | 0.03; 0.2; 1.4 | 42,819; 42,766; 42,899 |
| 2 | the first two parts of rule 1, and the budget | 2.4; 0.1 | 41,514; 45,552 |
| | those two parts, and a lobby of 30 ms that held calls for 2 s | 530; 20 | 2,775; 26,123 |
| | with both | 156\*; 233 | 11,954; 3,629 |
| | the same at 15 ms | 136\*; 861 | 5,879; 0 |
| | the same at 50 ms | 582; 336 | 55; 1,870 |
| 3 | a lobby of 60 ms that holds for 500 ms, and proves overload | 139\*; 800 | 984; 9 |
| | no outlier is left for a server with a queue | 915; 1,029 | 0; 0 |
| | the same at 30 ms | 1,017; 1,091 | 0; 0 |
| 4 | 50 ms, and a reserve of 128 in place of 512 | 638\*; 867\*; 1,063; 912; 1,035; 458\* | 0; 0; 0; 0; 0; 18 |
| 5 | the client judges load by whole calls | 689; 964; 982 | 2; 0; 0 |
| | reads of one key avoid a slow replica | 885; 989; 1,112 | 0; 0; 0 |
| 6 | that build again, which is commit 52caa693 | 829\*; 925 | 0; 0 |
| 7 | every rule, at commit 81e2d8e4, on a slower machine | 634\*; 845\*; 838\* | 0; 0; 0 |

At 733,000 offered, group 7 did 732,000 to 733,000 in three runs, and turned nobody away. In the five runs of group 5 that aborted nothing, a call took under 80 ms again within 5 s of the step, while the load stayed on. Bookings that were let in took about 1 s, with a p99 of 1.6 to 2.6 s.

With 37% of one machine's cores taken away, and 420,000 offered, the bookings' p99 was 2.1, 0.87 and 0.95 s. When reads of one key avoided slow replicas it was 0.94, 15.9 and 1.7 s, and the second of those runs aborted 507. So that change is not shown to help beside a slow machine. It is kept for group 5.

## One machine can still go under

With two cores for each machine, a region does about 750,000 a second. Three steps to 1,200,000 aborted nothing, and three to 1,466,000 aborted 1, 2,019 and 2,748 bookings. In both bad runs, 800 to 1,000 paths had left the relays and stayed away, which is as many as one machine has. Their own connections had won the race, and then could not carry the load. Those runs had every rule but the wait that grows with a machine's batches, which was added for them.

**That wait did not mend it.** On group 7's machine, six such steps did 219,000 to 611,000 a second, and aborted 12, 2, 2,247, 64, 0 and 797. It was not run in turn with the build before, so it has shown neither gain nor loss. In the bad runs that were counted, hundreds of paths left within the first second. The likely cause is that the count of batches is a second old, and stays low while little work gets done. A limit on how many paths may be away at once has not been tried.

On sixty real machines, in single runs, commit 48c3a4a9 did 3.48 of 3.5 million a second with a p99 of 1.6 s, where 6069996 did 3.28 million with 2.6 s. At 4.4 million it did 4.09, and aborted 1,446 bookings, all in one region. In another set, one very sick machine gave its whole region reads of 5 s, and aborted bookings. That commit lacks the last two parts of rule 1, and the pause before a client's retry.
## Wrong guesses

- **That the lobby, the budget and staying on the relay would do.** Within a second of the step, most commands went to servers on other machines, in small writes. A connection that carries calls always looks slower than an idle one, so clients ejected their own servers.
- **That the Go client knew when it was crowded.** It timed a command until it left the connection's line. A forwarded one leaves at once, with `LATER`. So with calls that took 250 ms, it still rested servers for brief silences. Counting whole calls took the commands that went elsewhere from 300,000 in the worst half second to under 60,000.
- **That a long lobby is kind.** At 2 s it filled the connections' windows. Servers then stopped reading, seemed silent, and had every waiting call copied. And a session whose first call has one key on its own node is always let in, until the gate shuts.
- **That a shorter target is safer.** With a floor of 16 and 20 ms, on a host that withheld processors, trips stayed at 45 ms with only 55 calls in hand. Such a target only lowers the work done.
- **That a tick without answers means an idle node.** As answers came later, the mean trip fell from 50 ms to 7, and deadlines with it.

## Other options

| option | verdict |
| --- | --- |
| A window for first calls in each Go client, with a bucket of hedges and longer timeouts for relays (commit 2e0499a6) | It did 640,000 to 888,000 in six runs, and aborted nothing. Alone, the window did 16,000 to 930,000, by its floor. But a floor for each client does not scale with their number, holds sessions up behind far calls, and covers one language. |
| A bucket that forbids hedges | A paused node needs thousands at once, just when a peak has emptied it. On paper. |
| Turning away at once, with no lobby | A burst that the node would serve in 100 ms loses its sessions. On paper. |

## What is left

- The return to normal after the load drops again is tested only in a model.
- No step in load has been measured with 18 copies of a write.
- A session that begins with a write without an ID does not wait in the lobby, since its version depends on when it came. Only the gate turns it away.
- On a connection whose replies keep their order, later calls wait behind a first call in the lobby.
- Nodes no longer have the budget. [A ping](../../bugs/recovery/a-kill-at-the-peak.md#the-fix) tells them whether a copy would help.
- The Node.js and Python clients have no budget, and no gate of their own.
- A replica still serves a request that its gateway has given up, since requests carry no deadline.
