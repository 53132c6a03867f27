# Clients leave a starved machine

- About: how clients find that their nearest server's machine is starved, and where they go
- State: current
- Test: `TestACrowdLeavesAServerThatIsFarSlowerAtAnyLoadAndComesBack`

## The problem

On sixty machines at the peak, a read through the four slowest took 127 to 177 ms, against 30 to 45 on the quicker half. Their clients never left. A dead machine's clients likewise stayed on whichever neighbour they fell on.

We blamed a veto: [trials by `PING`](../speed/the-right-witness.md) move a crowd only to a server that answers within 3 ms, and there the quickest took 7. **That was a wrong guess.** Without the veto, no trial moved a client either. A call through a starved node waits for a processor in the node, in its relay, in the network and in each again. A `PING` to that node waits once, and one to another machine waits twice, in the starved network. So only real calls show the difference.

## Options

The stand-in had four machines of one core and three nodes, and the last lost 65% of its time. 70,000 operations a second were offered for 8 to 10 s. Other work shared the host, so each run is given.

| | all bookings' p99, ms | the starved machine's own p50 | turned away |
| --- | --- | --- | --- |
| trials by `PING` | 2,294; 3,244; 1,917 | 1,556; 1,737; 1,073 | 0; 2.9%; 8.8% |
| the same with no veto | 2,163; 2,359 | 1,499; 1,114 | 5.2%; 9.1% |
| as a bound: that generator is told to use other machines | 1,245 | 586 | 0 |
| **contests** | 823; 926; 1,319 | 582; 623; 766 | 0 |

A probe that takes a call's path, such as a read of a made-up key, was rejected on paper. It needs a key that the user is granted, and counts as a new session. A node cannot say that it is starved either, since it does not know what the client's own process and network add.

## The rule

A client whose calls take 50 ms, or 25 in a Go client with 16 under way, lends a quarter of them to a **rival**. That is one of its first few fallbacks, in turn. It compares the two sides' geometric means over the same moments, with 5 ms added to each time and 250 to a refusal.

- The rival wins if it takes under 0.8 of the time, after a second and 32 calls. One that is well behind loses at once, so a lost contest costs about 32 calls.
- Contests are 0.5 s apart at first, and up to 8 s. Calls that become twice as slow begin one at once.
- The nearest server gets its calls back by the same test. Once calls are quick, it need only be as good.
- Each client has its own order of fallbacks and its own moments, so there is no herd.

A nearest Go client used to share its keys between two fallbacks. It now uses one, which makes fewer packets and lets the sides be compared. It also no longer works out a key's slot.

The Node.js and Python clients time only reads, and have no goroutine to judge them, so each read's end does. They were checked against a real cluster whose first node's answers were delayed in the client: both left within 2 s, and came back within 4 s of the delay's end. They were not measured on a starved machine.

## What failed

- **A bar of 0.7.** The client's own delays are on both sides, and bring the ratio to about that. With `--roam`, one client of three had not moved after 13 s. A contest also cannot see that moving relieves the machine.
- **Returning whenever the nearest is as good.** A process that is itself the bottleneck finds all servers alike, so clients went back, and left again 1 to 5 s later. While calls are slow, a return now needs a real win.

## Rare refusals moved whole clients

A server rested for a second when it had refused what another then answered, unless calls queued. On sixty machines that struck the *quickest* ones: their ten clients failed over 54 to 92 times in 30 s, for about three refusals a second each among 2,200 calls. Those had met a starved replica, and any server would have refused them. So such clients spent up to a third of their time on other machines.

A server now rests only if such refusals are one in 32 of its calls over the last 200 ms. For a client with under 160 calls a second, that is still the first. This was found from counters, and its gain is not measured.

## On sixty machines

Main with contests, the [window](a-window-for-each-connection.md) and the nodes' own fixes ran once, on slower hosts than before. No booking was aborted, in a healthy run or with a machine killed. Reading clients' commands took 1.3 to 1.5% of the three most starved machines' nodes, against 10 to 12% on three others, so their clients had left.

Their reads still took 109 to 168 ms, since their own process and network are starved too. **Nothing in a client can move those.**
