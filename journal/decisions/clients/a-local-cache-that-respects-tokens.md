# A local cache that respects tokens, in Go alone

- About: copies in the process that keep promise 2, what they gain, and why the other clients have none
- State: current
- Test: `TestLocalCopiesAreNeverBehindASession`

A cache in the process gave 19 old fares in 20 despite the token, with Spring's `@Cacheable`. Yet rueidis's local cache on Valkey read 17 to 39 times as fast as the Go client. [The feed's](../protocol/one-feed-of-changes.md) cursor is what joins the two: a copy that has had no event is its key's state at the cursor's view.

## The rules

- **A session is served if the cursor covers it.** As at a server, its last five writes of other keys in this region need no cover. Without that, no session could be served for about 20 ms after any write.
- **A copy is served only once the cursor covers the copy too.** One read needs no such rule. But it makes all copies one snapshot, for `MGet`, and lets a value and its deadline come from two commands.
- **A copy is read by a session of its own,** whose token covers every event so far. The caller's read cannot be kept: its token may be older than an event that has passed, and has that session's past, which others would inherit.
- **A key is copied at its second miss,** so that a key which is read once costs no second read.
- **Deadlines are the client's to judge.** An `expired` event may trail by half a second.

Read-through calls do not use copies. They would need the rules for hints, groups and bypasses a second time.

## Figures

`watch local` reads 2,000 keys with a Zipf distribution, while another client makes up to 200 writes a second. Each task imports the token of a write that is 30 ms old, reads that key, and then nine more. Every value is checked against the token. These are six runs each on a quiet machine, and include that work.

| cores of the process | hits a second | old values |
| --- | --- | --- |
| 1 | 0.86 to 1.25 million | 0 |
| 2 | 1.5 to 2.0 million | 0 |
| 4 | 2.7 to 3.2 million | 0 |
| 8 | 3.5 to 4.8 million | 0 |

Over 99% of the reads were hits. With tokens that were handed over at once, in one run, 4% were: the cursor trails a write by about 20 ms. The profile is flat, and parsing the token is about a fifth of it.

The booking ran on the stand-in with `--roam`, at 60,000 operations a second on three machines of two cores, after 18 s of warming up, in three turns each. Its six clients kept copies of 50,000 fares.

| | without | with `--local` |
| --- | --- | --- |
| reads of fares that were hits | | 55% |
| booking, p50 | 66, 66, 67 ms | 65, 66, 67 ms |
| booking, p99 | 106, 108, 109 ms | 118, 142, 132 ms |
| generator, µs an operation | 11.4, 10.5, 10.2 | 18.1, 17.3, 17.3 |
| nodes, µs an operation | 16.6, 15.7, 15.4 | 21.0, 20.6, 19.9 |

**It does not pay there.** The guess was that fresh tokens would seldom be covered. Most were. But a booking's call reads several keys, and saves its round trip only if all of them hit. Meanwhile each process hears of every change of a fare, and reads a copy again with two commands.

## The other clients

They get none. It pays only for a process that reads a few slowly changing keys again and again, one call at a time. It would also need each client to compare tokens, which only Go's may read, or a new command for that. A service in Node.js that can bear some lag has node-redis's own cache, through `CLIENT TRACKING`.
