# An opener's token in later responses

- About: a Node.js pool that spread one request's token
- State: fixed
- Commit: 6df116be

**Found by** an independent test of the clients, by a model.

**How it showed.** In Node.js, a request from across a cut opened a pool's connection. Every later response from that connection's callbacks carried its token, and 20 of 20 other sessions got `TRYAGAIN`. 7bc46f7 does not have it.

**Cause.** A response took on the past of whichever request's context answered it, [in case the cache had been used there](sessions-in-pools.md).

**Fix.** It does not if that session is withheld there, and nothing has used it since this request began.

**Test.** "A pool's callback gives a later caller nothing of its idle opener's past".

**Cost.** None. A request that overlaps the opener's own cache calls still takes its past.

**What it broke.** An independent test of this fix, by a model, had a request answer 202 and work on over a connection of its own, whose callback then ended another session's long poll. That looks like an idle opener, so the poll's caller read stale, 20 times of 20. `AsyncResource.bind` avoids it. We kept the fix, since without it one caller's bad token gets every later caller of an ordinary pool refused. "A job's own callback gives its past to a later long poll" is expected to fail.
