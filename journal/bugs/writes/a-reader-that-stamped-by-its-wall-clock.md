# A sender that had only read stamped by its wall clock

- About: a Python sender that had only read
- State: replaced by [servers-stamp-messages](../../decisions/protocol/servers-stamp-messages.md)
- Commit: e689dbd0

**Found by** an independent test of the fixes to messages and plain writes, by a model. The last release did not have it.

**How it showed.** A Python sender's wall clock was 200 ms fast. Its message undid a later write of its session in 5 of 5 tries.

**Cause.** A stamp overrules the queue's timestamp, and Python asked for the cluster's time only before a write.

**Fix.** It also asks whenever it reads the map, which its first call does. Go and Node.js already ask when they connect.

**Test.** `test_a_client_that_has_only_read_stamps_by_the_clusters_clock`.

**Cost.** One `TIME` with each reading of the map. A process that has never reached a server still stamps by its wall clock, in every language.
