# Failing seeds at the end of the fixes

- About: failing schedules, traced; a holder that read an overruled message; `LOST` after an expiry in a commit record; a decider that hears nobody
- State: fixed in part; open: needless refusals
- Commit: 1f3d7417
- Test: `TestAHoldThatComesAfterItsMendOverrulesAWriteOnDisk`, `TestAHoldThatComesAfterALaterResultOverrulesAWriteOnDisk`, `TestAValueThatExpiredInAnOutageIsAMissAtOnceInAScope`

**Found by** sweeps of the simulator, built with `-tags invariants`. The first two are below, and [the last](#a-sweep-of-8780055e) is at the end.

| commit | schedules | failed |
| --- | --- | --- |
| 92192ddb | 90,000 | 20, of which 18 were [a false alarm](../decisions/three-leads-that-were-no-bugs.md) that 88584a1d mended |
| 3ada8fd6 | 160,000 | 9 |

The other eleven were traced. None is a regression since 92192ddb: ten fail in the same way there, and the eleventh is explained below. The oracle was not changed.

| seed and flags | commit | failure | verdict |
| --- | --- | --- | --- |
| 421901002 `-scopes -decisions` | 3ada8fd6 | stale | A real wrong answer, [fixed in part](#a-hold-that-came-after-its-mend). |
| 420010868, 421000688 | 3ada8fd6 | wrong deadline | [The oracle](#the-oracles-five). |
| 410450815 `-scopes` | 92192ddb | wrong deadline | The same. |
| 420102997 `-scopes` | 3ada8fd6 | needless `LOST` | Real, and [taken for a known issue](#two-needless-losses). |
| 420302492 `-decisions` | 3ada8fd6 | `TRYAGAIN` | The same. |
| 421104155 `-scopes` | 3ada8fd6 | `TRYAGAIN` | [Real, new and open](#a-value-that-expired-in-an-outage). |
| 420410829 `-decisions` | 3ada8fd6 | `TRYAGAIN` | [Real, new and open](#a-stamp-from-before-the-founding). |
| 410040944 | 92192ddb | `TRYAGAIN` | The same. |
| 421304604, 421510638, both `-decisions` | 3ada8fd6 | a request for a resend | [The oracle](#the-oracles-five). |

## A hold that came after its mend

**How it showed.** A session sent a message, and then incremented a key that the message set. In another region than the key's home, it then read the message's value.

**Cause.** The message crossed the increment, and the home mended that. The far replica got the message and the mend before the first result, and put both on disk, for want of room. A result looks on disk for crossing writes only if the key's highest record is one. Here that was the mend, so no crossing was noted. The reader's view had the message and the result, but not yet the mend.

**Fix.** A result also looks on disk if the highest record is its own mend, which has the same dates. That brings the records between the two into memory. The seed passes, and `TestAHoldThatComesAfterItsMendOverrulesAWriteOnDisk` fails without the fix, for a message and for a delete.

**What is left.** If a later decision of the key overtakes the result too, the disk is still not searched. Searching it under every later result would close that, but could bring all of a busy key's results into memory, so it was not built. The wrong answer lasts until the reader's view has the mend. `TestAHoldThatComesAfterALaterResultOverrulesAWriteOnDisk` is expected to fail. No seed has shown that case.

## The oracle's five

**Three deadlines.** A second fill took the deadline that its [twin](../../decisions/storage/a-ttl-change-beside-a-fill.md) had been given. Its miss had a cut from before the first fill, and only its session's latest write was later. That is the oracle's [mistake of 77004545](seeds-after-decisions.md#the-oracles-three). All three pass if it goes by the token's cut, which was only a trial.

**Two requests for a resend.** A decision landed 300 to 400 ms after its ID. Meanwhile a plain `GETEX` had changed the TTL of the key, which was no decision's. The node rightly asked whether the call was still wanted. The oracle counts sets, deletes and decisions as such reasons, and not a blind change of TTL. Seed 421510638 takes another course at 92192ddb, and passes. But the rule from before e659c7c2 refuses its call too, as we saw by computing both.

## Two needless losses

Both have a trigger that the known issues list for a needless `LOST`. Both get `LOST` if the last reads come 2, 4 or 30 s later. We did not follow either to the check that refuses it.

- **420102997.** The session had been in a region that was then lost and retired, while the region that refused it was restarting.
- **420302492.** A region lost power just after the session's write, and a node of another group then lost its journal. That group refused the token.

## A value that expired in an outage

A read that finds a value expired puts the deadline into its token. If that lies in an outage, it takes the watermark in its place. With `sync = "always"` it then waits until the disk shows that time. By then the watermark has moved, so the read waits again, and may use up its 100 ms.

That ends once the horizon has passed the deadline. A scope's horizon moves slowly, and in the seed it had not done so a second after the restart. Stories with an unscoped key did not show it. No fix was tried; a fixed time just after the outage might do. `TestAValueThatExpiredInAnOutageIsAMissAtOnceInAScope` is expected to fail. It passes without that setting, or with a long TTL.

## A stamp from before the founding

A node gave a stamp while its cluster's only group had yet to serve. All then lost power, and half came back with wall clocks that were 5 s or 8 hours slow. Cluster time began again 5 s back, and the stamp's token got `TRYAGAIN` for being ahead of it. Both seeds pass if the last reads come 30 s later.

No fix was tried. `TestAStampFromBeforeTheFoundingOutlivesARebootOntoSlowClocks` is expected to fail, and passes with right clocks.

## A sweep with the fix

2,500 schedules from 430000000 were run with `-decisions`, and 700 from 431000000 with `-scopes` too. One failed: in 430002251 a decision got `TRYAGAIN` while one replica's node could hear no other. It fails in the same way at 92192ddb and 3184463d. It is [traced below](#a-decider-that-hears-nobody).

## Mutants

8394ff57 had changed the patterns of `noCrossings`, `forgetCrossings`, `runGivenUp` and `noHalt`. All four apply at 3184463d, and a directed story catches each.

## A sweep of 8780055e

Of 300,600 new schedules, 114,000 were plain, 33,600 had `-scopes`, 117,000 had `-decisions` and 36,000 had both. Sixteen failed. An independent model traced these thirteen, and 430002251. None of them is a wrong answer. Neither the product nor the oracle was changed. This section leaves out 445900088, 440801316 and 444406058.

| seed and flags | failure | verdict |
| --- | --- | --- |
| 441003834; 443202299 `-scopes`; 442502736 and 445500221, both `-decisions` | wrong deadline | [The oracle](#the-oracles-five). Each is a twin whose miss had a cut from before the first fill. All four pass if the oracle goes by the token's cut. |
| 441603508, 442602892 and 443600120, all `-decisions` | a request for a resend | [The oracle](#the-oracles-five). The decision came 130 to 304 ms after its ID, and a plain `GETEX` had changed the TTL meanwhile. |
| 441701657 and 440801112, with both | `TRYAGAIN` | [Known](#a-value-that-expired-in-an-outage). Each deadline lay 3 or 4 ms past the end of the disks, in a scope, with `sync = "always"`. We did not follow the read's waits. |
| 440009119, 443108802 | needless `LOST` | Known: a lost disk in a group that was rebooted. The token's time came from that node, and lay 8.8 or 0.5 ms past the end of the other disks. |
| 443101573 | `TRYAGAIN`, and later `LOST` | The same, by 0.3 ms. The time was a write's stamp, and the write itself survived. |
| 442109414 | `TRYAGAIN`, and later `LOST` | [Real, new and open](#an-expiry-in-a-commit-record). |
| 430002251 `-decisions` | `TRYAGAIN` | [Real, new and open](#a-decider-that-hears-nobody). |

All but two fail in the same way at 92192ddb. There 441603508 and 442602892 take the same course, and their late decisions are not refused. Since e659c7c2 a node asks again for a delayed decision however soon the next change was sent, so those two requests are intended.

## An expiry in a commit record

**How it showed.** Every process was killed, and no disk lost a byte. One session then got `TRYAGAIN`, and later `LOST`. Its token's time lay 0.2 ms past the end of every journal.

**Cause.** Just before the kill, the session had read a key of an atomic write that was not yet applied there. The gateway took the value from the commit record, and found it expired. So that no slower node would show it again, `overlay` put the snapshot's local time into the token. A replica that gives a time for an expiry first has its journal show it, in `MayGive`. The gateway does not, so the time passes for one of a lost history.

No fix was tried. `TestASessionThatSawAnUnfinishedWriteExpireOutlivesAKillOfEveryProcess` is expected to fail. It passes with a long TTL, or if the write has finished.

## A decider that hears nobody

**How it showed.** One node could send but not receive. A decision at a sound node got `TRYAGAIN` after 140 ms, though such a fault should refuse only that node's own clients.

**Cause.** The deaf node had the replica that is asked first. It was still heard from, so the gateway waited 60 ms before it asked the next. That one sent the call back, since the key had marks. The second round began at the deaf node again, and took another 60 ms. By then a later write had changed the key, so the decision was too late to be made without a resend. A trial with few calls took up to 48 ms for each, until about 0.6 s after the cut.

No fix was tried; a second round could stay with the replica that answered the first. `TestADecisionIsNotRefusedWhileItsFirstDeciderHearsNobody` is expected to fail. It passes with no cut, or with one both ways.
