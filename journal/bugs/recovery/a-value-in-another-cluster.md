# A value in one cluster ended the fallback in another

- About: a fallback that another cluster's value ended
- State: fixed
- Commit: 5a84ef24
- Test: `TestOnlyAValueInItsOwnClusterEndsTheFallback`

**Found by** an independent model testing the clients with two clusters.

**How it showed.** A session set a hold in one cluster. Another, which had only rows, fell silent. A read-through call there waited for its whole timeout and failed, where it should have read the database.

**Cause.** All three clients asked whether any of the session's tokens had values, whatever its cluster.

**Fix.** A client with several clusters counts only its own cluster's tokens, as it does with marks. Until it knows its cluster, all count. It costs nothing.

**Tests.** `TestOnlyAValueInItsOwnClusterEndsTheFallback`, and its kin in `marks.test.ts` and `test_clusters.py`.
