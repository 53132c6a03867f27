# A script changed the libraries of later scripts

- About: one user's script read another's key
- State: fixed
- Commit: 7b8b382a
- Test: `TestATransactionTakesAThousandShortScripts`, `TestRunsShareNoTable`, `TestAnAssignmentReachesNoLibrary`

**Found by** an independent model testing the server's commands.

**How it showed.** A user with one narrow grant replaced `redis.call`, and then read what another user's script had got from a private key. No fault was needed.

**Cause.** A node kept one Lua machine for all scripts, and relied on its tables being read-only. `t[k] = v` was checked before `v` was computed, and then left to the machine's own instruction. A function in `v` could give `t` a `__newindex` that led to a library. The same gap let a write fill a sparse table without paying for it.

**Fix.** Each run has a new machine, so a script can reach nothing that outlives it. Runs share only compiled programs, which no Lua value refers to. Separately, an assignment computes all its operands and is then made by the one function that checks and pays, so the libraries are read-only as in Redis.

| option | `BenchmarkRateLimit`, one run each on a busy machine |
| --- | --- |
| One machine, with one more check. Any other gap would again reach every user. | 7 µs before the check |
| A new machine with all libraries | not built; it makes about 130 functions for each run |
| **A new machine that makes a global when the script first names it** | 23 µs |

**Cost.** That, and 24 KB of garbage for each run in place of 4 KB. `pairs(_G)` lists the globals in the order of their first use.

**A bug of the first fix**, found by an independent model testing it. The new machine counted towards the limit of work, so a transaction of 700 short scripts was refused. It now counts only towards the size of a batch. `TestATransactionTakesAThousandShortScripts` shows that.

**Tests.** `TestRunsShareNoTable`, which turns the read-only checks off, and `TestAnAssignmentReachesNoLibrary`.
