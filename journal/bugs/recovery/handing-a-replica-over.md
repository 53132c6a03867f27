# Handing a replica over

- About: one crash at the end of a move
- State: fixed
- Commit: dabeb82f
- Test: `TestACrashAtAnyMomentOfAMoveLosesNoValue`

**Found by** an independent test of membership changes, by a model.

**How it showed.** One node was drained, and another was killed as the copy neared its end. A shard refused every call, and later dropped its values in every region, though three nodes had them all.

## The cause

A move was a takeover: the newcomer has both peers fence the old holder, and needs the word of both. It began on answers up to 300 ms old. If one peer was dead by then, the other fenced, the old holder stepped down, and the newcomer could never finish. One replica was left, so a planned move and one crash made two failures.

## The fix

The old holder fences itself (`succession.go`). Once the newcomer has caught up, it follows the old holder and asks for its place. That one sends the rest of its logs, and then a `Bequest` with its identity, its closed time and its uncommitted entries. It journals that it has stepped down before the message leaves. The newcomer goes on as the same copy under a new incarnation, so each peer takes it on alone, as after a restart from a whole disk.

| the one that crashes | what is left |
| --- | --- |
| A peer | The old holder or its heir, and the other peer. |
| The old holder | Both peers, who fence it as before. |
| The newcomer | Both peers. The old holder takes its place back after a second. |

A takeover remains for a holder that is inactive, or silent for 300 ms. It now starts only on answers that were asked for after that.

| option | verdict |
| --- | --- |
| Fence only on fresh answers | Leaves a round trip. |
| Keep the old holder active until both have fenced | Its last peer no longer hears it. |
| Undo half a fence | Incarnations would go back, and a late probe could fence again. |
| Send fences and ask the holder at once | Unsafe. A fence admits a newcomer that continues nobody, so with the bequest of a holder that was replaced long ago it would lack its successor's promises. |

**A trap:** a holder that has stepped down finds both peers active, and would take its own place again before they hear of the heir. Hence the second.

## What stays

If the old holder is out for 300 ms, or cut off from the newcomer, and a peer loses its disk within the round trip of the fence, the group is refounded. That is two faults.

## Tests

`TestACrashAtAnyMomentOfAMoveLosesNoValue` wipes each of the four nodes at many moments, half of them amid the last messages. Outage schedules now lose a disk during a move, and clients of other nodes must not notice. Crossed takeovers first cut the newcomer off from the old holder, or they would not happen any more.

## Cost

A move takes up to 60 ms longer, and the rebuilding of a dead node's replica at least 300 ms. A holder that cannot bring its heir level keeps its place. The peer protocol has one more message; nothing stored changes.
