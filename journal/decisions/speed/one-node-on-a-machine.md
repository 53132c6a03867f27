# What fills a machine's only node

- About: why a lone node that forwards fills first
- State: open
- Commit: 28d45882

## The problem

With one node on each four-core machine and nearest routing, the booking is quickest at a light load, and collapses first at a heavy one. It does so with more than a core idle, and the node under one core.

Figures are of twenty such machines in two regions 65 ms apart, with TLS and a million keys. Each is one run of 4 to 6 s, and gives the booking's p50 / p99 in ms. 500,000 a second is 1.5 million on sixty machines, and 1.47 million is Larkspur's load. But a node here takes the writes of two regions, and not six. Each table is of other machines.

| nodes a machine | 500,000 | 1.2 million | 1.47 million |
| --- | --- | --- | --- |
| 1 | 88 / 387 | 778 / 4,882, and 127,000 refusals | |
| 3 | 164 / 619 | | 319 / 1,020 |
| 10 | | 401 / 1,671 | |

## What was tried

A throw-away build forced each setting. Such a node keeps no [rounds](shorter-rounds.md), since its work comes fast. It also stays on [one thread](one-thread-until-busy.md): a full thread gets only 0.8 to 0.9 of a core here, and the rule asks for 0.95.

| | 500,000 | 1.2 million | refusals there |
| --- | --- | --- | --- |
| as it is | 89 / 175 | 397 / 1,548 | 547 |
| four threads | 104 / 212 | 465 / 1,991 | 30 |
| rounds of 1 ms | 127 / 215 | 264 / 770 | 0 |
| rounds of 2 ms | 170 / 291 | 272 / 627 | 0 |
| rounds of 4 ms | 250 / 420 | 322 / 684 | 0 |
| rounds of 2 ms, and two threads | 139 / 241 | 203 / 537 | 0 |
| the same with four | 141 / 239 | 250 / 676 | 0 |

Two rules were made for many clients, and we suspected both. A node with 256 calls in hand counts as [crowded](crowds-and-crafted-input.md), and flushes without yielding. And it takes on only the calls that it finished in the last 20 ms, or 1,024.

| | 1.2 million | 1.47 million |
| --- | --- | --- |
| as it is | 202 / 860 | |
| calls in hand make no crowd | 227 / 1,311 | |
| 8,192 calls in hand | 237 / 1,032 | |
| both | 260 / 1,524 | |
| both, and two threads | 225 / 647 | 553 / 3,195, and 84,000 refusals |
| rounds of 2 ms, and two threads | 216 / 934 | |
| all four | 196 / 950 | 256 / 1,081, and none |
| the same with rounds of 4 ms | | 311 / 1,188, and none |

## The choice

Nothing changed. Rounds on two threads carry a fifth more, and cost half again at a light load, so they would need a signal of their own: that this node is full, forwards to many, and has a deep queue. Without the last two, a closed loop of a few clients would slow down. What that would buy is what three nodes and a relay already do with no new rule.

## Wrong guesses

- That the node wanted threads. Half of its work is under the lock, and more threads alone did no better.
- That admission held it back. The queue only moved inside.
