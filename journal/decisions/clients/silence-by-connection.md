# Silence is judged by connection

- About: how Node.js and Python tell a dead connection from a waiting call
- State: current
- Commit: 7ce95d19

This is about the Node.js and Python clients. It replaces their tests for a silent server in [python-client.md](python-client.md).

## The problem

Both clients asked a quiet server for a `PING` on *another* connection. That says nothing of the connection that the call is on. When a NAT forgot one, or one node behind a load balancer was paused, the `PING` was answered and the call waited out its timeout. Each client also had its own budgets, rests and bounds, and those made faults of their own: `AsyncClient` let 32 calls be in flight, so 40 reads that waited for a cut region stopped every other.

## The rules

1. A connection that has owed an answer for 5 ms gets a `PING`. After `WP.UNORDERED` that passes the calls that wait for a token. If no byte comes for 10 ms and three round trips, the connection is silent. In Python, once the server has said `+LATER` of every call on it, `PING`s are 40 ms apart.
2. Only silence sends a second copy. The first stays in the race, so a false alarm loses nothing. Copies leave at ever longer gaps (each 1.5 times as long after the first), which bounds them with no budget.
3. A server that fails, refuses what its neighbour answers, or has twice another's round trip and 10 ms more, is its region's last choice for 0.5 to 1 s. [Trials](../speed/the-right-witness.md#nodejs-and-python) have since replaced the rule for slowness.
4. Dials back off from 2 ms and retries from 25 ms, to 1 s, with jitter. The trial of a dead server is a real call, so Python still needs no thread.
5. After two refusals or three attempts at home, a call tries the listed servers of other regions.
6. A command of 32 KiB or more, and a read whose last reply was so large, take a second connection.

## Results

`go test ./test/faults -run "Client|LargeReads|RetryStorm" -v`, with the cluster and the client on three cores of a shared AMD EPYC. Each cell is one run, before → after.

| | Node.js | Python, threads | Python, asyncio |
| --- | --- | --- | --- |
| every connection falls silent: slowest call | 1,034 → 27 ms | 5,001 → 35 ms | 5,001 → 29 ms |
| a node behind one address is paused for 300 ms: slowest read | 302 → 23 ms | 303 → 31 ms | 305 → 20 ms |
| dials in an outage of 2 s, with 50 callers | 90 → 11 | 739 → 11 | 580 → 12 |
| time until that server is used again | 11 → 486 ms | 0 → 394 ms | 11 → 927 ms |
| median small read beside 200 readers of 1 MiB | 276 → 16 ms | 263 → 138 ms | 275 → 3.9 ms |
| the same, by a second client in that process | 8 → 11 ms | 225 → 164 ms | 18 → 3.0 ms |
| slowest local read beside 40 that cross a cut | 82 → 5 ms | 9 → 18 ms | 4,840 → 10 ms |

With 200 busy threads Python's own lock sets the time, for any client in the process. A read that no listed server can cover now makes 11 attempts in its 5 s.

Healthy reads of one small key, three runs in turn:

| | before | after |
| --- | --- | --- |
| Python, one thread, median | 136–143 µs | 144–161 µs |
| Python, 16 threads, reads a second | 3,900–4,700 | 5,400–8,100 |
| Python, 64 tasks | 7,500–15,600 | 18,700–25,000 |
| Node.js, one caller | 5,400–9,300 | 6,300–7,900 |
| Node.js, 64 callers | 30,600–50,300 | 47,800–48,800 |

## Options

| option | verdict |
| --- | --- |
| A timeout for each call | A read may rightly wait 100 ms for its token, and silence must cost less than that. |
| A `PING` on the same connection, with replies in order | It waits behind the very read that it asks about. |
| Keep ioredis and redis-py | They match replies to commands in order, and `+NOW` comes when no command is in line. `+WAITED` alone had needed their private parts, and redis-py cannot wait on two sockets for the first answer. A reader of RESP2 is 60 lines. |
| Close a silent connection at once, and retry | A server that is only slow would never get to answer. |
| Learn a read's size from the server | It would also cure a large key's first read, and needs a new reply. Not built. |

None of these was measured.

## Python's own work held up its calls

Two fault tests failed on a busy machine. The figures here are from eight cores of a machine that others were using.

**Threads.** Beside 40 threads whose calls crossed a 65 ms round trip, local reads took 36 ms. We suspected false silence or a limit on the pool. It was the `PING`s: each thread has its own connection and sent one every 5 ms, at five system calls each, and every system call hands the interpreter's lock to another thread. The process used a whole core for 350 far calls a second.

A `+LATER` shows that the server has the command, so the next `PING` now waits 40 ms, unless another command is sent. The price is that such a call may take 35 ms longer to notice a dead connection. A short read from a plain socket is also no longer followed by one that finds nothing. Three runs in turn, with both changes:

| three in four within | before | after |
| --- | --- | --- |
| local reads | 3.3–7.0 ms | 0.74–0.79 ms |
| far reads | 71–76 ms | 67 ms |

In six later runs local reads took 0.4 to 2.9 ms. Neither change was timed alone on a calm machine. While the host withheld a third of the processors' time, a spacing of 30 ms by itself showed no clear gain.

**asyncio.** A small read takes several turns of the loop, and in each the loop read up to 256 KiB of a large reply into a new object. It now reads 64 KiB into one buffer. Beside 200 readers of 1 MiB:

| | median small read | against a second client's | large reads in about a second |
| --- | --- | --- | --- |
| before, 8 runs | 2.0–5.0 ms | 1.1–2.2 times | 270–1,100 |
| **64 KiB a turn**, 13 runs | 0.6–3.2 ms | 0.5–1.5 times | 60–880 |
| and a string gathered in a `BytesIO`, to save its last copy, 3 runs | 1.5–3.1 ms | 1.0–1.1 times | 100–320 |
| 64 KiB, and no timing of a `PING` behind a large reply, 8 runs | 0.4–1.6 ms | 0.5–1.4 times | 240–1,430 |

The last two were dropped, as no clear gain in that noise. Large reads seem to pay for the shorter turns.

Where we logged the servers, the ratio was worst when the two clients had ended up on different ones, the second on an idle one. We guessed that `PING`s behind large replies made the first server look slow. But the clients still moved with those left out: the first 200 MiB keep a server quiet for long enough to count as silence.

## Leaving the region

Before, a listed server of another region was a fallback like any other. Once it had answered one call, the refuser rested and *every* session went abroad. Now the map tells home from abroad, and an answer from abroad rests nobody. A plain command never goes there, since it has no token and could read a stale value.

We expected every call to start at home, with no state. The first story read abroad, wrote, and could then read nowhere. A region takes a write whose token it cannot cover, so the session's past was half on each side of the cut. The client now remembers the tokens that came from abroad, and writes that carry one follow it for 10 s. Reads follow for 1 s, since each paid 175 ms for two refusals.

**Open:** a hop whose first call is a write still goes home, and splits its past. Only the node can know, by refusing a write whose token names a region that it has lost touch with.

## Wrong guesses

- A `PING` behind 32 KiB of commands was at first left out of the mean round trip, as if it were behind a large value. So a deep queue never raised the limit, and in one of two runs with 5,000 callers 10,001 reads were sent again. Timed, three runs sent none.
- The mean cannot come from calls' own round trips, since waits for tokens would raise the limit past 100 ms. It takes `PING`s, and any answer that is quicker than it.
- Python's default selector is epoll, with four system calls for a wait. Sixteen threads made 3,800–4,600 reads a second with it, fewer than before, so the client uses poll.
