# Roaming hops go to one neighbour at a time

- About: what `--roam` cost the machines that it measured, and how generators now hand hops over
- State: current
- Test: `TestRoamingHopsAreMadeAndCheckedOnOtherHosts`

## The problem

With `--roam`, each hop went to a random generator of the region, and each of the nine links was written every 10 ms. On sixty machines that [made every call a third slower](../../measurements/a-bookings-calls-traced.md#why-roaming-was-slower). Real services pay for their calls to each other too, but that is not the cache's time.

## Options

| option | verdict |
| --- | --- |
| Write each link every 25 ms | A hop is due 30 ms after the last, so many would come late, and count against the cache. On paper. |
| Send all of a few milliseconds' hops to one random neighbour | As few packets, but some host would get three batches at once and another none. Its load would swing by 40% in 30 ms. On paper. |
| **Send them to each neighbour in turn, for 4 ms** | 250 packets a second in place of 900. Generators turn by the clock, each from its own place, so every host has one sender at a time. |

A guest also used to get a goroutine as it came, which slept until the hop was due. It now waits as bytes, and wakes one once.

**The cache's work is the same.** Every hop is made on another host than the last, all hosts get equal shares whatever their load, and a late handoff still counts against the booking. The next host now follows from the time at which a hop ends, and no longer from a draw.

## Figures

The stand-in has only three neighbours, so it cannot show the packets. At 120,000 operations a second, in one run each, a generator took 8.9 µs an operation before and 8.5 after.

On sixty machines at 4.4 million, in single runs, each pair on one cluster:

| | the typical booking, ms: plain; roaming | packets a second | µs of the generator |
| --- | --- | --- | --- |
| before | 618; 909 and 930 | 5,100; 5,950 | 8.3; 9.3 |
| after | 373; 414 | 5,750; 6,450 | 7.7; 8.4 |
| after, with two [trial settings](../speed/a-starved-machines-service-goes-first.md#options-on-sixty-machines) of the nodes | 403; 487 and 426; 487 | 5,800; 5,900 and 4,800; 5,200 | 7.7; 8.3 and 8.1; 8.7 |
| after, on other machines and a later build | 537; 659 | 5,200; 5,400 | 7.9; 8.5 |

So roaming now costs 11 to 23% of the median, where it cost 49%. Not all of that is this change. The later nodes were cheaper and left 0.9 cores idle in place of 0.7, and a machine with more room loses less to any extra work. Its rounds also shorten, so the counts of packets say little. The roaming p99 is still that of the most starved machine: 2.5 and 4.5 s with one that lost over two cores, and 0.8 to 1.2 s in the other five regions.
