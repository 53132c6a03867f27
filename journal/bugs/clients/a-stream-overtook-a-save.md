# A stream overtook a login's save

- About: a login that was saved with no callback
- State: fixed
- Commit: 6867c80a

**Found by** an independent test of the clients, by a model.

**How it showed.** A Node.js handler called `session.save()` with no callback, and then streamed. The response was broken off, 20 times of 20, or with `sendFile` the next request was not logged in, 15 of 20.

**The cause.** The data counted as saved once a save had begun, so the header did not wait.

**The fix.** The first write waits for every save that is under way. That wait is the only cost.

**Test.** "A login that is still being saved before a stream is saved once at most, and in its turn".

**Afterwards.** An independent test of this fix, by a model, ended the process with a write that was guarded by `writableEnded`, which stayed false while `end` waited. Such a write is now dropped. It also found that a whole answer waits for no `save` or `destroy` that its handler does not, which has [a fix of its own](a-logout-that-was-not-awaited.md).
