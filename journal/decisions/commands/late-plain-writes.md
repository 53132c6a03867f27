# Writes that waited in a paused node

- About: writes that waited in a paused node
- State: open: [what no node can see](../../bugs/writes/a-plain-write-behind-slow-reads.md)
- Commit: 4252d747

## The problem

A write without a client's ID gets its version when a node runs it, above whatever the key then holds. A client sent `SET 399` to a paused node, gave up, and wrote 455 elsewhere. The node woke, and the key was 399 again. The write may wait in the listener's backlog, in a socket, half parsed, in admission, or between its two rounds.

Forwarded copies and hedges needed nothing: their version is fixed before the first is sent.

## Options

These were weighed by reasoning. Only the last was built.

| option | verdict |
| --- | --- |
| Skip the commands of a client that has hung up | `nc` and others half-close and expect their commands to run. Some libraries time out and keep the connection. |
| Date the write back to the start of the pause | A write that came at the end of a long pause would be acknowledged already expired. The next write of its pipeline is lifted to the present by the first one's stamp. |
| Refuse all such writes for a while after a pause | Too long refuses good writes. Too short misses some, since reading thousands of sockets has no bound. |
| Ask the kernel when the bytes came (`TCP_INFO`) | It gives the age of the newest bytes, not the oldest, and only on Linux. |
| **Count pauses, and note the count whenever a queue is seen empty** | Chosen. Input inherits the count from the backlog to the socket to the operation, and the node compares it just before it fixes the version. |

After a pause the server peeks at each idle socket and at the backlog, so a connection that held nothing loses nothing. The write gets `TRYAGAIN` and the connection stays open: closing it would also fail the reads and the writes with IDs that share it.

A pause is a tick that is 75 ms overdue, so any of 100 ms is noticed. A lower bound would refuse writes on every busy machine, to protect clients whose timeout is shorter than a write may take anyway. The price is that a bulk load through a node that stalls so long gets `TRYAGAIN` until its backlog has drained.

## Behind commands that time out

Counting pauses was not the whole kind. On a node that was cut off for 400 ms, six `SET`s ahead in a pipeline timed out one after another, and the seventh ran after healing. It undid a later write in 14 of 14 tries. So a connection also adds up the time that its input has waited behind timeouts, and over 100 ms counts as a pause. Writes to a shard that did not answer are refused together, so one dead shard costs a run of writes one timeout and spares the others.

Waiting behind commands that succeed does not count. A bulk load does that for minutes, as it does in Redis.

## Order on one connection

`SET b`, `WP.SET c new ID *`, `GET` could give b, since a plain write's version may lead the clock. Two pipelined `ID *` writes also shared a microsecond, and their random halves decided. Now an `ID *` write starts above the connection's session, and the node's IDs count up.

A client's own ID cannot be lifted so. Its version must be the same on every connection, or a copy sent again after a plain write would undo that write.
