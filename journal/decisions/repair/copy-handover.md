# Handing a copy over to the stream

- About: ending a copy under steady writes
- State: current
- Commit: 01c1ef2e
- Test: `TestACopyEndsThoughWritesExceedItsLink`

## The problem

One simulated schedule in about a million never converged: with logs capped at 600 bytes, seats copied from each other for as long as it ran. We took it for an artefact of that cap. A directed schedule showed otherwise. With three regions, steady writes and a cut that outruns the logs, every timing failed, after 290 to 480 copies in 8 s. A real cluster would do the same whenever its logs hold less than a round trip's writes, and some of the causes need no small cap at all.

## The causes

1. **The cap dropped what the copier needed next.** Each step, and then the stream, goes on from where the last step ended.
2. **Late answers.** A seat renews its subscription every 100 ms, also while it copies. Over a longer round trip, a `Gone` for its old position always arrives after the copy's end, and began another.
3. **Copies restarted each other.** Finishing a copy changed the seat's `life`, which ended every copy of that seat. After a cut, both sides copy.
4. **Copies spread.** A copy makes the seat's logs jump, so it then answered `Gone` to others. A seat that had only asked a peer to be quicker than its plane copied the whole shard, and jumped in its own region's logs, which other regions follow.
5. A copy for one region needed the logs of all.

## Options

- **A floor under the cap**, such as a second of writes. It would always cost that memory, and would only move the cliff.
- **Start the stream with the copy, and buffer it at the copier.** The source still has to keep entries until the next message is due, and the copier needs a second set of positions.
- **Let the source keep what someone in touch has yet to be sent.** Chosen. It needs no new message. It holds a round trip's writes past the cap, and at most 2 s of them if the copier dies. That memory counts towards the limit.

For the rest: `Gone` now says how far the logs reach, and is ignored by a seat that has come that far. An active seat keeps its `life`, since a jump shows in the positions. A neighbour's `Gone` is ignored while the plane delivers, and a copy names the regions that it is for.

## Result

The directed schedule passes on 30 timings of 30. Over seeds 1 to 8,000, state copies fell from 123,249 to 82,673; most of the rest are seats taking office.

## What it does not do

The link must carry more than is written. A region that was cut off copies for one other region at a time. What a far copy brings stays on the heap until the regional cut has passed it.

**Pacing writers by the copy was tried.** A source held its log to 16 entries past the last step that it had given to another region. In `TestACopyEndsThoughWritesExceedItsLink`, run for a minute, that held 10,000 writes, and the region still did not catch up. Why was not traced. It would also let one copying replica slow all writers, so it was left out.
