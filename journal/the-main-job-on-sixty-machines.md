# The main job on sixty machines

## The questions

One machine's stand-in has three copies of a write and no slow machine, and it has promised too much before. So these questions need all sixty.

1. What did the new rules and the new structure cost against 6069996, and where does a loaded machine's time go?
2. Do the rules for overload stop a collapse when writes have 18 copies?
3. Do the door and the shorter write path lower the booking's p99, at peak and while a machine fails?
4. How much worse is the p99 when each hop is on another host (`--roam`)?
5. On the final code, what does each fault cost at 4.4 million a second, and does it abort a booking once no machine stops early?

## Method

The [setup](figures-on-sixty-machines.md#setup) is the usual one, with a generator on every machine, nearest routing, `--memory-limit 1300MiB` and 2 million keys. A run measures 8 s after 3 s of warm-up. Each turn starts a new cluster, and takes the loads in rising order. Cells are the booking's p50 / p99 in ms.

## 58caafc1 against 6069996

These are three turns on one set of machines. No answer was wrong.

| offered | 58caafc1 | 6069996 |
| --- | --- | --- |
| 500,000 | 182 / 463; 223 / 610; 223 / 528 | 252 / 684; 297 / 897; 287 / 819 |
| 2.5 million | 453 / 1,974; 508 / 1,679; 500 / 1,483 | 553 / 1,352; 623 / 2,540; 573 / 1,688 |
| 3.5 million | 594 / 1,753; 705 / 2,638; 700 / 2,163 | 774 / 2,408; 889 / 2,671; 844 / 2,294 |
| 4.4 million | 844 / 2,654; 1,008 / 3,506; 975 / 2,556 | 1,057 / 3,555; 1,163 / 5,767; 1,155 / 3,146 |
| millions done there | 4.24; 4.07; 4.11 | 3.87; 3.75; 3.95 |
| bookings aborted there | 0; 0; 0 | 0; 724; 0 |

The median is 13 to 28% shorter. At 2.5 million the p99 is a tie. Nodes and relay still take 27 µs an operation, against a target of 14 and a roofline of about 4. No change was timed alone here, so the gain cannot be shared out between [the rules for overload](a-sudden-peak.md) and the sync past a slow third replica.

These are of 58caafc1 alone, on the same machines, and had no wrong answer either.

| load | result |
| --- | --- |
| 2.5 million with `--roam` | 586 / 1,901; 672 / 1,761; 672 / 1,483. The handoffs use the same cores and network. |
| 2.5 million, and a machine is paused for 2 s: p99 before, and around it | 1,098, 1,581; 1,851, 2,064; 1,221, 1,343 |
| 2.5 million on 20 million keys, and a machine is killed: likewise | 2,851, 1,982 |
| 4.4 million for 60 s, on 20 million keys | 3.90 million done; 983 / 5,341; 448 aborted; 2.3 million sessions turned away |
| 8.8 million in one step, on those keys | 3.98 million done; 1,761 / 12,321; 228 aborted |

In each of the last two, one generator gave no record, so the true figures are probably worse.

## What sets the tail

At 2.5 million, 2c82b786 had a p99 of 5.2 s on another set. The median machine's own clients had 1.1 s, and it had a core idle. Three machines, whose hosts took 1.2 to 1.5 of their cores, gave their clients 4.5 to 9.2 s. A host can take two cores of a machine that is half idle, so each wake-up there is probably what costs. In a profile at 3.5 million, no function of a node but system calls and `memmove` passed 5%.

[The door](the-door.md) was meant to save those wake-ups, and lost. Its set of machines had one that could not carry 500,000; that one was replaced before the door and the main line were compared.

## What went wrong

- **Nodes crashed beside that machine.** A trunk gave up its last lane during a recovery, and then used the session that had ended with it. That is fixed.
- **Six runs of 6069996 are void.** Its generator has no `--roam`, so we used the new one on values that the old one had loaded. Their headers differ, and each called the other's values corrupt. So there is no figure of 6069996 with `--roam`, or with a paused machine.
- **Each machine killed its nodes as soon as its own generator had ended.** In a turn's last run, that aborted 7 to 100 bookings of other machines. All had begun in the last two seconds, and the sampled errors were in regions with no fault. The runs with a paused or killed machine were last, so they aborted those and no others. Earlier counts of aborts in a last run, as in [the door](the-door.md) and [a sudden peak](a-sudden-peak.md), may include as many.
