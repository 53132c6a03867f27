# Resting: slower ticks for an idle cluster

- About: slower ticks for an idle cluster, and why they were left out
- State: open
- Commit: da444458

This was built, measured and left out.

## The problem

An idle node in six regions uses about 5% of a core, and the aim was 1%. It ticks every 24 ms, and sends about eight messages each time. In a profile, no protocol function has over 2% by itself: it is system calls, wake-ups and cold caches.

## The design

No shard can go quiet alone. A session that leaves a region needs the streams of all its shards, and so does the regional cut. So the whole cluster rested together, once no node had had work or trouble for 2 to 3 s. A node with either sent a time to its neighbours, who passed it on at once, so the word outran any session.

The beat at rest was 72 ms. A longer one needs special cases in four rules: a region is silent after 120 ms, a peer after 250, a step of 250 in a watermark is a gap in the uptime, and a node must notice any pause of 100 ms to refuse late plain writes.

Four stories in the simulator checked that only a sound cluster rests, and that the first write, a cut and a pause are each dealt with as promptly as in an idle cluster. They passed 100 timings each, after three repairs:

- A region's frontier is dated at ticks, so a cut was noticed up to a beat later. It had to be dated as messages came.
- A peer that ticks first raises a replica's watermark to the present beat. The next beat then has no news, and 144 ms without any is a silence, which woke the cluster again. The watermark had to be held back, in streams and in reports of progress.
- The first beat of a rest had to be a whole one.

The second of those also happens at 24 ms. So an idle replica's patience is about 60 ms, where a busy one's is 30. With no rest at all, a write that crossed 50 ms into a cut was still taken in 8 of 40 timings, and at 75 ms in none of 100.

## Figures

Six regions of three nodes on 16 idle cores, three turns each, in percent of a core for each node:

| | ticks every 24 ms | resting |
| --- | --- | --- |
| with the laboratory's delays, which run in the node | 4.6, 5.0, 4.9 | 3.3, 3.7, 3.3 |
| with `--no-delay` | 3.7, 4.1, 3.6 | 2.5, 2.7, 2.5 |

As a bound, a build with the beat and every such limit eight times as long used 2.1% where the usual one used 4.4%, in single runs on three shared cores.

## Why it was left out

A third of the messages cost 70% as much, as [an earlier count](idle-cost-by-size.md) had found. That saves 1.4% of a core, only while the whole cluster is idle, and misses the aim by a factor of three. For that it adds a state to every rule about silence. It does nothing for a loaded cluster, where each shard has writes from every region in most messages.

## Wrong guesses

- That cost follows the beat. Work that comes a third as often meets colder caches. And a timer is dear in Go: the poller wakes twice for it, since it waits in whole milliseconds, and the runtime's monitor three or four times. That monitor was a fifth of a resting node's time.
- That the other timers could be merged for much. The two that fire most, for links and for trunks, are started together with one period.

Reaching 1% needs a beat of half a second or so, with the transport's timers stopped as well. That gives up noticing faults while idle.
