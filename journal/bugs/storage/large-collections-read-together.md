# Readers of one large hash passed the bound on memory

- About: memory that readers of one hash took
- State: fixed
- Commit: e41d9146
- Test: `TestALargeCollectionIsFetchedInTurn`

**Found by** an independent model testing commands.

**How it showed.** 600 clients each sent one `HGETALL` of a 1 MB hash. A node with a limit of 64 MiB took 579 MiB, where 180 are allowed. `GET`s of a string of that size took 103.

**Cause.** The first guess was that the replies were not counted. A heap profile showed the values instead. A string is fetched in one of four turns, but a collection was read as soon as its reply had room. So about seventy were copied in one batch, into a buffer that kept growing.

**Fix.** Any read that fetches large values takes a turn. The node then took 105 MiB. At most four such reads now run at once, as for strings.

**What was left.** No room was reserved for a decision's reply, or for one that repeats a field many times. That [came later](room-for-every-reply.md).

**Test.** `TestALargeCollectionIsFetchedInTurn`.
