# What the laboratory models and checks

- About: what each tool models, checks and leaves out
- State: current
- Commit: af17ddad

[CONTRIBUTING.md](../../../CONTRIBUTING.md#the-laboratory) says how to run each tool. This entry says what their results mean, and what they leave out.

## Dev clusters

Round trips in milliseconds, rounded from typical public-cloud figures:

| | us-west | eu-west | ap-northeast | eu-central | ap-southeast |
| --- | --- | --- | --- | --- | --- |
| us-east | 65 | 70 | 150 | 90 | 215 |
| us-west | | 120 | 100 | 140 | 165 |
| eu-west | | | 200 | 25 | 170 |
| ap-northeast | | | | 225 | 70 |
| eu-central | | | | | 155 |

Bytes never arrive early, and on an idle machine at most about 1 ms late (`go test -bench Lateness ./internal/lab/dev/wan`). Connecting costs a round trip, and a connection carries at most 4 MiB in each. Across a cut, reads wait, writes block once the socket's buffers are full, and new connections hang. After `heal`, a connection that both ends kept goes on where it stopped.

There is no packet loss, slow start or retransmission back-off, beyond the windows that [links between regions](../repair/trunks.md) keep for themselves. None of this is reachable on a node started by `waypoint serve`.

## The benchmark

### The workload

One key read or written is one operation, and there are ten reads for each write.

| session | share of operations | what it does |
| --- | --- | --- |
| booking | 25% | Makes 8 to 15 hops, each through another server 30 ms after the last. A hop reads 2 to 4 fares and the cart, and sometimes a trend. The booking writes its cart several times, places a hold and reads it straight back, and later deletes it. One in five fans out into three branches, which place holds and join. One in twenty changes region, and that hop takes at least the one-way delay. |
| shopper | 68% | Makes 1 to 3 hops that read 3 to 5 fares each. 15% write a trend. |
| fare feed | 7% | Runs for the whole test, and writes its own share of the fares up to `--feed-rate` times a second. Three feeds in four also read a fare from a feed in another region before every fourth write. |

- One read call in five is a `WP.MGET` snapshot. The rest are pipelined `WP.GET`s.
- Fares and trends are picked by Zipf 0.99. Bookings return to four fares of their own for 45% of their fare reads. In all trips, 10% go to a fare written just before something that the session has seen.
- Within a feed, a fare's share of the writes is about the inverse of its rank. A feed waits for each write, so even the hottest fare changes only a few times a second. Trends are the keys that many sessions, in all regions, write at once.
- Values are incompressible. At the default mean of 300 B, 60% are about 100 B, 30% about 400 B, 9% about 1 KB and 1% about 3 KB. None is under 18 B.
- Carts and holds expire after 5 minutes. Fares and trends stay, under names that begin with `bench:` and the seed.

Each fare must have one writer, so two runs at once on one cluster need different seeds, and a run must not start while a preload with its seed is going on any host. Otherwise the checker finds stale reads of "a value written by another run".

A preload finds its own pace, whatever `--rate` is. Each generator keeps 32 to 1,024 writes in flight, as many as take about 30 ms each (on Valkey, always 1,024), and stops while any region is over 600 ms behind. With `--duration 0s` the generators share the fares evenly; before a measured run, each loads those of its own feeds.

### The report

| figure | meaning |
| --- | --- |
| booking cache time | all the time that one booking spent in cache calls, with retries and with every branch of a fan-out added; an aborted booking counts too |
| refusals | `TRYAGAIN` and `BUSY` replies, including those that a retry cured, and sessions that were turned away |
| turned away | sessions that [overload](../../../docs/operate/runbook.md#overload) refused at their first call; they are not aborted, and have no time |
| aborted bookings | those with a call that still failed at `--timeout` |
| shed | sessions not started because of `--max-sessions`, and writes skipped by a feed that fell a second behind |
| write visible | from a write's acknowledgement until a new session on another server reads it; across regions, less the one-way delay; from 20 probes a second, polled at intervals of a fifth of their age (0.5 ms at least) for up to 3 s |
| largest token | bytes before text encoding |
| generator lag | how late hops began |
| round trip | of a `PING` on an idle connection, ten a second, to servers of the region that are not `--near`; booking p99 is also given as a multiple of its median |
| client | the Go client's commands for each socket write, and its hedges, retries and failovers |

Each server is asked for `INFO` once a second. A node that does not answer is counted as silent, and what it has counted by its next answer is spread over the gap.

| figure | meaning |
| --- | --- |
| server CPU | of every server process |
| messages, kB a node sends | to other nodes, before TLS: the mean over nodes, and the busiest node's; `.nodes.sent_bytes` in the JSON has every node's seconds, with -1 for unknown |
| bytes a stored key | memory at the end, for each replica's copy of a key with its value: in the store without the logs, and resident |
| visibility lag | how far the regional cut trails for the farthest region, one-way delay included |
| replication lag | the same for the watermark of a node's slowest replica |

Lags are the worst node's in each second. The medians of the run's first and last thirds show whether they grow.

The load is open loop: sessions arrive as a Poisson process, however the cache is doing. A hop that begins late is charged for the delay, less the 1.25 ms by which an idle Go timer may overshoot. If generator lag is a large part of the latency, give the generator more cores. Percentiles are within 1%.

Failures in the warm-up and after the last second are counted, but their timings are not.

### Faults

`--fault 'at=TIME ACTION ARGUMENTS [for DURATION]'` takes the actions of `waypoint fault`. `for` undoes a `pause`, `kill`, `cut` or `skew`. Faults that another `waypoint fault` causes during the run are found in the cluster's `faults.log`. For any others, give `--fault-at TIME`.

The report gives the five seconds around each fault apart, from the second before the one in which it came. It names the node whose traffic rose most, against its median in the five seconds before. It also gives the time before the first fault. Timings and refusals belong to the second in which the booking or call began, and operations to the one in which they ended.

`bench/timeline.sh REPORT.json OUT.svg '20=node paused' 40=wiped` draws a `--json` report over time, with those seconds labelled. It needs `jq` and `gnuplot`.

### A crowd on a starting node

`--crowd 'at=20s 10000 NAME...'` moves so many sessions onto the named nodes, zones or hosts. The generators of their region share them. Cause the wipe or restart for the same time.

1. From a second before, each session reads two fares and writes a cart once a second, through its generator's usual servers. That is load on top of `--rate`, and is not counted in it.
2. As soon as a node answers `PING` from a new process, a new client connects to it with nearest routing, and its share of the sessions moves at once. A node that has not gone down within 3 s gets them anyway, and the report says so.
3. Each session reads its cart and fares back, with the answers checked: at once, and twice more within 2 s.

The report gives those reads apart, timed from the move. Their client hedges and fails over as any does, and those counts are given too. For the effect on the node's peers, take their region alone: `waypoint bench merge --region us-east --fault-at 20s RECORD...`.

### How answers are checked

The checker treats tokens as opaque text, and keeps its own account of each session's causal past.

- A feed writes its fares in a fixed order, and repeats a step until it is acknowledged. So seeing step *s* of a feed puts all its steps up to *s* in the session's past, and arithmetic gives the oldest version of any of its fares that the session may still be shown.
- A value names its step and the steps that its writer had seen. That makes the account transitive, on any machine.
- A value's checksum covers its key.

| wrong answer | meaning |
| --- | --- |
| stale read | older than a write in the session's past |
| stale read (false miss) | no value, although the session's past holds one |
| deleted value returned | a hold that the booking had deleted |
| torn snapshot | one value of a `WP.MGET` depends on a newer version of another |
| corrupt value | bytes that nobody wrote to that key |

Any of a trend's concurrent writes may win, so a trend is checked only for corruption and for vanishing. `--verify` then requires every region to hold the same bytes for it, and the last acknowledged write of every other key, within `--timeout`. It skips carts and holds that are over 4 minutes old.

### Several generators

Give every generator the same flags, but for `--index`, `--near` and `--record`. Each one loads the region that its entry in `--generators` names, and listens at that address (on every interface, if the host is a name). A booking that changes region goes over TCP to a generator there, with its token and its true past. That port has no authentication, so keep it on the test network.

```sh
G=us-east=10.0.0.1:7900,us-east=10.0.0.2:7900,eu-west=10.0.1.1:7900
COMMON="--cluster cluster.json --generators $G --seed 7 --keys 20000000 --rate 200000"

# On machine I, load the fares. Once every machine has, run from a start time that all share:
waypoint bench $COMMON --index $I --near $HOST --duration 0s
waypoint bench $COMMON --index $I --near $HOST --preload 0 --start $UNIX_SECONDS --record $I.json

waypoint bench merge --timeline --fault-at 30s 0.json 1.json 2.json
```

`--near` names the nodes, zones or hosts that a generator enters through, and whose counters it samples. A record takes 2 to 4 kB a second, and is compressed if its name ends in `.gz`. The rate is split evenly among regions, and then among a region's generators. Visibility across regions is only as exact as the machines' clocks.

A run goes on, and says so in its report, if a generator is late or none of its near nodes answers. A late one counts the sessions that it missed as shed. One without near nodes enters through others of its region. Bookings on their way to a generator that is gone go to the next one there.

### Finding the peak

`waypoint bench peak --rate 100000 --warmup 1s --duration 3s` raises the rate by half until the cluster fails to keep up, narrows the gap to 6%, and reports the best run. It ends only at a rate that has failed twice. A rate holds if 95% of it is done, no booking is shed, turned away or aborted, and the median second's booking p99 is within `--limit` (100 ms).

### Comparing with Valkey

`--store valkey` runs the same sessions on Valkey Cluster through valkey-go. Reads are pipelined to primaries. Writes go on other connections, in batches that share one `WAIT 1`. Valkey has no snapshot across slots, so those reads are plain `GET`s and are not checked as snapshots. To reach a primary in another region, the generator sleeps for the round trip; its replicas are beside it.

## Many hosts

Each host is one failure domain, so a region needs three. A line of the hosts file is `HOST REGION [NODES]`, where 0 nodes means a host that only makes load. Each node takes three ports from `--port` (7001) up, and the generator the one before. The nodes share the machine as those of [`waypoint dev`](laboratory.md#dev-clusters) do. Their output goes to `--logs` (`D/logs`). Nothing restarts a node that ends, and nothing adds delay: the hosts' own network decides that.

With `--start UNIX`, a command waits until then, or acts at once if that has passed. So every host can be given a whole run in one go:

```sh
D="--dir /data/waypoint"
waypoint fleet pause $D --start $((T + 10)) --for 2s us-east-7 &
waypoint fleet pause $D --start $((T + 20)) --for 2s 10.0.1.2 &
waypoint fleet pause $D --start $((T + 30)) --for 2s --random --every 1s --during 10s --seed 7 &
waypoint fleet wipe $D --start $((T + 50)) 10.0.0.3 &
waypoint fleet load $D -- $LOAD --preload 0 --rate 1000000 --duration 70s --start $T \
  --crowd 'at=50s 10000 10.0.0.3' --record $I.json.gz
wait

waypoint bench merge --fault-at 10s,20s,30s,50s *.json.gz
```

`--random` draws from the whole cluster, or from the names given, and no node twice until all have had a turn. Every host works out the same turns from `--seed` and takes its own. Pauses that overlap may hit two replicas of one group, which then refuses until one resumes.

## The simulator

### Scenarios

A cluster has 1 to 3 regions of 3 to 7 nodes, up to 4 shards and up to 12 keys. Logs, copies and tombstones get tiny limits in many runs, so that repair and purging happen. In a tenth of `chaos` and `disaster` runs, nodes have 512 KiB and are flooded with large values, so that they spill, refuse writes or evict. In a quarter of all runs, machines are short of processors now and then, so that nodes flush in rounds and stretch their heartbeats. In another quarter, nodes sync always, and any number of them may lose power and their unsynced batches.

| scenario | share | faults | also required |
| --- | --- | --- | --- |
| `chaos` | 86% | slow, broken, full, one-way and flapping links; cuts between regions; pauses; crashes of any number of nodes; power loss and old or empty disks, one replica of a group at a time; checkpoints; slow disks; moves, also abandoned ones; late maps; a region added; a region retired, dead, unheard or alive; clock steps | nothing acknowledged is lost, and nobody gets `LOST`, but for sessions past a dead region's final time |
| `disaster` | 10% | two or three replicas of a group lose their data, once or repeatedly, and time may begin again in the past; they or their whole region lose power | older sessions get the right value, `TRYAGAIN` or `LOST`; later ones never get a value that a lost write in their past had replaced |
| of those, a restore | 0.6% | a region or all of them go back to a backup, often while cut off | older sessions get what they had seen, `TRYAGAIN` or `LOST`; replicas agree |
| `outage` | 3% | one node or zone is paused, killed, wiped, cut off or moved | no client of another node is refused, and new sessions see a write everywhere within 1.3 s |
| `partition` | 1% | a region is cut off, or two from each other | no session within one region is refused, nor after 1 s one that moves between connected regions |

One run in five, of those that lose no data, also has a forger. It reads and writes the same keys with made-up tokens, and the other clients are owed no less.

### What every run checks

- A read reflects its session's causal past, and the past of whatever it returns. Several keys come from one snapshot.
- A value that was seen to be deleted or expired does not return, and none expires early.
- A plain read sees, and a plain write beats, the region's acknowledged writes. For reads this leaves out writes whose past includes another region.
- A step of a `SCAN`, from any cursor, omits no key that a plain read would have to find.
- A fill loses to every write that its miss did not see. One with no rival lands. No session is shown, or may fill, a revision below one that it knows of.
- A write that got only `OOM` is never read, and a delete never gets it. With eviction any value may be missed, but no older one returns.
- A read is answered within 100 ms, and a token is at most 171 characters.
- After healing, every node is ready within 10 s, and all agree within 1 s. If nodes had to restart or take replicas, that second counts from when they are ready.

In tiny steps, a copy of a few keys can take as many round trips as one of many megabytes. A run that misses the second for that is repeated twice. With a server's steps from the healing on it must meet the second, and with its own it must agree within 3 s, and give no wrong answer meanwhile. A sweep fails if over one run in 10,000 needs this.

### Directed schedules

Some faults meet too seldom by chance. The package's other tests each play one such story, under the same checks, and the seed varies only its timing.

```sh
go test ./internal/lab/sim -run Retired -story-seeds 100
go test ./internal/lab/sim -v -run 'FarCopies/^2$' -story-trace     # with every message
```

### What it leaves out

The server, the links, the journal's files and the Raft quorums are replaced by models. Drains and the ends of moves are the real planner's. So is the operator, who accepts the loss when a group waits for that. Memory is counted as in a real node, and filled with real values; the Go heap's garbage is left to the fault suite.

### Fuzzing

```sh
go test ./internal/token -fuzz FuzzParse
go test ./internal/lab/sim -run '^$' -fuzz FuzzForgedTokens # no token may harm another session
go test ./internal/lab/sim -run '^$' -fuzz FuzzReceive      # peer messages, into a running cluster
go test ./internal/lab/sim -run '^$' -fuzz FuzzReplay       # journal batches
go test ./internal/lab/sim -run '^$' -fuzz FuzzDamage       # single bytes of both, in mid-schedule
```

## The fault suite

`PacketsDropped` runs `waypoint serve` with keys in network namespaces, and drops packets with nftables. The tests of long links add a delay, a bandwidth cap and loss, through TUN devices. Those and the tests of disks need Linux and root, and are skipped without them unless `CI` is `true`. `BlockedDisk` and `PowerLoss` also need loop devices; the latter shuts each node's file system down without a flush.

Most tests load their cluster with [`waypoint bench`](laboratory.md#the-benchmark) and with sessions of their own, which hop between nodes and regions and treat tokens as opaque text. From the record of those calls, the checker works out each session's true past, and requires one order of each key's writes that explains every read. At the end, a session that has merged every writer's token reads every key on every node.

A wrong answer or a lost write always fails a test. For time limits, idle threads measure when the machine itself stalls for over 20 ms. A call that overlaps such a stall is excused, and limits of a second are extended by its length. If over 1% of the calls met a stall, none is excused, and one that missed its limit fails the test as `INCONCLUSIVE`.

## Recording any cluster

`test/witness` records a running cluster from any number of hosts, and checks the records afterwards. It speaks raw RESP and shares no protocol code. Its sessions hop between nodes, pass tokens to each other, contest keys, write atomically, send pipelines of plain commands, fill misses, scan for fresh keys, and at the end read every written key back in every region. On one machine, with `jq` and `curl`:

```sh
test/witness/one-machine.sh run    # 90 s of random faults on a dev cluster, beside waypoint bench
```

On [many hosts](laboratory.md#many-hosts), run a recorder or two in each region, on hosts that will not be killed. A record that was cut short is refused.

```sh
go build ./test/witness
R=us-east=10.0.0.9:6999,eu-west=10.0.1.9:6999    # UDP between all of them, without authentication

# On recorder I, counted from 0. Undo the last fault 10 s before the end.
./witness record --cluster D/cluster.json --keys keys --recorders $R --index $I \
  --start $UNIX_SECONDS --duration 120s --out $I.record

# Anywhere, with the records gathered:
./witness check --faults faults.txt --slack 10ms *.record
```

```
# FROM TO kill|wipe|restore|power|pause|cut VICTIM...    in Unix seconds, by the clock of recorder 0's host
1799168936.9 1799168941.2 power 10.0.0.2
1799168950.0 1799168960.1 cut eu-west
```

Take each time on recorder 0's host with `date +%s.%N`: `FROM` before the fault is caused, and `TO` after it is undone.

The check prints each recorder's clock offset, then a verdict and counts for each promise, and exits with 1 if one was broken, inconclusive or unchecked. A record takes about 25 KB a second.

| setting | meaning |
| --- | --- |
| a victim | a node, a host, a region or `REGION/ZONE`. It may refuse until `--recovery` (3 s) after `TO`, and so may its region if two zones are out at once. |
| `--scopes` | for a recorder: a file of `waypoint scope list`, whose [scopes it uses too](checking-scopes.md) |
| `--slack` | what a read may take beyond 100 ms, for the network |
| `--skew` | Leave it out unless the hosts are known to keep closer time than pings can show. It caps how far their clocks may differ, and is refused if a ping contradicts it. |

No fault, `--slack` or `--recovery` bears on whether a value was right. A slow or refused call is excused if its recorder stalled, under the same rule of 1%.

The hosts' clocks need not agree. Each recorder keeps monotonic time and pings the others 20 times a second, which bounds every offset at every moment, through drift and steps. A call counts as earlier than another only if those bounds prove it. The doubt is about the one-way delay between two recorders, and it extends the limits of a second and each fault's span. Records are refused if one recorder never heard another. Each begins at `--start` by its own host's clock, so clocks that are seconds apart shorten the time in which all are at work.
