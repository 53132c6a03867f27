// Package mvcc holds one shard's data at one replica: a settled record for
// each key, and the recent entries that some reader's view may not include yet.
//
// An entry settles once the horizon covers its Safe and Deps. It then keeps no
// vector, so whoever reads a settled version, or a miss, takes on the horizon,
// unless the token covers the key's SettledPast.
//
// The files, by subject:
//
//   - A record, its kinds and their one order: record. An entry, and its bytes: entry, raw.
//   - The short path of a plain entry: plain and plains hold it, and settle puts it in the table.
//   - Its history, and the merge: history, historyformat, items, join, shortcuts; released for old data.
//   - The parts of a history: writes, dots, revision, rows, marks.
//   - A read: store, lookup, changes. Spill and archived look on disk.
//   - Other unsettled entries: chain, chains, alikechains. All of them: queue, walk, stuck, detach.
//   - Records that come settled: put, early, inorder.
//   - Fills: fill, absence, hint, lead, loaded, forgot. Messages: steps, message. Changes of TTL: retime. Decisions: decided, dates.
//   - Atomic writes: marks, markqueue, resentmarks, retimingmarks, opencommits.
//   - Freeing memory: reclaim, sweep, calendar, evict, frequency, recent. That of large collections: pages.
//   - Telling the feed of changes: tap.
//   - Speed and limits: warm, tunables.
package mvcc
