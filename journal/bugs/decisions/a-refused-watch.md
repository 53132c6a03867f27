# A refused `WATCH` was forgotten, or never forgotten

- About: an unguarded `EXEC`, and a spoilt connection
- State: fixed
- Commit: 4aa3983a
- Test: `TestARefusedWatchStopsOneTransaction`

**Found by** an independent model testing the server's commands.

**How it showed.** After a `WATCH` that got `NOPERM`, `EXEC` ran unguarded. After one that got `TRYAGAIN`, every later transaction of redis-py on that pooled connection got `ERR`.

**Cause.** Only the handler noted a failure, and some refusals come before it. A failed `WATCH` also kept its key, so the next task's counted as a second. redis-py sends no `UNWATCH` for a `WATCH` that failed.

**Fix.** `dispatch` notes every refused `WATCH`. A later `WATCH` of another key succeeds. The server cannot tell whether both were one task's, so that `EXEC` runs nothing and answers as after a conflict, which clients retry. Clearing the failure would have let a pipelined pair of `WATCH`es go unguarded.

**Cost.** One needless retry on such a connection.

**Test.** `TestARefusedWatchStopsOneTransaction`.
