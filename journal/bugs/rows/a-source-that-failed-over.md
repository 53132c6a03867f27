# A migration deleted its own copies, and exited 0

- About: a migration that deleted its own copies
- State: fixed
- Commit: d01d5ced

**Found by** an independent model testing the operator's tools, on real processes.

**How it showed.** One primary of a Valkey cluster failed over, as planned, late in an `import --from`. The command said "100000 cached" and exited 0, and Waypoint lacked 33,288 keys.

**Cause.** Only a walk checked that its server kept its slots and its process. The comparison goes on asking that server afterwards. It took `MOVED` for "no such key", and so cancelled its own fills as out of date. By reading, a source that restarted empty between the walks, or after them, did the same.

**Fix.** A miss counts only from the primary that was walked. `MOVED` for one of its own slots is an error. After any other miss the comparison asks for `INFO`, and fails if the process or its role has changed. So does the second walk.

The first rerun then panicked. When a loop over `Rows` ended early, scanners that ran side by side still gave it their pages. They no longer do.

**Cost.** One `INFO` for each batch that has a miss. A failover late in a migration now fails it, and the next run finishes.

**Tests.** Those of `transfer/compare_test.go`. The tester's script ends with an error, and with every key in Waypoint.
