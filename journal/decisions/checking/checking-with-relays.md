# Checking the promises with relays

- About: the promises while relays fail, and a late read that was no stall
- State: open
- Commit: 1e1168ed
- Test: `TestRelaysFail`

## The problem

[A machine's relay](../speed/one-link-for-a-machine.md) puts a second way under every link. Neither the simulator nor the dev cluster has one, so no check of the promises ran through it. Its own test stopped relays only politely, inside one process.

## How it is checked

| option | verdict |
| --- | --- |
| Give a dev cluster one relay | Not tried: no record would pass between relays, and the cluster's cuts would not apply to it. |
| A fleet on loopback addresses | `TestRelaysFail`, about 13 s. It needs no root, and cannot cut anything. |
| A fleet with a network namespace for each machine | `test/witness/relays.sh`: six machines in two regions, with TLS, and twelve kinds of fault in turn. Cuts drop packets. |

A relay that is killed excuses no refusal in either. One that is paused excuses its machine's nodes, since nobody can tell it from a slow one for 400 ms.

| promise | what the record must show |
| --- | --- |
| 1 | Every acknowledged write is read back in every region. |
| 2 | No value is older than its token's past, `MGET` is one snapshot, plain reads are fresh, and tokens fit in 128 bytes. |
| 3 | Every call is answered in the end, reads take at most 100 ms, and only victims and sessions that cross a cut are refused. |
| 4 | Keys agree within 1 s of healing, end the same everywhere, and show their writes in one order. |

The [limits of a backlog](../../../docs/reference/guarantees.md), the loss of power, TTLs and overload are left to the fault suite.

## What reading the code found

Each has a test that failed first.

| fault | effect | cure |
| --- | --- | --- |
| The wait for bells ignored errors, and stopped after a short read. A relay that dies with a bell unread gives `ECONNRESET`, once. | Its nodes stayed attached to it for good, and never used its successor. | An ordinary read loop. It costs one more system call for each bell. |
| Only a dead relay's own nodes knew at once. | Their peers went on sending to it for 400 ms. | A node that loses its relay offers an empty address. |
| A node that was woken as rounds began saw them on the board and asked for no more waking, but its host had not been told. | Batches waited for the next tick. | Only the host's own poll ends the waking. |
| A relayed batch that the node rejected was acknowledged. | Its other frames were lost, and the link stayed up. | The path takes nothing more, and the resent copy ends the connection. |
| A corrupt ring closed the socket from inside its own read. | Deadlock, under the node's lock. | The same read loop. |
| `--socket ''` and `--socket @name` made a socket with no file. | Any user could open it. | Both are refused. |

The reading found no way to repeat or reorder a batch, to publish one before its journal is written, to touch memory after it is unmapped, or to date a batch before it was sent.

Seven kills of relays in 60 s, two of them after a pause, on three shared cores:

| | before | after |
| --- | --- | --- |
| wrong values | 0 of 187,973 | 0 of 190,624 |
| refusals with no excuse | 384 | 0 |
| reads over 100 ms | 7 | 0 |
| relayed links of each node at the end | 0 to 2 | 6 |

## A late read that was no stall

The first run had one read of 121 ms, at the start of a cut. Ordinary writes to that node took 35 to 68 ms just then, so it was put down to the machine. That was a wrong guess. The next run had eleven, of up to 220 ms, and those that were printed were all refusals in a cut's first moments, with no stall of the recorder.

A snapshot that waits for the lost region falls behind the replicas' history after about 64 ms. They raise it, and it is taken again. A node that keeps rounds refuses a read only once a replica has held it for 88 ms, and that count began anew with each round. It now carries over. Counting each read's whole age would also have refused those that only stand in queues, which [feeds an overload](../speed/hedging-only-round-silence.md).

| twelve cuts of half a second, nine nodes on three shared cores | reads over 100 ms | the slowest |
| --- | --- | --- |
| before | 65 of 85,262 | 251 ms |
| after | 6 of 79,597 | 101.2 ms |

The last millisecond is probably the node's rounds, of up to 6 ms, on the way in and out. Taking them off the 88 ms would refuse more reads under load, and was not tried.

## Results

All runs are after these cures, on cores that other work shared. None had a wrong answer, a lost write or a call that no retry cured, and all converged in time.

| cluster | cores | faults | writes | values | reads over 100 ms | refusals with no excuse | keys differed after healing |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12 nodes with relays | 6 | 14 | 53,831 | 319,229 | 0 of 61,638 | 0 | 55 ms |
| | 2 | 17 | 87,217 | 412,264 | 57 of 83,758 | 0, inconclusive | 36 ms |
| | 1 | 14 | 30,238 | 192,997 | 32 of 29,154 | 0, inconclusive | 0 ms |
| 18 dev nodes | 6 | 6 | 52,739 | 330,348 | 0 of 67,509 | 0 | 154 ms |
| | 3 | 12 | 128,703 | 643,662 | 167 of 137,131 | 114 | 357 ms |

On one or two cores, the recorders themselves stalled during 14 to 35% of their calls. On three, most late reads came as a cut healed or nodes restarted. The same seed's first six faults gave none on six cores, at under half of the load.

## Not checked

- The regions of `relays.sh` have no delay or loss between them, so the healing of a large backlog over a long link has not been measured with relays.
- When two relays dial each other at once, one connection is dropped with what it holds. That could cost a link one wait of 400 ms. No run showed it.
