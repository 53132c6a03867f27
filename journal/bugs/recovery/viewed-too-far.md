# A plain read that cost a shard its values

- About: a plain read that cost a shard its values
- State: replaced by [failing-over-from-a-scopes-region](failing-over-from-a-scopes-region.md)
- Commit: c41ae5bd

**Found by** the simulator: 12000003346 with `-scopes`, at 658f0ca.

**How it showed.** One node lost its disk, and then another region died. Its retirement emptied a shard, and gave `LOST` to a session that had never been there.

## The cause

A plain read of a visitor's write looked as far as any one replica of each shard had come. A retired region's history [must cover such views](tidings-of-a-scope.md). The one replica that had come so far was the one that lost its disk. The session had taken on a much earlier time, which every replica had.

## The fix

- A read looks as far as the cut first, and further only for a write that needs it.
- The history covers the times that such reads gave to sessions, and not their views. A time that the token brought along does not count, as for any other read.

**A wrong guess:** that the first was enough. In that seed the write depended on a time just past the cut.

The tests are in `replica/cutpoll_test.go`. It costs nothing.

## Since

A session could still really take on a time that only one replica had. Now [every write waits for the floor](failing-over-from-a-scopes-region.md), so no plain read looks that far, and the poll and its tests are gone.
