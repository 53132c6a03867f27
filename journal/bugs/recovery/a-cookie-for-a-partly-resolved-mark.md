# Python's cookie for a partly resolved mark

- About: a cookie that got `BADTOKEN`
- State: fixed
- Commit: 9f0050e4

**Found by** an independent model testing the clients with two clusters.

**How it showed.** A browser got the cookie `wp.open-but-38f4f757-c`. Its next request got `BADTOKEN`, which removed its other cookies too.

**Cause.** Python took `open-but-`, which is what one cluster leaves of the mark for everywhere, for the mark of a region. So it added a cookie's suffix. A stream's receiver also renewed it after each read.

**Fix.** Python tells the two apart, as Go and Node.js do. It costs nothing.

**Test.** `test_mark_that_one_cluster_has_resolved_is_no_regions`.
