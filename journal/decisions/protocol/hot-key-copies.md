# Copies of hot keys, forwarding, or going straight to a seat

- About: why hot keys are forwarded, and not copied
- State: current
- Commit: ec058449

## The problem

A service's nearest server holds one shard in three of a 9-node region, and one in ten of a 30-node one. It forwards the other reads, and each costs two more messages and two more wake-ups. Fares are read by Zipf 0.99 and change rarely, so it seemed that the entry server could answer most reads from copies.

## What was built

Commit ffbc4e8 has both kinds of copy (`internal/node/copies.go`, `internal/replica/lend.go`), chosen by `WP_COPY`. A key is copied when it is forwarded a second time, into a table of 16,384 slots.

- **Short copies.** A reply says up to which watermark the value is the newest. The copy answers any token that this covers, and raises it as the reply did. To keep other sessions' writes visible within 20 ms, it lapses when that watermark is 16 ms old, so it lives about 10 ms.
- **Renewed copies.** The seat also keeps a bitmap of the keys that it has lent, and a list of those that then changed. Every reply carries the watermark and the part of the list that the asker lacks, and so renews all of that shard's copies that it does not name. The seat starts over every 2 s, or when it copies state. Safety needs no lease and no clock.

A snapshot may mix copies with seats' answers if every part holds as far as all their pasts reach, and is otherwise taken again without copies. Each kind passed 10,000 simulated schedules. The simulator does exercise them: without the check of the token it failed within 4 schedules, and without the list within 33.

## Method

The other comparisons of that commit use the same one. `bench/variants.sh` (in commit c2a6b9b, with every switch) starts a fresh cluster for each run, in random order, on an otherwise idle 32-core AMD EPYC virtual machine. Two or three runs go on at once, each on cores of its own. One region has 100,000 fares, and six have 20,000. A run measures 4 to 7 s and checks every answer; none was wrong. The probes for visibility were raised to 100 a second, and made to overwrite a key that the watcher had just read, as a new key never meets a stale copy. A figure with a range is the median of three runs; three figures in a row are the rounds in order. Other tenants of the host disturbed some first rounds, so compare tails within a round.

## Results

Nine nodes on 5 cores at 60,000 operations a second, which is about the load that each of 600 servers would have:

| | reads from copies | operations per server CPU-second, thousands | booking p99, ms | the same, a node paused 2 s | visible, p99, ms |
| --- | --- | --- | --- | --- | --- |
| forward every read | | 18.2 (17.7–19.2) | 16.2 (14.7–23.2) | 16.9 (16.3–17.8) | 10.6 |
| short copies | 11% | 18.8 (18.2–18.9) | 17.5 (15.4–18.2) | 16.5 (16.0–21.4) | 17.3 |
| renewed copies | 25% | 18.7 (18.3–19.2) | 15.0 (14.1–21.2) | 17.9 (14.8–19.3) | 17.4 |
| direct, one client | | 33.5 (32.9–37.2) | 9.9 (9.2–10.8) | 11.5 (10.6–11.9) | 10.2 |
| direct, 9 clients | | 25.4 (24.6–26.3) | 9.2 (8.8–11.0) | not run | 10.7 |

Thirty nodes on 10 cores at 90,000:

| | reads from copies | operations per server CPU-second, thousands | booking p99, ms |
| --- | --- | --- | --- |
| forward every read | | 11.0 (10.9–11.2) | 40.4 (32.5–64.0) |
| short copies | 10% | 11.0 (10.8–11.1) | 36.6 (35.3–44.8) |
| renewed copies | 18% | 11.7 (11.4–11.9) | 31.7 (27.6–33.8) |
| direct, one client | | 19.4 (18.5–20.3) | 12.0 (11.6–20.4) |
| direct, 30 clients | | 15.0 (14.4–16.9) | 30.7 (12.2–39.4) |

The first three rows of each table have a client for each node. One direct client makes larger batches, so the last row is the fair one. It was measured later, with no other run beside it.

With one key taking half of all reads (`--hot reads`):

| | 9 nodes: from copies | per CPU-second | booking p99 | 30 nodes: from copies | per CPU-second | booking p99 |
| --- | --- | --- | --- | --- | --- | --- |
| forward every read | | 16.8 (16.8–17.1) | 17.4 (15.4–18.7) | | 10.9 (10.9–11.0) | 30.6 (29.4–35.8) |
| short copies | 36% | 19.3 (18.1–19.5) | 15.2 (14.9–36.1) | 45% | 12.3 (11.8–12.4) | 26.9 (24.4–34.0) |
| renewed copies | 42% | 19.9 (19.7–19.9) | 14.7 (14.3–14.7) | 48% | 12.3 (7.4–12.4) | 23.9 (23.3–7,733) |
| direct, one client | | 35.1 (33.2–35.3) | 8.8 (8.8–11.1) | | 21.9 (20.8–22.2) | 12.4 (11.8–15.2) |

One run of renewed copies collapsed: 772,000 refusals, 429 aborted bookings, and two forwards for each operation. The cause was not found. Those runs use about 80% of the servers' cores, and on fewer cores plain forwarding also falls into refusals and seconds of latency, so copies may not be to blame.

## The choice

No copies. They are nearly 300 lines of new protocol for 3 to 6% of the CPU, or 13 to 18% with a hot key. Going straight to a seat does about 1.4 times the operations per CPU-second with as many clients, and 1.8 times with one, and costs no visibility.

So a service that can reach every server of its region should use `Direct`, and these figures favour it as the Go client's default. They leave out its price, which is connections to two seats of every group ([client-connections.md](../clients/client-connections.md)): no run here had thousands of clients.

## Wrong guesses

- **That reads saved would be CPU saved.** Renewed copies took a third of the forwards away and saved 3%. Messages fell only from 93 to 81 for each 100 operations. A hop reads several keys, so one miss still wakes the other node, and the hop still waits for it.
- **That skew would make short copies hit.** Each node sees only its share of the traffic, and few keys recur there within 10 ms. More nodes make that worse.
- **That copies would be free for everyone else.** They took visibility from 10 ms to 17, most of the room under the target of 20.

## What would change the answer

These runs share cores among nodes, so no one seat ever saturates. A key so hot that its three seats cannot serve it is the one case that only copies cure, and it was not measured. Short copies would be enough for that.
