# A restore of several files was refused half way

- About: a restore of several files that stopped half way
- State: fixed
- Commit: 0ca76b91

**Found by** an independent test of [the guard against old exports](an-old-export.md), by a model. That guard caused it.

**How it showed.** `cat fresh-export old-export | waypoint import` into an empty cluster cached the first file, and refused the second because the cluster had keys. A second run was refused too.

**Cause.** The import asked whether the cluster had keys only when it met an old export. By then its own rows were there.

**Fix.** It asks before it reads any row. Its lease covers whatever clients do from then on. If there is no answer, only an old export fails.

**What is left.** A new run cannot tell an earlier run's rows from clients' writes, so finishing an old export that broke off still takes `--undo-deletes`.

**Test.** `TestARestoreTakesAnOldExportAfterAFreshOne`.

**Cost.** Every import of a file begins with a `DBSIZE`. If that gives 0, so it does in one region of each scope that it is outside. It waits up to a minute for one that does not answer.
