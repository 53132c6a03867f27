# On a starved machine, the service goes before nodes that can be spared

- About: why the slowest machines' own bookings set the p99, and how nodes that yield give them processors
- State: open
- Test: `TestANodeCanBeSparedOnlyWhileItYieldsBesideTwoPeers`, `TestOnlyASessionsLeaderChangesItsNiceness`

## The problem

[The slowest 1% of bookings](../../measurements/a-bookings-calls-traced.md) are those of one or two slow machines. Their clients had moved to other machines' nodes, and still took 165 ms for a read. On one, nodes served 7% of their usual reads and still used 1.4 cores, as they did everywhere. Its generator's three threads waited for a core 83% of the time. On machines that kept a quarter of their processors, ten nodes got 0.45 cores and the generator 0.07.

Linux shares processors among *sessions* unless control groups do, and each node leads its own, as it would under systemd. So ten nodes claim ten times as much as the service beside them, however many threads that has. Yet peers can stand in for the nodes, and nothing can for the service.

**That also spoils earlier trials.** A thread's niceness counts only within its session. So the rows with `nice` in [where a crossing waits](where-a-crossing-waits.md) changed nothing, and probably those in [what sets the tail](what-sets-the-tail.md) too.

## Options, on sixty machines

One cluster ran each setting for 12 s, at 4.4 million operations a second. What hosts took of the worst machine decided each run's p99, so the table compares machines that lost alike. Cells are the mean call in ms, and in brackets how many machines there were.

| cores lost | under 0.1 | 0.1 to 0.4 | 0.8 to 1.3 | 1.3 to 1.8 | over 2 | booking p50 / p99 |
| --- | --- | --- | --- | --- | --- | --- |
| as it was | 21 (39) | 24 (14) | 44 (3) | 88 (1) | | 373 / 1,229 |
| longer rounds on slow machines | 21 (35) | 30 (15) | 40 (2) | 73 (2) | no record | 403 / 1,540 |
| every node has a third of its weight | 23 (32) | 26 (18) | 42 (1) | 58 (1) | no record | 426 / 1,106 |
| with `--roam`: as it was | 22 (37) | 27 (16) | | | 410 (1) | 414 / 2,523 |
| longer rounds | 25 (36) | 29 (12) | 67 (4) | 108 (1) | 741 (1) | 487 / 4,522 |
| a third of the weight | 25 (23) | 29 (25) | 48 (4) | | | 487 / 987 |

The last row's p99 looked like a cure, but the starved machine had got its cores back by then. What the table supports is less: **a lower weight costs healthy machines a tenth, and may gain starved ones a third.** The longer rounds added three times a span's excess over 3 ms. They showed no clear gain.

Five kinds of client round also ran side by side in each generator. A call waited 2.1 ms of its 23.5 for its round. Half the round or none took 0.9 ms off, a write after each burst of replies 0.2, and a writer that does not yield added 0.2. The packets that shorter rounds cost were not measured, so rounds stay as they are.

## The rule

A node lowers its session's weight only while it [yields](../repair/a-starved-replica-yields.md), and each of its groups has two other live replicas. So a healthy machine pays nothing, and a node that a quorum needs has its full claim within a second or so. A machine's spared nodes together claim as much as three processes, so up to three change nothing.

It needs no privileges. It does nothing in a container or wherever else control groups set the weights, since there the operator has chosen them. The bare cluster has no notion of a starved node, and does not do it.

## Figures

The stand-in had four machines of one core and ten nodes, on a shared host. These are all the runs of 10 s, in turn.

| the last machine loses | | before | after |
| --- | --- | --- | --- |
| 55%, at 70,000 a second | its own bookings' median, ms | 2,769; 1,516 | 1,655; 1,245 |
| | all bookings' p99 | 5,308; 2,458 | 3,015; 2,179 |
| 62%, at 65,000 | its own median | 3,752; 4,456 | 1,786; 1,204 |
| | all bookings' p99 | 6,160; 7,438 | 3,064; 2,097 |
| | turned away | 0.4%; 1.3% | none |
| 62%, at 45,000, and another is killed | bookings aborted | 1,264 | 1,416 |

The other machines' bookings were no slower. Its nodes went from 0.18 to 0.22 cores to 0.15 to 0.19. In the last row most nodes are in every quorum, so the rule is off, and both builds collapse. So does bebc17bb, with 1,480 aborted: [the machine's network is starved](../../bugs/recovery/a-starved-network-after-a-kill.md).

A lower weight leaves more to that network and the relay too, so we tried it in that case:

| the starved machine's nodes | bookings aborted, in each run |
| --- | --- |
| keep their full weight | 1,264; 1,020 |
| follow the rule | 1,416; 878; 936; 1,155 |
| are lowered while they yield, even in every quorum | 1,111; 1,037; 791 |
| are all lowered by hand, 4 s before the kill | 196; 0 |

The third is no clear gain, and could starve a quorum beside other busy programs, so it was not kept. The last row is worth following up: in the third, one to four of the ten nodes were not yielding. With six nodes and 68% lost, one run in two went badly with the rule (none aborted) and without it (17).

**The rule as it stands has not been timed by itself on sixty machines.** The one set that ran it had no machine that lost much over one core.
