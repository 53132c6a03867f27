# An import that crashed nodes

- About: a refused `WP.RETAIN` that ended its node
- State: fixed
- Commit: a5011460
- Test: `TestANodeThatIsCutOffOutlivesEveryCommand`

An independent model testing transfers found this. The bug came after 2ca5181a, and was never released.

**How it showed.** A node panicked if it refused the `WP.RETAIN` with which an import or a fill renews its lease. A cut of half a second was enough. The import then went to the next node, so with three nodes of nine paused, three sound ones died too.

**Cause.** A connection notes the keys of each refused read, so that [writes behind it are refused too](../recovery/what-stock-clients-send-again.md). `Op.Unanswered` took every part of a call to stand for some of its keys. `WP.RETAIN` has a part for each shard, and no key.

**Fix.** `Op.Unanswered` passes over a part that has no place among the keys. That also covers the parts of an atomic write's steps. It costs one comparison in a refusal.

**Test.** `TestANodeThatIsCutOffOutlivesEveryCommand` in `internal/server` sends every command of the table to a node that has no peers. It panics without the fix.
