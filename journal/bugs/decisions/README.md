<!-- Generated by: go test ./test/manual -rewrite -->

# Bugs: decisions and scripts

26 entries of [the journal](../../README.md).

| entry | about | state |
| --- | --- | --- |
| [A plain decision that its own region did not show](a-decision-that-its-region-did-not-show.md) | another node missed an answered `INCR` | fixed |
| [A delete that races a set](a-delete-that-races-a-set.md) | a plain `DEL` got `TIMEOUT` with no fault when a `SET` of its key overtook it; erasures in the receipts | fixed |
| [A halt blamed the replicas](a-halt-that-blamed-the-replicas.md) | the wrong error for a plain decision | fixed |
| [A home whose clock lags](a-home-whose-clock-lags.md) | an earlier delete that erased a hold just after a restart | open; one attempt failed |
| [A full shard refused a pop for the push behind it](a-pop-refused-with-a-push.md) | a needless `OOM` in a pipeline | fixed |
| [A refused `WATCH` was forgotten, or never forgotten](a-refused-watch.md) | an unguarded `EXEC`, and a spoilt connection | fixed |
| [A release overtook the results before it](a-release-that-overtook-its-results.md) | a move of a home lost a decision | fixed |
| [A result's version was taken for a date](a-results-date.md) | messages, late writes and a loss erased later decisions | replaced in part by [blind-writes-against-decisions](../recovery/blind-writes-against-decisions.md) |
| [A script changed the libraries of later scripts](a-script-that-changed-the-libraries.md) | one user's script read another's key | fixed |
| [A slow reader's decisions got BUSY](a-slow-readers-decisions.md) | `BUSY` for a client that reads slowly | fixed |
| [`pairs` skipped a field after `table.remove`](a-walk-that-skipped-a-field.md) | `pairs` after `table.remove` | fixed |
| [`WATCH` compared two replicas' views](a-watch-between-two-replicas.md) | two workers took one job, and retries never ended | fixed |
| [A watch that found nothing guarded an old value](a-watch-of-an-evicted-value.md) | `EXEC` on a value that its `WATCH` had found missing | fixed |
| [An extension took an overruled message's value](an-extension-of-an-overruled-message.md) | a `GETEX` that took an earlier message's value | fixed |
| [Crossings that were forgotten](crossings-that-were-forgotten.md) | holds that a restart, a move or a late copy of a delete erased | fixed in part |
| [A cluster that was put back from backups went on deciding](decisions-after-a-restore.md) | a cluster from copied files went on deciding | fixed, but for snapshots of volumes |
| [Decisions after a start from copies](decisions-after-a-start-from-copies.md) | writes and holds that were lost after directories were moved | fixed in part |
| [Two deletes that a result did not overrule](deletes-that-a-result-did-not-overrule.md) | a message's hold, and a decided delete, that an earlier `DEL` undid | the second is fixed; an attempt at the first failed |
| [Five ways to lose a decision](five-ways-to-lose-a-decision.md) | a decision that was given up, two deletes, a forgotten `EXPIRE`, and a message above a set | four fixed, one of them for calls with deadlines; one cannot be |
| [Halts and receipts follow a key](halts-follow-a-key.md) | holds granted twice, and needless halts, after changes of home, scope or region | fixed |
| [Late and early writes beside decisions](late-and-early-writes-beside-decisions.md) | a delete that leads the clock, a delayed decision, and a write below a mend | open |
| [Receipts kept whole replies, without limit](receipts-that-kept-whole-replies.md) | calls that changed nothing filled memory and disks | fixed, but for short replies |
| [Three leads that were no bugs](three-leads-that-were-no-bugs.md) | a far `DEL`, a pipelined `WP.SET`, and a refusal's promise | no bugs |
| [Decisions that missed a write, or ran too late](what-a-decision-must-see.md) | decisions that missed acknowledged writes, or ran after their timeout | fixed |
| [Work and memory that scripts did not pay for](work-that-scripts-did-not-pay-for.md) | a short script froze nodes, and compiled ones filled memory | fixed |
| [Writes that cross a decision](writes-that-cross-a-decision.md) | a message's write or an `EXPIRE` that crossed a decision | replaced in part by [blind-writes-against-decisions](../recovery/blind-writes-against-decisions.md) |
