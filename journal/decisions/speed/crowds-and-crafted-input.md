# Crowds and crafted input

- About: clients that could harm a node
- State: current
- Commit: ea248e5c
- Test: `TestASegmentOutgrowsTheLargestClass`

Reading the code against what it relies on found three ways for clients to harm a node.

## Ten thousand new connections got `TRYAGAIN`

No partition was involved. The node did not read its peers' acknowledgements within a write's 100 ms, because the system reports ready sockets in order and the Go scheduler runs goroutines in order, and the link's reader stood behind every client in both.

Method: three `dev` nodes with keys on three shared cores, and `waypoint bench wide --keys 10000 --only 'SET.*10000 conn'`. The machine was busy with other work.

| option | refusals in each run |
| --- | --- |
| nothing | 6,150 to 9,503 (12 runs) |
| at most 256 clients wait for the node's lock | 3,876 to 10,339 (12) |
| wake the links' readers while calls wait to be admitted | 1,973 to 8,201 (4) |
| yield after each accept | 4,905 to 7,168 (4) |
| wake the readers when calls are in hand and no link was read for 8 ms | 4,182 to 9,295 (4) |
| the last two together | 7, 2,473, 0, 60 |
| the same, but yield after 16 accepts | 2,048, 4,072, 2,353, 1,024 |
| that, and no yield before a flush for 250 ms after one took 20 ms | 0, 1,024, 1,024, 1,956 |
| with 256 calls in hand, wake the readers at each tick and let them not yield | 5,333, 6,510, 2,892, 851 |
| **that, and yield after 16 accepts** | 0, 651, 248, 1,688 |
| the same, but wake them with any call in hand | 268, 0, 2,304, 952 |

The first guess was the lock's own queue. Letting one client at a time wait for it halved throughput, and 256 changed nothing. Yielding after every accept does best, but a saturated node then takes one connection for each turn of its run queue, just when clients are failing over to it.

The cause of the refusals that were left was found later, by printing the node's state at each one. Each time, a peer that owed an answer had gone unheard for 75 to 330 ms, often while ticks came on time. Waking a reader does nothing if it is already in the run queue, behind TLS handshakes. And the node's lock was at times not to be had for 100 to 260 ms, probably because its holder had been preempted to the back of that queue.

So now the goroutine that ticks reads the local links itself while the node is crowded, which the runtime's count of runnable goroutines tells even when few calls are in hand. And a deadline does not run while the node stands still. Both were changed at once, so their shares are not known.

| three nodes and the client on four cores | refusals before | after |
| --- | --- | --- |
| `WP.SET` | 167, 0, 0, 1,024 | 0 in 4 runs |
| with keys | 1,713, 4,270, 1,790, 2,072 | 0 in 4 runs |
| nine nodes of one thread, `WP.GET` and `WP.SET` | up to 5,139, on other cores | 0 in 4 runs of each |

## One read could copy 16 GiB

`MGET` may name a 4 MiB key 4,096 times. One read's values are now limited to 64 MiB, at each seat and in sum at the entry server. Pipelined `GET`s and `EXISTS` need no snapshot, so they are read again in smaller parts.

## Keys with alike hashes panicked every replica

XXH64 can be run backwards, and about 500,000 keys that share 20 bits outgrow the largest block. A seed would have to be a secret of the whole cluster, since tokens and scan cursors depend on the hash. So a seat refuses a new key once 8,192 settled ones share those bits. At first unsettled writes were not counted, so half a million held back by a partition could still cause the panic. They are now, by the top 16 bits, but only while a seat has over 8,192 unsettled entries, so ordinary writes pay one comparison. Counting entries would have let a hot key shut out its neighbours, and counting chains would have missed keys with one whole hash, so an entry counts if its key is not that of its chain's top. Entries that no peer has acknowledged yet are not counted, and only their 8 MiB limit at each replica of each region bounds them. So the panic itself has gone: a block that is too large for any class gets a mapping of its own (`TestASegmentOutgrowsTheLargestClass`).

The refusal then shut out other users: an independent test of the known issues, by a model, stored 8,300 keys under `guest:`, and `fare:LH400` got `ERR` for good. A crafted key can have the whole hash of its victim, so nothing but their text tells them apart.

| option | why not |
| --- | --- |
| a secret seed | Tokens hold tags of the hash, and cursors pass between replicas. It would be needed before a replay, and old clusters would have to agree on one. |
| no limit, and a map for the overflow | A cursor cannot point between keys of one tag, so one step of a scan or a copy would have no bound. |
| a quota that grows as a key shares less with the crowd | Writes that are under way overshoot any step between the quotas. |
| a quota for the text up to the first colon | Tenants under `tenant:` would share one. |
| **a quota for each stem, at the longest length that has at most 64 kinds** | Chosen. |

A writer cannot vary its grant's prefix, so the length never falls below that of its shortest grant, up to 64 bytes. Keys that differ from its own by then are taken (`TestACrowdShutsOutOnlyItsOwnKind`). A crowd can now grow by 32,768 more, and only writes into it pay for the counting. **That left two holes,** so [displacing](displacing-crafted-keys.md) has replaced the quotas: a writer can shut out keys under its own prefixes, which matters where an application's users choose keys. And over 16,384 unsettled writes with alike hashes shut out any such key until they settle.

The index of unsettled entries took its slot from the hash's low bits, which crafted keys could also share. It never leaves the process, so it has a secret multiplier.

## Idle HTTP connections hid a healthy node

The limit of 256 made the next connection wait, and that could be the health check. A higher limit only moves the number, and a second port is one more thing to configure. Now a new connection closes the one that has been quiet longest. Only requests that passed the password are safe from that, and they may take half of the places.
