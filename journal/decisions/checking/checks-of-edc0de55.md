# The checks of commit edc0de55

- About: upgrades, schedules and long faults on one commit
- State: open
- Commit: 0c02d081
- Test: `TestLongLinkHealsAfterMinutes`, `TestLongBacklogs`, `TestFirewallRestartsOnABacklog`

One 32-core machine ran these at the same time as CI's untimed tests, while its host stole up to 60% of the CPU. That was a mistake: it makes every missed time limit doubtful.

| check | result |
| --- | --- |
| Upgrades of loaded clusters from 6069996, 7bc46f7, cd69611 and 4eca8de | All four passed, each with over 12,000 keys and 877 or more old tokens. Each cluster was down for under 3 s. |
| Simulated schedules, from seed 42000000 | 3 of 97,700 failed. We had wanted 300,000. |
| Thirteen tests of long faults | Nine passed, two of them by failing as they expect to. None had a wrong answer. The soak and `TestLongLinkHealsAfterMinutes` were not run. |

## The schedules that failed

| seed | verdict |
| --- | --- |
| 42021766 `-scopes` | A node takes a written key for unused. [The check is probably at fault](checks-put-back.md#an-unused-key-whose-write-awaits-its-past). |
| 42072947 `-scopes` | "Needless loss": a node has given up a shard's values. It was not traced. |
| 42084648 | A write was needlessly refused during an outage. It was not traced. |

## The long tests that failed

- `TestLongBacklogs` had 9 reads over 100 ms, and its twin on a narrow link had 6.
- `TestFirewallRestartsOnABacklog` converged in 1.04 s.
- In `TestHealingAfterMoreKeysExpiredThanMemoryCouldList`, a later write showed after 44 s, and the spilled entries had not settled a minute after that. We then ran it beside 6069996, on four busy cores each. In both, the write had not shown after a minute.

## Two tests that depend on real time

- `TestOneReadCannotFillMemory` takes any error of its first `SET` for a failure, and got `MASTERDOWN`. It failed two of three more runs under that load, and passed once the simulator was stopped.
- In `TestSlowHandlerHoldsTheSenderBack`, the link's session had ended by the time that the test looked into it, after 38 s. We infer that it had timed out.

`TestLongLinkHeals` was also inconclusive in that run of CI. It converged in 1.15 s, of which the machine stalled for 0.34, while other work ran beside it.

## The recorded check

The [independent check](checking-decisions-and-barriers.md) ran again on the same code, on three cores for each cluster, with 16 to 18% stolen. Through 27 faults and 41,217 acknowledged writes, no write was lost, no answer was wrong, no seat was held twice and no call aborted. Replicas converged within 0.1 s. But 62 of 55,938 reads were late, the worst at 255 ms, and three refusals had no excuse. Those were not traced.
