# Errors that clients resend

- About: why a write without an ID gets `TIMEOUT`
- State: current, but [`EXEC` is now whole](../../bugs/writes/expiries-in-a-transaction.md)
- Commit: 6f791ac9

## The problem

A plain write that waited in a paused node was refused with `TRYAGAIN`, [so that it could undo no later write](late-plain-writes.md). But ioredis in cluster mode sends a command again on `TRYAGAIN`, even after its `commandTimeout` has told the caller that it failed. The caller had since written a newer value. After one pause of 2 s, 21 of 60 keys went back from an acknowledged value.

So a refusal that wrote nothing is no safer to resend than one whose outcome is unknown.

## Options

Only the last was built. The others were weighed by reasoning.

| option | what decided |
| --- | --- |
| Tell users to turn the resending off | The default would still lose writes. |
| Change only the refusal after a pause | A write that times out at a dead shard is resent just as late. One that may have landed would be made twice, around another client's write. |
| Hang up | Clients resend what a closed connection left unanswered. |
| **A prefix that clients leave to the caller** | `TIMEOUT`, for every write without a client's ID that would have got `TRYAGAIN`. 0 of 60 keys went back. |

The price is that a stock client no longer hides a passing refusal of a write.

## A node that is cut off

Clients [leave such a node](../clients/leaving-a-node.md) on `CLUSTERDOWN` or `READONLY`, and resend on those too. A write gets them only if nothing was written. go-redis and redis-py resend while their caller waits, which is then harmless. ioredis first got `TIMEOUT`, and a hang-up once all its input has been answered. It moved after 1.45 s, against 1.5 s before.

The node knew ioredis by `CLIENT SETINFO`. One that gives no name cannot be told from redis-py 4.3, which stays where it is after `TIMEOUT`, so it still got `CLUSTERDOWN`, and undid later writes.

The two libraries' sources showed a way out: redis-py reloads its map on `MASTERDOWN`, and ioredis leaves that to the caller. So the list was turned round. Only libraries that are known to resend while their caller waits get an error that they resend. Every other write gets `MASTERDOWN` and the hang-up, and named ioredis needs no case of its own.

## A connection that closes

ioredis also resends what a closed connection left unanswered, even after its `commandTimeout`. With a node paused and then killed, 21 of 60 keys went back. No server can help, since the copy is an ordinary `SET` on another connection. ioredis has no such timeout by default: our manual had advised it. It now advises `socketTimeout`, which closes the connection and resends while the caller still waits: 0 of 60.

## A transaction that is refused

`EXEC` first changed the TTLs of keys that it did not write, and so `OOM` could leave a hold with no expiry. A change of TTL repeats the value that it found, so it cannot join an atomic write. Refusing such transactions would break programs that work. Now the write goes first, and a change that fails afterwards has its own error in the reply, as a failed command has in Redis. A change to a key that the transaction then writes is not made at all; one read gives its reply.
