# Large replies and half-sent commands

- About: the memory that large replies take
- State: current
- Commit: 4252d747
- Test: `TestLargeRepliesAreCountedBeforeTheyAreBuilt`

## The problem

A connection's window followed the size of its *last* replies. After small ones, pipelined reads of 60 values of 1 MiB all ran at once, and a node with a limit of 256 MiB grew to gigabytes. One such read alone was copied several times under the node's lock and through one link, so it missed its 100 ms on an idle cluster and held up every other call.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Reserve the most that a read could take | That is 64 MiB for any read of 16 keys. |
| Ask for sizes, reserve, and read again with a longer deadline | Bounds memory, but 60 MiB still pass the lock and the link in one piece. It is kept as the last resort. |
| Stream values to the client as they come | A failure halfway cannot be reported in RESP. |
| **Choose versions, reserve, and fetch by version in pieces** | Chosen. The snapshot is decided by a small read, to which the 100 ms apply. |

A version stays readable for about 60 ms after it is replaced. If a piece comes too late the read starts over, and the third attempt takes everything at once, so a busy writer cannot starve it. Values over 64 KiB cost one more round trip, and on an ordered connection their reads go one at a time. `EXISTS`, `STRLEN` and `TTL` now move no values at all.

Only the reply at the head of a connection's line may claim memory. Otherwise a later one could hold the room that an earlier one waits for, and never be sent.

Handing the fetched values to the socket without a copy was rejected: the socket returns buffers to a pool, which would fill with megabyte buffers that nobody takes.

With a limit of 256 MiB and 60 MiB stored, on a shared 32-core machine, 40 pipelined reads of 60 MiB took the node from 161 to 278 MiB resident. Another client's slowest read was 25 ms.

## Pieces that never gave way

`TestLargeRepliesAreCountedBeforeTheyAreBuilt` failed in CI, with 33% of steal. We guessed that first touches of fresh memory were being counted as steal. They are hardly: touching 1 GiB showed 10 to 300 ms of it.

The collector's trace showed the node on one thread for most of the test. It takes more only once it uses 0.95 of a core, which a busy host does not let it. A local piece is fetched without blocking, so one goroutine built all 60 MiB, and Go reads no socket meanwhile but every 10 ms. Each piece now first waits for the poller.

With one thread a node and over 20% of steal, another client's slowest read took 81, 122 and 113 ms before, and 28, 33 and 46 ms after, in alternating runs.

## Half-sent commands

Those under 64 KiB were exempt from the budget, and one byte could hold a buffer of 64 KiB. A command that has begun cannot be pushed back, since it keeps its bytes until it ends. Refusing newcomers would let idle connections lock everyone out for 30 s, so the longest silent go first.

| step, with 10,000 connections that each send 5 to 150 KiB | another client's slowest read |
| --- | --- |
| close the longest silent | 153 ms; the collector ran without pause at its soft limit |
| also take and return their buffers through the pool | at least 82 ms, and the collector as before |
| also close them without lingering | no read over 32 ms, with 12 collections in place of 50 |

We blamed the buffers. The cause was that each closed connection lingered for a second with two goroutines, to be sure that its error arrived.

A first version let the first 4 KiB of any large command push out an older one. Small commands now have 4 MiB of their own.

## The limits on a node

| what | limit | beyond it |
| --- | --- | --- |
| keys of a shard whose hashes share their top 20 bits, which takes keys made for it | 8,192 settled, and up to twice as many that have not settled | `ERR` for a write or delete of a further one |
| a command before `AUTH` | 16 KiB | `NOAUTH`, and closed |
| a TTL | 1,000 years | `ERR` |
| connections | `max-clients`, or the limit on open files less an eighth of it, and less at least 512; the log warns at start if that is lower | `ERR`, and closed |
| HTTP connections | 256 | the one that has been quiet longest is closed, so a health check always gets in |
| HTTP requests being answered, other than health checks | 128 | status 503 |
| unfinished commands on a connection | 1,024, and fewer if they or their replies are large | it is not read until some finish |
| unfinished commands on a node | as many as it finished in the last 20 ms, from 1,024 to 16,384 | likewise |
| unfinished writes of over 64 KiB on a node; an atomic write counts twice, and a change of TTL as its value | 3% of `memory-limit`, or 8 MiB if that is more | the next waits for as long as a write may take, and then gets `BUSY` |
| unread replies on a connection | 64 MiB; 64 KiB while all connections together are over the buffer budget | it is not read until the client reads |
| replies that are being built or are unread, on a node | the buffer budget, or 80 MiB if that is more; half of the budget, or one reply, for each connection | a read with values over 64 KiB waits for room, and gets `BUSY` after 5 s |
| half-received commands and open transactions on a node | the buffer budget, and 4 MiB more for those under 64 KiB | `BUSY`, and closed: for the connections that have been silent longest, or a large command if none has been for 1 s |
| time to authenticate | 10 s | closed |
| time to finish sending a command, or to get on with reading replies | 30 s | closed |
| unsent bytes to a peer | 256 MiB | the link is dialled again, and the peer catches up |

A read's 100 ms bound its wait for consistency. Moving large values, and waiting for room for them, come on top. A call's deadline allows for time in which the node itself stood still, so a late answer takes the place of `TRYAGAIN`.

The buffer budget is a sixteenth of `memory-limit`, from 32 to 256 MiB, and comes on top of it. An idle connection may stay open for ever.
