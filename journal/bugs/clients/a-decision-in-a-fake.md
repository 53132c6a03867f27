# A decision in a fake hid a dropped token

- About: a fake that hid a dropped token
- State: fixed
- Commit: f11cfbd8

**Found by** an independent model testing the three fakes.

**How it showed.** A new session counted a request, and then read another session's write. So a test passed although its code dropped the token.

**Cause.** A decision gave its session every write that came before its key's last, in place of those that the last depends on.

**Fix.** Each write keeps its session's past, and a decision takes on only that of the write which it read.

**Cost.** A test that passed only for this reason now fails, as it should.

**Test.** The conformance story "a fake's decision shows only what its key depends on".
