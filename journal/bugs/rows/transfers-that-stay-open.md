# Transfers that stay open

- About: what was tried for each
- State: open
- Commit: dde82e9e
- Test: `TestAnUpgradedClusterIsExportedWhileANodeIsDown`

A model went through these again. Each has a test that is expected to fail.

## An `EXPIRE` ahead of its row

It answers 0, and the row then comes with the backup's TTL. That answer is true when it is given, and Redis would do the same ahead of a `RESTORE`. To do more, a cache must remember every `EXPIRE` that finds nothing, in case a file comes later. That was [built for the time of an import](imports-and-their-window.md), needed [more fixes](an-import-and-expiries-that-it-missed.md), and is gone. Before an import it would make a replicated write of every `GETEX` that misses. A minute later the cluster would have forgotten those writes, and so would refuse the file. `expire_ahead_of_its_row.py` shows it.

[Decisions now halt during an import](a-hold-after-an-import.md), so what follows is left only of calls that come before it. An independent model testing restores showed the same for `SREM`, `HDEL`, `DELIFEQ` and `SET XX`. A home could leave a tombstone for such a call while an import holds its lease, as it does in a cluster that evicts. The import would then name the key, and fail. That was weighed and not built. It applies no removal, and drops the whole row. A worker that polls an empty queue with `LPOP` would then cost the queue its backup, which today arrives whole.

## An export of an upgraded cluster needs every node

Release 6069996 did not record whether it had evicted. Take one cluster that never did, and one in which the two nodes that are up have evicted a key and forgotten it. Those two nodes hold the same in both, and only in the second does the silent node have a key that they lack. So an export that asks only them is refused in the first, or is not whole in the second.

That leaves comparing all three replicas while they are up, and then clearing the doubt for good. It was not built. `--partial` now exports such a cluster, with a warning. `TestAnUpgradedClusterIsExportedWhileANodeIsDown` shows it.
