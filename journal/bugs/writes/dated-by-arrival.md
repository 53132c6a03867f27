# A late plain write loses, and is not refused

- About: a late plain write loses, and is not refused
- State: open: behind reads
- Commit: f148ec90
- Test: `TestAClockThatFollowedALeapLateBoundsNoOther`, `TestAWriteInAStallLosesToNothingThatItsConnectionIsShown`, `TestPipelinesInAStallLoseToLaterWrites`

**Found by** the fault suite, as [refusals of sound writes](refused-in-a-short-stall.md), and by independent tests by models, as [gaps in the guard](gaps-in-the-stall-guard.md) and an abandoned pipeline of writes that undid a later one.

**Cause.** A late write went above whatever its key held, and above its session's time, which every earlier write had brought to the present. So each way of waiting needed a guard, and a guard could only refuse.

**Fix.** A write that has waited over 10 ms on its machine, for any reason, gets the version that it could have had on arrival. Its stamp, and no longer its version, lifts readers above its connection's earlier writes.

This [had been turned down](refused-in-a-short-stall.md#the-key-really-was-written-meanwhile), since a wrong date would lose an acknowledged write. So each error is now bounded:

| the date could be too early because | answer |
| --- | --- |
| The kernel's ticks are coarse, or fall behind. | The socket's stamp of arrival is taken too, and the later of the two counts. |
| An earlier write's version led the clock. | Each replica knows the greatest recent lead over a stamp, and gives a ceiling. The write goes above that. |
| Another node's clock is ahead, or this one has slewed. | The neighbours' measured lead is added, with a heartbeat and a sixteenth of the wait. |
| The node's clock leapt or was agreed in the last 1.5 s, or has no later reading from its region. Or the replica's has just leapt, or is behind its peers'. Or the key is in another region. | No ceiling is used, and the write has only the guards. |

**A wrong guess.** At first only a leap during the first round counted. An independent test of this fix, by a model, lost an acknowledged write in 5 of 60 leaps that fell in a stall. The node had adopted a time that waited in its socket, and so was behind by the rest of the stall. `TestAClockThatFollowedALeapLateBoundsNoOther` shows it, and the finder's script then lost none in 120 leaps.

**Another.** A late expiry or delete at first counted as made just before a later value that it found. The same test showed replies that no order explains: `EXPIRE` gave 1 and left no TTL, and a `SET` lost to a key that `KEYS` had just listed. Now no expiry is dated, nor any write behind a read of any kind, even a delete's count, and a delete beats each value that it counts. `TestAWriteInAStallLosesToNothingThatItsConnectionIsShown` shows it.

**Tests.** `TestPipelinesInAStallLoseToLaterWrites`, `TestAPatientClientsWriteOutlastsAShortStall` and `TestACeilingCoversEveryEarlierWrite`. The simulator now dates every write without an ID, and still requires a plain one to beat all that was acknowledged before it.

Before that narrowing, on real processes, 24 clients wrote their own keys and 30 shared ones through three nodes, of which one after another stood for 12 to 50 ms. Of 46,353 pipelines none was refused, and each was read back. A `SET` behind 600 other writes undid a later one in 4 of 4 tries before, and in none after.

**Cost.** Clients' sockets are read with `recvmsg`. Peer requests and replies have three more times. The order of late writes now rests on a node's readings of its neighbours' clocks, which are up to half a second old.

**What is left.** A write must lie above what its session has read, so one behind a read or an expiry still has only the guards, and their refusals. So does one whose shard has just had an ID that led by over 10 ms: with leads of up to 150 ms, that load had 30 refusals in 46,000 pipelines. A set is still refused if its key's TTL was changed in the stall. No write is dated back by over 2 s. One that is not dated has no guard for its time behind other writes.

A delay before the machine [has no fix](a-plain-write-behind-slow-reads.md#no-complete-fix-exists). Nor has a client that goes on sending, or resends. The kernel merges a socket's segments and keeps the last one's stamp, so an abandoned `SET` and a later `PING` look like a `SET` whose last byte came with that `PING`, which must win. And ioredis's resent `SET` is, byte for byte, what a caller that still waits would send on that new connection.

Taking a delete's count for a read gave up the dating of the sets behind it. An independent test, by a model, then had an abandoned `DEL b; SET a` undo a write that was sent just as the stall ended, 76 times of 80. The alternative makes an acknowledged write lose to its own past, so [the guard was widened](gaps-beside-the-late-fixes.md).
