# Sound plain writes were refused in a short stall

- About: sound writes that were taken for abandoned ones
- State: open
- Commit: 4738a2ec
- Test: `TestWrongClocks`, `TestHealthy`, `TestAStallRefusesNoWriteForAnEarlierOneWhoseIDLed`

**Found by** the fault suite. `TestWrongClocks` and `TestHealthy` each failed once on a busy machine: a plain write got `TIMEOUT a key was written while this write waited`, and the canary had seen no stall. Stopping one node at a time for 22 ms gives the same, about once in 700 stops.

There are two causes, both in [the guard](a-plain-write-in-a-short-stall.md) against abandoned writes.

## A version was taken for the time of its write

An ID may lead cluster time, which in that run lagged the wall clock by 21 ms. So a write that was acknowledged before the plain one was even sent seemed to be from the stall.

**Fix.** A replica also tells by when the write had been made, from its stamp. That goes in a field of the reply that reads did not use, so no format changes. The guard for waits behind reads goes by it too.

**Test.** `TestAStallRefusesNoWriteForAnEarlierOneWhoseIDLed`.

## The key really was written meanwhile

Most of this was [fixed later](dated-by-arrival.md). The node sees the same as if the client had given up and made that write. These were weighed by reasoning, and not built:

| option | verdict |
| --- | --- |
| Refuse only after a longer wait | A client with a timeout of 20 ms would have its later write undone again. |
| Acknowledge the write just below the other | That is right only if the other was not acknowledged before this one was sent. Peers could tell without a common clock, but the arrival is dated only by the kernel's ticks. An error in that date now costs a refusal, and would then lose an acknowledged write. |

| clusters of `TestWrongClocks` on four cores | runs | plain writes that waited over 10 ms in a stall | refused, before the fix |
| --- | --- | --- | --- |
| 1 | 4 | 1 | 0 |
| 2 | up to 6 | 76 | 1 |
| 3 | up to 9 | 518 | 15 |

**Fewer refusals.** Such a write now waits 176 ms for its key's next write, in place of 40. A `DEL` waits too: it ends its reading, fixes its version above that, and from then on looks only at versions. The wait counts against the writes behind it on its connection, as a wait behind reads does.

With eight times the fault suite's plain connections, 6,000 stops of 22 ms refused 35 single writes before, and 19 after.

At first a refusal after so long counted as a timeout, and so failed every write behind it. `TestAWriteThatIsRefusedAfterAStallSparesThoseBehindIt` shows that. Those writes also keep the date of their arrival for that much longer.

`TestABusyNodeDoesNotTakeItselfForPaused` can still fail for this guard, if its node stalls unseen by the canary. Its 64 pipelines often share one of 100,000 keys, and those are seldom written again.

**Cost.** A refusal comes after about 200 ms, and holds up its connection that long. The fault suite's clients stop waiting after 150 ms, and count a write that is slow as no refusal. So that suite no longer sees most of the refusals that are left.

From reading: the guard still goes by the version to tell that a write is from before the stall's end. So it misses a later write whose ID leads beyond that.
