# Keeping some keys in some regions

- About: keeping some keys in some regions alone
- State: open
- Commit: 636dee95
- Test: `TestAFarSnapshotOfABusyKeyEnds`, `TestAFarSnapshotOfAMarkedKeyEnds`, `TestAScopeIsFoundedThroughALoss`

Every region held every key. That is right for fares, but a cart is read where it was made, and some records may not leave a country. A scope is a key prefix that only some regions hold. Tokens, clients and guarantees had to stay as they were, and a cluster with no scope had to cost the same.

## Options

| Option | Verdict |
|---|---|
| Leave scoped entries out of the shared logs when they cross regions | Relay, refounding and retirement all assume that any region's copy of a log is whole. Each would need a second form. |
| A cluster for each scope | A token for each, or one that outgrows 128 bytes. No snapshot across them. |
| **Shards of their own for each set of regions** | A log is whole wherever it exists, so repair, moves and the audit are unchanged. |

A shard's number is its set of regions times the shard count, plus its slot's shard, so no table is needed to read one. It sits on the nodes of that slot's shard. Its watermark for a region outside the set is "never", since no write to it begins there. That one rule makes the cut, reads and tokens work as they are.

We first meant to forward whole calls. A snapshot across scopes then needs its parts to agree afterwards: reading twice cannot tell a miss from a write and a delete between the reads, and raising the view until all agree need not end with three parts. So the call stays at its server, and only its *parts* go far, with the one view that they would have had anyway.

Declaring is propose, fence, commit. Every replica looks for keys of the prefix behind the fence, and the table travels first on every link and is journalled. An interrupted change either finishes or is withdrawn.

## What it saves

A dev cluster of six regions with three nodes each, on three busy cores, with 1.5 KB values. The ranges are of two or three runs.

| | No scopes | Scoped |
|---|---|---|
| 30,000 keys, four fifths scoped to one region: memory | 880 MB | 293 MB |
| Bytes between regions | 754–829 MB | 183–188 MB |
| CPU | 18.8–19.6 s | 11.3–15.3 s |
| Bookings at 12,000 calls/s, carts and holds scoped: memory added | 63 MB | 18 MB |
| Bytes between regions (3 when idle) | 28.5–29.2 MB/s | 23.6–24.5 MB/s |
| Cores | 1.64–1.81 | 1.66–1.94 |
| Cores when idle | 1.04–1.10 | 0.82–1.35 |
| Median booking | 92–103 ms | 37–110 ms |
| Median booking that moved to another region | 98–111 ms | 901–1,057 ms |

The fill matches the arithmetic: 1/5 + 4/5 × 1/6 is a third. The bookings' traffic is mostly fares, so it falls little. The cores were too busy to show a difference in CPU. A session that moves pays a round trip for every call on its cart, which is why a scope suits data that stays put. Over a 65 ms round trip a far call took 68 to 70 ms from Go, Node.js and Python, while local reads through the same client took 0.5 to 2.4 ms.

## Wrong guesses

The simulator found each of these.

- **"A clean retirement loses nothing."** Regions outside a scope listened to the retiring one for longer, so the final time lay past the scope's watermark, and its data was dropped as lost. The map now says that a region was wound down.
- **"The audit finds a restore."** It asks other regions' replicas, and a scope of one region has none. Nodes in other regions now remember how far their counterparts had come, and a group waits for their pings before it resumes.
- **"Checking the token is enough after a restore."** A snapshot could show the restored scope beside another region's copy of the history that it had lost. A scope's shard now refuses a *view* in a time that it doubts, and ends `Until` before one.
- **"The cut may wait for every shard."** With a scope's two regions parted, nothing relays, and the cut stopped for all keys.
- **"Far snapshots retry because the scope's horizon is too near."** Doubling it changed nothing. It was the *local* shard that had moved on during the round trip. A snapshot that begins again now asks it to hold its horizon.
- **"A guessed view is harmless."** It leaked into tokens, which caused needless `LOST`, and kept the parts that the Go client joins from agreeing. Fixing it took such a read from 2.83 round trips to 1.08.

We then broke the code in nine ways. Eight were caught, within 1,111 schedules. The ninth, sending a far write as if its session had never left, only delays it.

## A snapshot that never ended

The independent check saw 11 of 26,561 snapshots across scopes refused after 2 s, several with no fault under way. The refusal blamed the far shard, so we suspected a lost message. A trace of the rounds, on a dev cluster with no faults, showed a livelock instead: of 926 late refusals of a round, all came from *local* shards, and 924 asked only for a later time. A write's ID may be ahead of the clock, here by up to 13 ms, and a snapshot that shows it must be taken at that time or later. The entry server waited for the far part, and then picked a new view as well. A round trip later, a busy key had another such version. Within a region the next round follows too soon for that.

A far snapshot now keeps its view when only its time was refused. The view's versions are fixed, so the time catches up. Its first retake still picks a new view, because the local shards have only then been asked to hold their horizons. Adding a margin to the time was not tried: it would expire keys early. Before, 12 calls in 40 s took over 1 s and two were refused. After, in 90 s, none was refused and the slowest took 847 ms. `TestAFarSnapshotOfABusyKeyEnds` tells the story.

Asking what else could repeat found a second loop, in the simulator. A marked key's commit record is asked for one far trip after the view was picked, and its shard, which may hold none of the keys, had settled past the view by then. The next view had marks of other shards. With 16 shards and a key in an atomic write every 2 ms, four reads took 562, 1,123, 1,969 and 2,000 ms, and the last was refused. Now such a shard is asked to hold its horizon as soon as the mark is seen, by a part with no keys, and all four take 562 ms (`TestAFarSnapshotOfAMarkedKeyEnds`). That is four round trips. Holding horizons from the first round would save two, but would make shards keep more history for every far snapshot. That was not tried. Over a round trip of 300 ms, with marks on either side or both, 90 simulated snapshots took at most 1.21 s, and none was refused. With both fixes, `one-machine.sh` held every promise through six faults (`SEED` 714, 13,891 snapshots across scopes), and its slowest read took 628 ms.

A scope is founded through a lost disk, a restart of a whole region, or a lost region (`TestAScopeIsFoundedThroughALoss`).

## Left out

Atomic writes across scopes are refused. Keys do not move into or out of a scope. Listings stay within a region, since a far one would take 256 round trips. Nothing relays between a scope's regions. A scope of one region has fewer witnesses, so a lost disk together with a loss of power can give `LOST` where another region would have vouched.
