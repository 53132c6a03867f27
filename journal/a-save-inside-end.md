# A login's cookie lacked the save of its session

**Found by** an independent test of the middleware, by a model.

express-session replaces `res.end`. It begins its save, writes all but the body's last byte, and ends once the save is done. That write took the header along, with a token from before the save, and the rest counted as work after the response. So 20 logins of 20 were logged out in the next region.

What other middleware writes between the application's `end` and the real one is now held, if the header has yet to leave. The token then covers the save. The body was whole in memory already, and is copied once. It waits for the save, or for the end of its compression.

Breaking such a response off would have failed every login.

## What is left

If the response had begun before `end`, a caller without trailers still misses the save. Counting it would break off every file that is sent behind a store with `touch`. Such a handler must call `req.session.save` before it streams.

The test is "a write that other middleware makes inside the end of a response is not missed". The one for work after a deferred `end` now flushes its header first, so that it still reaches the check at the end.
