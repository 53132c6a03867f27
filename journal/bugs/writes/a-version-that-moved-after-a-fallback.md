# A retry after a fallback was another write

- About: a retry that was another write
- State: fixed
- Commit: ea782e50
- Test: `TestALateCopyAfterAFallbackIsTheSameWrite`

**Found by** an independent test of the commands, by a model.

**How it showed.** A read-through call fell back to the database. The session's next write was hedged past a paused node, and the session wrote the key again. When the node resumed, its copy of the first write replaced the second, everywhere.

**Cause.** A client marks a fallback without a time, and the node that admits the token dates the mark, which raises the token's `Now` to that node's present. The version was taken from the token afterwards. So each copy's version was its time of arrival.

**Fix.** `Submit` keeps `Now` as it was sent, and a write with an ID takes its version from that and the ID alone. Whatever else admission does to a token can no longer reach the version.

Dating the mark without raising `Now` was no option: the token stores the difference between the two. Nor was saving the time in `begin`, which runs again for a call that is held.

**Tests.** `TestALateCopyAfterAFallbackIsTheSameWrite`, in the simulator. Its random clients had never fallen back, and now do so in a third of the schedules.

**Cost.** None.
