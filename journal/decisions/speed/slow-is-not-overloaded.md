# Slow is not overloaded

- About: why sessions were turned away by machines that had processors to spare
- State: current
- Test: `TestAWaitThatSheddingCannotCureEndsTheOverload`, `TestASlowPathThatHasRoomTurnsNobodyAway`

## The problem

On sixty machines at 4.4 million operations a second, 8 to 14% of bookings were turned away while the typical machine was a fifth idle. In one run, the 42 machines whose typical read took under 54 ms turned away next to none. Fourteen took 54 to 91 ms, had 0.4 to 0.6 of a core idle, and turned away up to 43%. Four took over 125 ms, and turned away most.

[The lobby](a-sudden-peak.md) allowed 50 ms of calls in hand. [The gate](gate-for-busy-machines.md) turned a share away from 25 ms on, and ended an overload only at 50 ms. Both took the whole wait for a queue of their own making. A machine whose calls take 80 ms at any load could therefore never leave an overload, and turned half of its sessions away for no gain.

The stand-in shows that with no starving at all. With 32 ms on each link, it turned away 35% of bookings at two thirds of its capacity.

## The rule

Waits are counted from a **baseline**: three quarters of the least mean wait in any 250 ms of the last 4 to 8 s, up to 75 ms. During an overload the gate's baseline may rise only once, after 4 s, to the least that turning sessions away has achieved.

| five machines, single runs | before | after |
| --- | --- | --- |
| 32 ms on each link, 150,000 a second: bookings turned away | 35% | none after the first 7 s |
| booking p50 / p99 there, ms | 1,376 / 2,392 | 1,384 / 2,376 |
| 200,000 a second and then 500,000: done | 283,000 | 257,000, on slower cores |
| booking p50 / p99 there, ms | 1,171 / 3,015 | 2,195 / 4,620 |

**The price is the last row.** A machine that was nearly full before an overload has a high baseline, and then keeps a queue up to 75 ms longer.

## Options

| option | result |
| --- | --- |
| Raise every threshold by 50 ms or more | The same price in every overload, even on a quick machine. In the model, the longest wait would pass its limit of 240 ms. |
| A baseline that follows the least wait during an overload too | It follows the queue that it allows. The model's longest wait went from 232 to 428 ms. |
| The baseline also delays the start of an overload | A queue that grows slowly raises it, and was noticed late. |
| The whole of the least wait | 240 to 242 ms in the model. |
| Open the gate a little, and see whether the wait rises | Many gates share one queue, so each would see no effect of its own. On paper. |
| Go by the time of pings | They wait in the same queues. On paper. |
