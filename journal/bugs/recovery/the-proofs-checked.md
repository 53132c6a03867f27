# The proofs, checked

- About: what each proof of a limit covers
- State: current
- Commit: d13b3bb6
- Test: `TestATwinStaysAMissOnceNoRecordHasItsRowAndIsThenLoadedAgain`, `TestAKeyThatTwoRegionsWarmIsNoMissForATTLGivenInBetween`

Several limits rest on an argument that no fix exists. A model that had written none of them read each against the code. This says what each covers, and what it leaves.

| limit and its proof | covers | does not cover |
| --- | --- | --- |
| [An extension brings an expired key back](../writes/an-expiry-against-an-extension.md) | Any partition or pause: service, TTLs and acknowledged writes cannot all be kept. | Runs with no fault. Those are [now fixed](../writes/an-expiry-against-an-extension.md#the-fix) within a region. Between regions, a fix was built and did more harm than the bug. |
| [Replicas differ on a row that two regions loaded](../../decisions/storage/a-ttl-change-beside-a-fill.md#a-row-that-nobody-has) | The miss, when no machine has the row. | The difference. The proof compares two histories, which need not agree. In one history, a replica that shows the row has it. The replica that misses could log a delete, so a fix exists. It was not built: it takes two fills, a third write and an extension behind one cut, and the next load ends it. `TestATwinStaysAMissOnceNoRecordHasItsRowAndIsThenLoadedAgain` has it as an expected failure. |
| [A plain write that got no answer lands late](../writes/a-plain-write-behind-slow-reads.md#no-complete-fix-exists) | Delays before the node, and a client's resend. Only a refusal is right in both twins. | Waits that the node can see. Those in its stalls are [dated by arrival](../writes/dated-by-arrival.md). One of under 100 ms behind the connection's own reads is still not judged, and harms only a client that gives up sooner. |
| [A late `Set` of an old row stays](../../decisions/commands/values-and-hints.md) | Loads: an old row and a new value are the same command. | `Invalidate`, which a lasting record for each group could make drop a `Set`. But the manual promises that it replaces none. |
| [Two old disks show a replaced value](../../decisions/restarts/copied-journals.md#what-stays) | A new session, if no other node heard of the lost write. Its twin must be answered. | The writer's own session, which [can pass](restores-that-stay-open.md#a-partner-that-kept-running). Its twin is a loss of power, where `LOST` is allowed. So a fix exists, at the price of sound sessions. [Two tries](a-third-replica-that-was-replaced.md#a-witness-that-starts-empty) refused too many. |
| [Machines that are put back with their memory](../../decisions/restarts/copied-journals.md#copies-from-the-same-run) | All of it. The twin is a killed process, which must lose nothing and needs no operator. | Nothing. An operator who ends the wait has chosen that. |
| [A snapshot of whole volumes halts no decision](../decisions/decisions-after-a-restore.md) | That no node can tell it from a reboot. | Halting after every reboot of a whole group would be safe. It would need `home resume` after each clean stop of a cluster's machines, and was not built. |
| An ID is decided twice after a recovery on slow clocks | All of it, by a twin: the clocks are right, and the ID is new. A resend with the token `new` has the same bytes, and must be decided there. | Nothing. |
| [A loss of power takes the last second](what-no-node-can-tell.md#why-a-loss-of-power-cannot-hide-less) | That any fix makes each write wait for a disk or another region. | The default, which is a choice. `sync = "always"` is that fix. |
| [A second fault makes a shard or scope drop its values](a-floor-that-spread.md#what-is-left) | A scope's survivor, or a group, that nobody hears. It cannot be told from a dead one. | A group that some aggregator did hear. That is [now fixed](an-aggregator-that-heard-only-itself.md#one-that-was-cut-from-the-other-two). Nor [a floor that steps over a gap](seeds-after-decisions.md#a-floor-that-stepped-over-a-gap), where one try failed. |
| [Fast clocks end TTLs early](../../decisions/protocol/wrong-wall-clocks.md#when-the-two-meet) | Every key, if all clocks are fast: the twin is a suspension. | With `--trust-clock`, the keys that the region was never asked about, as that entry says. The operator has vouched for the clock. |
| Writes that only a lost region had are lost | All of it, though no entry said why. A region acknowledges writes in a cut, and may be destroyed before that heals. | Nothing. |

## Two sides that retire each other

This had no argument. Each side sees what it would if the other had been destroyed, and its operator says that it has. The command must work in that twin, or a lost region could never be retired. A majority of regions could be required, but a cluster of two has none, and losing most regions would be final. Afterwards each side has ended the other's history, and may have granted the same hold. No merge keeps both sides' answers.

## Suspicions that were tried

| suspicion | outcome |
| --- | --- |
| If two regions load a key at once, an `EXPIRE` of the losing fill has no effect. | No longer so. `TestAKeyThatTwoRegionsWarmIsNoMissForATTLGivenInBetween` now demands the new deadline, whichever region gave it. |
| During a recovery, a replica that is cut off from its peers [shows a value that its session then misses](an-era-ahead-of-its-loss.md). | Not shown. In the simulator, 40 timings cut one replica from its peers and the recovering region, up to 1.2 s before the loss or just after. Sessions came through its own node or another. |
