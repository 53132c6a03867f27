# A council that keeps nothing on disk

- About: a Raft quorum that keeps nothing on disk
- State: current
- Commit: f88ebe54

## The problem

Somebody must decide which node holds each seat. The data path asks little of that: it agrees incarnations among the seats, so the map may be late or absent, but one version must never have two values.

The hard requirement is a voter that returns with an empty or an old disk. Raft is safe only if a voter remembers its votes and entries. An empty disk can be noticed. A disk restored from a snapshot looks like that of a follower that lagged.

## Options

| option | verdict |
| --- | --- |
| Embedded etcd | Not built. A minimal program with it was four times the size of one with hashicorp/raft, and it has the same trouble with old disks. |
| hashicorp/raft on a log store, with a new identity for an empty disk | Not built. An old disk passes, and with a lagging follower can outvote the only voter that has the last decision. |
| The same, but rejoining as a stranger whenever a leader is found | Not built. When all voters restart together there is no leader, and the disks must be trusted after all. It also needs a separate path for the first start, and another for two wiped voters. |
| **Voters in memory, each with an identity that ends with it** | Chosen. |

A voter that cannot come back cannot forget. The price is that a restart of two voters destroys the group, which had to be handled anyway. So there is one procedure, **convening**, for the first start, a power cut, wiped voters and the recovery command: ask the members, take the newest State that any of them has cached, and start a new Raft group under a higher term. The term is the high half of the version, so the new council beats the old everywhere without further talk.

## What convening does not prove

It needs over half of the nodes with seats, and either proof that the old voters have ended (their names answer with other identities) or 9 s or more in which none of that majority has heard a leader. A leader moves seats only while it hears from a majority itself. The second case rests on timing, and in both the last decision may have reached only nodes that are now absent.

We made that harmless instead of impossible. A new council skips 1,024 node IDs and 4 grants, and a holder that reports being fenced by a claim that the map has forgotten gets a higher claim. The alternative was to sync each entry before acknowledging it, which brings back the trust in disks.

A randomised test kills, wipes and cuts off the nodes of two regions, and checks that no version ever reaches two nodes with different values.

## Founding once

The first plan was a founder that starts a council of one, admits nodes, and places the shards later. But then a lone wiped node with `--init` founds a cluster by itself. Now the first State already has its nodes and seats, so founding takes empty nodes in three zones, and the data path starts before there is any council. Every region after the first gets its index from the council of the lowest living region, so eight that start together get eight indexes.

A whole region that comes back wiped, with `--join` naming only its own nodes, is saved by being called within the second that it waits. We first counted on the control plane's own calls for that. Slowing those to save CPU would have broken it, so the founder now also looks for the data path's redials, which come every 100 ms.

## Cost

Measured with a stand-in for the data path, one process a node, 256 shards, on 21 cores of a virtual machine that other work kept busy. CPU is from the kernel's scheduler statistics.

| idle, share of a core | member | leader |
| --- | --- | --- |
| 6 × 6 nodes; election timeout 1 s, reports every 0.5 s, loops every 0.2 s | 0.43% | 2.4% |
| 6 × 6; 2 s, 1 s and 1 s | 0.18% | 1.1% |
| 6 × 100; reports every 4 s | 0.08% | 1.6 to 2.7% |

We guessed that planning and JSON were the idle cost. The profile showed system calls and Raft's heartbeats: it is the number of wake-ups that counts. The slower election does not delay a rebuild in a small region, because a dead leader's silence is counted from its last word.

Later, with ten nodes to share four cores, we measured two regions of 100 processes with one thread each, for 16 s. Wake-ups are the times that any thread was scheduled, and packets are TCP segments sent.

| | % of a core | wake-ups a second | packets a second |
| --- | --- | --- | --- |
| member, reports every 4 s | 0.032 | 8.3 | 0.50 |
| member, every 8 s | 0.020 | 4.9 | 0.25 |
| voter, before and after | 0.17, 0.16 | 26, 21 | 4.2, 4.1 |
| leader, before | 1.17 | 195 | 41 |
| leader, which now also plans only on news | 0.89 | 149 | 29 |

We expected more to cut. Ten members cost 0.2% of a core, and an idle node's data path costs several per cent. What is left on a voter is Raft's heartbeat, which is also its margin against starvation. That margin holds: with all 200 stopped again and again for 0.3 to 0.7 s and run for 50 ms between, and `--dead-after 3s`, no node logged anything in 25 s.

## Starting 600 nodes

The first version passed every test up to 60 nodes, and at 600 took 37 s and 527 CPU-seconds; with the real data path beside it, 348 nodes had a map after 26 s. Three things fed each other. A 38 KB State was encoded again for every peer that lacked it, and the registrar's carried up to five more inside. Once two senior nodes were half a second late, every member called all 99 others. And seeds relayed all 600 contacts to each other.

Now a State is encoded once into 2 KB with its version on the outside, a member waits 250 ms for each node that outranks it before it calls everyone, and seeds relay only their own region and their callers. The same start takes 8.7 s and 90 CPU-seconds. We changed all three at once, and do not know their shares.

## A recovery that did nothing

`waypoint recover` hung once, when run a second after two nodes were killed. The command asks every node, but the leader went by their last reports, which count for about 3 s. It found no group down and answered that it was done, and the command waited for ever. In a test with a fake clock that happened at 0, 1 and 2 s, and not at 4.

Sending the command again until the groups serve would give new grants to holders that are all back, and so restart their recovery each time. A survey by the leader would block it for 2 s on a paused node. So the command names the nodes that did not answer, which are also those that the operator was shown. It had also waited for groups that lacked just one replica, which takes `--dead-after`.

## A bug worth remembering

Draining all three voters at once made two of them pass the lead back and forth every 20 ms for ever: each, on becoming leader, found itself first in the list of those to release. It passed the first run, and hung five of the next five. The leader now goes last, and only from a full council.

## What it does by itself

| event | what happens by itself |
| --- | --- |
| a node is silent for less than `--dead-after` (3 minutes) | nothing moves; its groups serve from two replicas |
| it stays silent | a spare in a fitting zone takes all its replicas; with no spare, they are shared among other nodes |
| it returns after that | it takes replicas again, or is a spare if a spare replaced it |
| over two nodes and over a fifth of a region are silent | rebuilding waits ten times as long; with only two zones left it waits for a third |
| half or more of a region's nodes with replicas are silent | nothing moves |
| a voter restarts or dies | a node joins the council without a vote, catches up, and is promoted |
| two or three voters do | the nodes convene a new council from the newest map, if over half of those with replicas answer |

A replica moves only while the other two of its group serve. A node takes at most 8 replicas at a time, and is given only replicas that keep it under 75% of its memory limit.

## When a region is founded

- **`--init` may stay in the unit file.** A node founds a cluster only if nodes in three zones are empty, every `--join` address answers that it knows no cluster, and no cluster is calling. List a node of another region too, and that holds even if a whole region comes back wiped and cut off.
