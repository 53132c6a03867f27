# A starved network after a kill

- About: a machine so starved that its virtual network falls behind stops the groups that a crash has left to it
- State: open

## How it shows

    CORES=0-3 STOLEN=62 MACHINES=4 NODES=10 KEYS=50000 MEMORY=300MiB \
      DURING="sleep 3 && WAYPOINT fleet kill --dir m0" bench/standin.sh WAYPOINT DIR 45000

Ten nodes, a relay, a generator and the modelled network share 38% of one core, with nothing idle before the kill. Within two seconds of it, the groups that the two machines shared stop serving, and they stay so. Four runs aborted 1,115 to 1,462 bookings, and one of bebc17bb aborted 1,176. Sixty real machines did not show it, [with a quarter of four cores](../../decisions/repair/a-starved-replica-yields.md#results).

## The cause, as far as it is known

The starved nodes' ticks are only 10 to 25 ms late, and they have few calls. The queue is in front of them, in the process that carries the machine's packets. That takes about 1,800 a second each way, and its delay grows by 0.7 s a second. Once reports are 1 s late, the sound replica stops serving too. Yielding cannot help, since the region is alone.

Two of our reactions then keep it full. These are the starved machine's figures.

| | before the kill | 3 s after it |
| --- | --- | --- |
| kB taken in a second | 6,000 | 500 to 900 |
| dials a second | under 10 | 1,200 to 1,500 |
| segments sent again, a second | under 10 | 800 to 1,000 |

1. **Dials to the dead nodes overlap.** They are spaced out once one is refused, but the refusals now come after the dials have timed out.
2. **Links leave the relays.** About 170 of the 200 connections to live nodes had sent something in the last half second.

What tips it over in the first half second was not found.

## What was tried

Each figure is one run.

| change | bookings aborted |
| --- | --- |
| A node shares one dial in each 50 ms among its silent peers, but for partners. Dials fell to about 430 a second. | 1,115; 1,234 |
| No path ever races the relays. This was only a probe. | 453 |
| That, and one dial a second to each peer | 11 |
| Both, but only on a machine whose rounds are 8 ms or more, which also answers no race. This is commit 7e0922e7. | 453; 11 |

So those two reactions are most of the collapse. None of the changes was kept. With the last, a busy machine takes up to 1 s to relink after a cut within its region, and up to 3 s to leave a stalled connection between relays. Sixty machines at their peak may have such rounds, and it was not run there or through the fault tests.

**Next:** that commit, but going by whether the node yields, and with partners' dials left alone.
