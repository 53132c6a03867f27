# Refusals and hedges at the peak

- About: which calls are refused or hedged on sixty machines, in health, with a hot key and around a wipe, and what was changed for it
- State: open

These are single runs at 3.5 million operations a second. In the later ones each node logged why it refused, ten times a second at most.

## With a hot key

One key had half of the reads, and 69,572 calls were refused. **Nearly all were new sessions that a gate turned away, on the slowest machines.** A node's own refusals were a few dozen on each machine. Every hot read is a session of its own, so a generator needs 13 µs an operation in place of 8.7. That fills the machines that were nearly full. The key's replicas are not the cause.

## Around a wipe

No booking was aborted, and bystanders' p99 was 1.03 and 1.11 times what it had been. But reads were refused: about 1,400 in the second of one wipe, and 270 in that of another, against 20 to 330 in other seconds. So **the aim that none is refused is missed.** In the second run, three quarters were snapshots that a replica had held until their time was up. No replica of that region dropped many, so they had mostly moved on to another too late.

A read that its replica says it holds is now hedged after 44 ms at most. It had first been allowed that replica's last trip too, as if it might be in a queue. This was not measured on sixty machines.

## Hedges

A healthy minute's 430,000 to 710,000 hedges are two or three for each thousand operations. The slowest machines make no more than the others. At 2.5 times the load there were 1.9 for each thousand, and with half of every core taken 1.8. So hedges do not grow with overload, and no rule was added.

Pings did: every node asks after one that it avoids, and those took 3% of a starved node's time. One that crawls now gets four a second from each.

## Who is avoided

A node avoided a replica whose reads took an eighth longer than the mean, and 2 ms more. That is less than a round, so on a crowded stand-in with no slow node, 40% of keys left their first replica. The margin now includes a round. These are four turns each, on five modelled machines of which one lost 45% of its core. Other work shared the computer.

| ms | before | after |
| --- | --- | --- |
| bystanders' p50 | 204; 270; 168; 328 | 169; 178; 166; 159 |
| their p99 | 385; 479; 487; 578 | 289; 381; 315; 317 |
| all bookings' p99 | 1,589; 1,401; 1,147; 999 | 537; 897; 1,221; 782 |

## Hard traffic on one machine

These are single runs of 6 s, with the nodes on three cores of a busy computer. No booking was aborted or turned away, and no answer was wrong. **The aim of 1.5 was missed in all.**

| case | bystanders' p99, over a busy control's | |
| --- | --- | --- |
| a hot key, read 400,000 times a second | 2.4; 2.8 | Every call was served. The control has half as many calls, and the entry nodes' two cores were full. |
| a hot key, written 100,000 times | 1.8 | Every call was served, and lag stayed under 0.2 s. |
| a hot tag | 3.7 | 207,000 of 300,000 calls a second were served. |
| a bulk load, against a quiet control | 4.0 | It made 26,000 writes a second. |

## Not built

- **A node that tells its clients to leave.** After a crash, the dead nodes' clients may try a starved one, and take seconds to move on. It needs a new notice in four clients.
- **A deadline in each call,** so that one whose caller has given up costs nothing. The Go client already sends no such call, and a node drops one within about a second.
