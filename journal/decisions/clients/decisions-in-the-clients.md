# Decisions in the clients

- About: typed decisions, their fakes, Django's counters, and what they cost
- State: current
- Commit: 50688ebb

Each client needed some twenty calls on `WP.DO` and `WP.READ`. They are thin layers on one general call, which takes the path of any write: a copy or a retry keeps its ID, and a new ID is chosen only if every copy was refused. A decision's TTL counts from its batch, so none of them lapses into a delete as a late `Set` does.

| question | chosen | against |
| --- | --- | --- |
| How does a hold survive a timeout? | `GetOrSet` returns the holder, so the caller may ask again. | `SetIfAbsent` says no to the holder's own second try. It stays, for callers with a message's ID. |
| How does a counter get its TTL? | One script adds, and sets a TTL if there is none. It returns text, since Lua's numbers have 53 bits. | With two calls, a crash between them leaves a counter that never ends. |
| What do the fakes do with Lua? | The test defines a function for each script. | An interpreter would be a dependency of every user of three clients. |
| Where do the fakes get their commands? | Go's uses the server's own package. The other two have 26 commands each, and one table of calls holds all three to a cluster's replies. | Starting a server is what a fake is there to avoid. |
| How does Django increment a signed pickle? | By compare-and-set, whose refusal carries the newer value, so each try is one trip. | Bare digits would allow `INCRBY`, but whoever may write the key could then forge a number. A hot counter should use the client's own `incr`. |
| How does Python get blocking and async calls? | Each is written once as a coroutine, and wrapped with its signature. | Writing both doubles 23 methods. |

No fill is shown for a minute after a decided value ends. That broke two things, both found by reading. Django's usual `get_or_set(key, 0)` and `incr` would have raised for that minute, so a constant default now falls back on `add`. And callers of such a key would have loaded it one by one, each waiting for a fill that never shows, so its misses take no lease.

## Cost

Three nodes and the client shared three cores of a busy machine, so only the ratios mean much. This is one run, in microseconds of the client's processor for each call. Go had 256 callers, Node.js 64 and Python one.

| call | Go | Node.js | Python |
| --- | --- | --- | --- |
| get, a miss | 5.5 | 32 | 188 |
| set | 10.0 | 88 | 348 |
| set if absent | 11.2 | 70 | 405 |
| increment | 8.2 | 52 | 395 |
| increment with a TTL | 11.9 | 61 | 424 |
| increment of a field | 10.0 | 55 | 466 |
| all 21 fields of a hash | 47.8 | 86 | 297 |

A decision costs a client about what a write does. The script halves a hot counter's rate at the server, from 69,000 to 36,000 a second.

The worst gap was reading a hash. Go's reader grew the array by doubling, and allocated each string. It now sizes the array at once, and puts short strings in one buffer. Node.js made a string and ran a pattern for every length, and now reads the digits in place. In three alternating runs with 20 fields:

| | before | after |
| --- | --- | --- |
| Go | 60, 52, 54 | 34, 30, 28 |
| Node.js | 112, 126, 118 | 101, 97, 100 |
