# Checks after the last fix

- About: the record, sweeps, upgrades and soak on the last code
- State: current
- Commit: 6df116be

These ran on the server of 1ec905e8, side by side on one busy machine with 32 cores.

| check | outcome |
| --- | --- |
| An independent record of calls, by a model: 1.4 million operations under 517 faults, with relays, losses of power, restores and changes of membership | No stale read and no lost write. Four of twelve runs had a `SCAN` refused after a healing, and one converged late, while nodes stood still for 17 to 51% of the time. They passed under less load; that load was the cause is only inferred. Overload, gRPC, Kubernetes and most of the middleware were left out. |
| 258,430 promised schedules from seed 210000000, and 46,315 with scopes from 211000000 | Six failed, each for a needless `STALE` of a bulk fill: 210073277, 210075941, 210177261, 210197091, 210202593 and 210285685. That is [a known issue's](../../bugs/writes/needless-stale-for-bulk-fills.md) symptom, and [traces](memory-in-the-soak.md#the-six-needless-refusals-of-the-same-checks) show its cause. |
| The 137 scripts that showed the bugs of 7bc46f7 | 133 pass. Two show known issues: an expired key that comes back, and values that are freed late. Two cannot run, since `import` now refuses their old exports; adjusted copies of them pass. |
| Loaded upgrades from 7bc46f7, cd69611 and 4eca8de | Data, tokens and documented programs work. One export after an upgrade failed with `TRYAGAIN`, on four shared cores where nodes stood still a third of the time. It passed on ten. |
| The long fault tests | Both of `LongBacklogs` fail, for 16 and 15 late reads. |
| The soak, 30 minutes | No wrong answer, but **it failed for growth**: a node counted 76 MiB in the first third, and 86 in the last. |

The soak had passed at 0541fd45, going from about 83 MiB to 87. It writes as fast as it can, and made a third fewer keys this time. The rise came in the minutes when other loads on the machine ended, so we first guessed that its rate had risen. But a run of 18 minutes on a quiet machine, which passed, also went from about 77 MiB to 86. [Later measurements](memory-in-the-soak.md) support the first guess, and found no leak.

## Two costs of asking about evictions

The same independent test found both, in a cluster that once had `evict`. Neither has a test.

- `import --undo-deletes` takes five times as long: 9.9 s for 40,000 rows.
- It fails after a minute if a scope's first region is down, and a second region outside the scope does not evict. That region passes its question on to the one that is down. We left it, since that one may have values which the import would replace.

## After the fixes to fills, disputes and exports

The server changed again after those checks. These ran on that of 89467a70, on a busy machine.

| check | outcome |
| --- | --- |
| Independent records of calls, by a model: 1.2 million operations and rows, under 82 faults and two long cuts | No stale read and no lost write. In one run, ten final reads without a token differed, 6 s after a healing on saturated cores. That they converged later was not confirmed. |
| 133,442 promised schedules from seed 225000000, and 16,553 with scopes from 226000000 | Six were refused needlessly: five fills with `STALE`, and 225038610 with `TRYAGAIN`, as it is at 4618ea25. They were not traced. |
| The 137 scripts | As above, but the two adjusted copies were not run. |
| Loaded upgrades from the three releases, to a8e32349, which lacks the last fix to the server | All 116 checks passed. |

The long fault tests, the soak and the timing of bookings were not repeated.
