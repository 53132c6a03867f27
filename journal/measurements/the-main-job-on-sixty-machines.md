# The main job on sixty machines

- About: bookings on 600 nodes, against 6069996
- State: open
- Commit: 2c82b786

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

The median is 13 to 28% shorter. At 2.5 million the p99 is a tie. Nodes and relay still take 27 µs an operation, against a target of 14 and a roofline of about 4. No change was timed alone here, so the gain cannot be shared out between [the rules for overload](../decisions/speed/a-sudden-peak.md) and the sync past a slow third replica.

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

[The door](../decisions/storage/the-door.md) was meant to save those wake-ups, and lost. Its set of machines had one that could not carry 500,000; that one was replaced before the door and the main line were compared.

## On crowded hosts

The machines for question 5 were the worst that we have had. At 500,000 a second, hosts took over 1.1 of the four cores from 16 of the 60, and up to 2.5. Each run below is the millions done a second, the booking's p50 / p99 in seconds, and the bookings aborted. No answer was wrong, and no node crashed.

One turn ran on that set, with 76a0a3c8 as the new build. The load of 6069996's keys was cut off at 200 s.

| offered | new | 6069996 |
| --- | --- | --- |
| 500,000 | 0.49, 0.49 / 6.8, 9 | 0.49, 0.67 / 7.4, 53 |
| 1.5 million | 1.37, 0.80 / 7.5, 1,085 | 1.39, 0.98 / 11.4, 1,213 |
| 2.5 million | 2.15, 1.02 / 8.9, 5,972 | 2.06, 1.44 / 10.8, 4,748 |
| the same with `--roam` | 1.81, 2.93 / 16.4, 6,500 | not run |
| 3.5 million | 2.71, 1.35 / 7.9, 8,632 | 2.34, 1.66 / 8.7, 1,588 |
| 4.4 million | 2.60, 1.40 / 9.2, 4,151 | 2.30, 1.86 / 15.5, 3,496 |
| and a machine is paused for 2 s | 2.54, 1.58 / 9.4, 10,567 | 2.06, 1.89 / 16.3, 3,991 |
| and a machine is killed | 2.63, 1.36 / 9.6, 6,081 | 2.29, 1.69 / 14.7, 6,175 |

We replaced the 13 machines that had lost the most, once, and ran three turns with ada0e5a9. The worst machine of each run still lost 1.4 to 2.5 cores, and the median one 0.2 to 0.6.

| offered | new | 6069996 |
| --- | --- | --- |
| 500,000 | 0.50, 0.33 / 1.8, 0; 0.50, 0.33 / 1.5, 0; 0.50, 0.39 / 2.6, 0 | 0.50, 0.45 / 2.0, 0; 0.50, 0.44 / 2.9, 0; 0.50, 0.54 / 4.6, 0 |
| 1.5 million | 1.49, 0.61 / 2.2, 0; 1.45, 0.56 / 3.5, 75; 1.46, 0.60 / 3.2, 0 | 1.49, 0.66 / 4.1, 0; 1.48, 0.70 / 7.0, 150; 1.43, 0.88 / 11.5, 257 |
| 2.5 million | 2.39, 0.75 / 2.6, 0; 2.32, 0.77 / 4.0, 38; 2.27, 0.87 / 3.5, 1 | 2.23, 1.06 / 10.6, 3,334; 2.32, 1.02 / 5.6, 607; 2.11, 1.29 / 12.8, 2,292 |
| the same with `--roam` | 2.18, 1.94 / 12.6, 4,863; 2.06, 1.33 / 16.6, 5,551; 2.02, 2.06 / 15.5, 6,916 | 1.88, 1.91 / 15.7, 4,067; 1.66, 3.44 / 17.8, 12,066; not run |
| 3.5 million | 2.86, 1.04 / 5.1, 4; 2.90, 1.11 / 5.4, 31; 2.45, 1.35 / 8.9, 571 | 2.64, 1.36 / 9.2, 362; 2.37, 1.38 / 14.5, 10,169; 2.26, 1.56 / 14.2, 14,266 |
| 4.4 million | 3.33, 1.29 / 4.7, 125; 2.68, 1.43 / 7.2, 1,958; 2.43, 1.48 / 10.2, 9,828 | 2.93, 1.35 / 9.4, 996; 2.59, 1.47 / 11.7, 5,247; lost |
| and a machine is paused for 2 s | 3.16, 1.29 / 5.9, 353; 2.82, 1.50 / 8.3, 7,221; 2.63, 1.48 / 8.4, 3,383 | 2.63, 1.39 / 4.4, 8; 2.57, 1.45 / 11.4, 5,360; lost |
| and a machine is killed | 3.08, 1.34 / 11.7, 2,815; 2.82, 1.39 / 11.9, 4,371; 2.82, 1.39 / 12.6, 7,933 | 3.07, 1.45 / 11.7, 675; 2.50, 1.66 / 16.1, 7,381; lost |

From 2.5 million on, up to three generators of the new build gave no record, and up to twelve of 6069996. They are probably those of the slowest machines, so the true figures are worse.

The new build's p99 was shorter in every healthy pair, by 1.1 to 4 times. The p99 around a fault was 0.7 to 1.3 times that just before it, but that says little: bookings were aborted without any fault. The worst figure is `--roam`, where a booking meets most machines of its region, and so nearly always a starved one.

These machines could not carry 4.4 million for 8 s. So we did not repeat the run of 60 s or the doubled load, and did not wipe a machine or kill a relay. Question 5 is still open for sound machines.

## What went wrong

- **We gave the machines back before checking the last fetch.** It had left out 35 of them, so three runs of 6069996 are lost.
- **Nodes crashed beside that machine.** A trunk gave up its last lane during a recovery, and then used the session that had ended with it. That is fixed.
- **Six runs of 6069996 are void.** Its generator has no `--roam`, so we used the new one on values that the old one had loaded. Their headers differ, and each called the other's values corrupt. So there is no figure of 6069996 with `--roam`, or with a paused machine.
- **Each machine killed its nodes as soon as its own generator had ended.** In a turn's last run, that aborted 7 to 100 bookings of other machines. All had begun in the last two seconds, and the sampled errors were in regions with no fault. The runs with a paused or killed machine were last, so they aborted those and no others. Earlier counts of aborts in a last run, as in [the door](../decisions/storage/the-door.md) and [a sudden peak](../decisions/speed/a-sudden-peak.md), may include as many.
