# The Java client

- About: one I/O thread, sessions that no thread inherits, the container's own buffer, and how Spring's `put` is told from a fill
- State: current
- Test: `TestJavaProject`

Most booking back ends are Java, and a stock client there cannot carry a token. A fare was written in us-east, and read at once in Europe by 16 threads:

| how it was read | old fares |
| --- | --- |
| Jedis 5.1, `GET` | 795 to 800 in 800 |
| `WP.TOKEN` and then `GET`, through its pool | about 40 in 800 |
| the two in one pipeline, which a framework has nowhere to put | none |
| `@Cacheable`, kept in the process, with the token | 19 in 20 |

A sidecar was not tried, since it cannot tell which request a pooled connection's command serves.

The client was written from [the rules for clients](../../../docs/reference/writing-a-client.md) and the Go client's retries. It is told 100 of the 117 shared stories. The plan was about 1,500 lines for the least client, and this one has about 5,900 without comments. Futures, failover, rows and five adapters make the difference.

## One thread for I/O

A reader and a writer for each connection would have made TLS trivial, but every retry, copy and timer would have needed a lock. One selector thread owns them all instead, at the price of 80 lines around `SSLEngine`. It also reads before it judges silence, and counts at most a tick of any stall of its own, so a pause for garbage collection sends no copies. It runs none of the application's code: futures are completed by a small pool, and blocking callers decode their own replies.

With the nearest node stopped for 300 ms, twelve times, four threads' slowest read took 5 to 32 ms, with a median of 10. The Go client, in the same moments, took 15 to 69, with a median of 46. The machine was busy, and calm spells gave 4 and 5 ms. Why Go was slower was not looked into.

## Calls for each core

The target was twice Jedis's, with 64 threads that block. `bench/java/compare.sh` runs each in turn against one node of three. One call in ten is a write, values have 200 bytes, and every answer is checked. Jedis has a connection for each thread.

**The target is missed.** These are six turns on a quiet machine with 32 cores, at 855fb9a6, in thousands of calls for each second of CPU. Each had 6 s to warm up, which may be short for one core.

| the client's cores | this client | Jedis | ratio in each turn | median |
| --- | --- | --- | --- | --- |
| 1 | 64 to 92 | 38 to 49 | 1.57, 1.85, 1.88, 1.74, 2.08, 2.25 | 1.9 |
| 2 | 43 to 62 | 34 to 42 | 1.22, 1.15, 1.40, 1.46, 1.60, 1.73 | 1.4 |
| 4 | 40 to 55 | 27 to 30 | 1.42, 1.59, 1.77, 1.87, 1.62, 1.86 | 1.7 |

What stands in the way is that a blocking call parks its thread once, with any client. Pipelining saves only Jedis's system calls.

A profile of the first design had 62% of its time in the kernel, nearly all of it for parking and waking. The loop woke each caller as it read the reply, and lost its core to that caller in three calls of four. Callers now wake each other. These are thousands of calls for each second of CPU, from two runs of each on a quiet machine with 32 cores; a third pair ran out of time on a crowded host:

| who wakes | client on 1 core | on 4 cores |
| --- | --- | --- |
| the loop wakes each | 73 to 95 | 28 to 42 |
| each wakes one more | 77, 110 | 37, 45 |
| two more | 77 to 102 | 38 to 52 |
| four more, which was chosen | 76, 110 | 48, 59 |
| Jedis | 35 to 45 | 26 to 30 |
| Jedis with `WP.GET` and tokens by hand | 39 to 51 | 25 to 29 |

On one core the gain is within the noise. On four, the cluster was the limit, so the cores were idle for half of the time, and a call cost twice as much. Waking idle cores is the likely cause. Holding replies back for larger bursts would cut that, but would add to each call's time, which is the main job's number. It was not built. Futures park nothing: 64 chains made 149,000 reads for each core, on a busy machine.

The first version of the shared waking had a bug that a review found. A caller whose reply had come already left an entry in the queue, so a page of 100 keys could have delayed the next caller by 100 ticks.

## Sessions

An inherited `ThreadLocal` gives a pool's thread the session of whichever request made it grow, so threads inherit nothing. Closing a scope restores the thread even if inner ones were left open.

Completing a future inside its caller's session was rejected. A future that two requests share would run one's stage in the other's session, and silently. `async()` binds the session when it is called, and its futures complete in none.

Java's callers can leave a write under way. So a session's writes of one key wait for each other, a response waits for them all, and a token that leaves meanwhile gets a `w-` part. `cancel` and `orTimeout` tell the session before any later stage runs.

## Servlets

A buffer of the filter's own would have had to copy the container's rules for charsets, resets, lengths and error pages, for two APIs. The filter uses the container's buffer, and refreshes the header before anything that might commit it. Once that is committed, the session's calls fail.

A flush cannot be an error, because Spring MVC flushes after every body. Nor can it be ignored, since an event stream would then hang with no word.

The two APIs differ only in a name. The `javax` filter is a copy that a script makes and the linter's run checks. Templates that Maven fills in were rejected, since no editor or linter reads them.

## Spring

Only `sync = true` hands a cache the loader. The other form calls `get` and later `put`, and `@CachePut` calls the same `put`. The plan was to keep the miss's ticket in the session. But a miss that is never filled, as with `unless`, would leave its ticket for a later `@CachePut`, which would then lose to writes that came before it.

Spring asks the manager for the cache at each annotation on each call. So each `getCache` gives a new object, which keeps its own tickets. A `put` with none evicts. As a `SET` it would outlive `allEntries`, and two updaters could leave the older row for good. As a fill with a fresh ticket, it could bring back a row from before another's commit.

That form takes no lease. Nothing says when a method has thrown, so others would wait 500 ms for each such miss. Racing fills cancel each other only if their bytes differ.

## Under faults

For 70 s, 24 threads set, counted, loaded and gave up writes across two regions, while nodes were killed, paused, wiped, cut off and skewed. None of about 52,000 checks found an old value, a lost or doubled increment, or an abandoned write that beat a later one. Six calls failed, with two nodes of three paused. The stories passed once under `scripts/stalled`, and the project's own tests twice.

Ten runs of the stories about time, two at once on three stalled cores, then found two faults. Neither came again in eight runs:

- With its first two nodes down, a client failed to connect if the third was silent for 2 ms just then. A call that may not pause now goes on to any node whose connection has not broken.
- Twenty callers that had waited for one page's load each sent 49 `WP.LOAD`s, and in two runs some timed out. They now read the page again in one command.

## Not done

- Sending a stream while using the cache, warming, several clusters, a fake and spans. The manual lists them.
- The Go client's direct routing, rounds and load control. This one only bounds its queues.
- `WP.LOAD` of several keys. Each key needs its own group and ticket, and each fill still has its own token, so a client would keep its code for merging a page's tokens.
- `RestTemplate`'s factory may follow a redirect beneath the interceptor, which then misses that token and cannot know. gRPC's own retries do the same.
