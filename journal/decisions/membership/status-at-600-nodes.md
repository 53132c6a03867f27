# Naming the slow node among 600

- About: naming the slow node among 600
- State: current
- Commit: 340f1ffa

A table of nodes does not fit a screen, and a list of symptoms does not either: one region cut off from five is 495 silent links. `waypoint status` reports causes instead, widest first. A region whose every outside link is silent is one line, then a node whose every link is, then what is left for each pair of regions.

- **Lag is taken inside one report**, as the node's cluster time minus its watermark. Comparing two nodes' answers would measure how far apart they were asked.
- **A slow node is judged against its region's median seat.** The regional cut takes the second of three seats, so it hides exactly the node that one wants named.
- **Only links that replicate can be silent.** One that merely forwards is quiet whenever its clients are.
- **The page has no script.** The server renders the same overview and the browser reloads it, so there is no second copy of the diagnosis, and a key can only be text.

The first version called a cluster healthy while one region had never heard from another, since an unknown lag was not a high one. A start on eight loopback hosts showed it. That is now a problem of its own, and `dev` and `fleet wait` wait until it has passed.

Hot keys come from one key in 64, chosen at random gaps so that short connections count too, in 255 Misra-Gries counters. With token sizes, that costs 20 ns a command when keys hardly repeat (`go test -bench Meter ./internal/observe`).

## What it reports

| It reports | When |
| --- | --- |
| no answer from a node | The connection is refused, or there is no reply in 1.5 s. |
| a slow node | One of its replicas is over 400 ms behind the region's median replica. |
| a region or node cut off, or a link | Nodes that replicate to each other answer `status` but not each other, or over 4 MiB wait to be sent. |
| fewer than two replicas known to serve | Unless they are only out of your reach, that shard refuses writes, and holds back other regions' writes. |
| a region behind | Its median node shows another region's writes over 1 s late. |
| memory | A node is at 75% of its limit, or is so [full](../../../docs/operate/deploying.md#memory) that writes get `OOM`. |
| a clock | A node's wall clock is over 1 s from cluster time. |
