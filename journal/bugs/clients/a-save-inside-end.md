# A login's cookie lacked the save of its session

- About: a login's cookie that lacked its session's save
- State: replaced in part by [handles-in-nodejs](../../decisions/clients/handles-in-nodejs.md)
- Commit: f43159c0

**Found by** an independent test of the middleware, by a model.

express-session replaces `res.end`. It begins its save, writes all but the body's last byte, and ends once the save is done. That write took the header along, with a token from before the save, and the rest counted as work after the response. So 20 logins of 20 were logged out in the next region.

What other middleware writes between the application's `end` and the real one is now held, if the header has yet to leave. The token then covers the save. The body was whole in memory already, and is copied once. It waits for the save, or for the end of its compression.

Breaking such a response off would have failed every login.

## Streams

If the response had begun before `end`, a browser still missed the save. Counting whatever happens inside `end` would break off every file that is sent behind a store with `touch`.

So the middleware follows `request.session`, and compares it with what was loaded. If it has changed by the first write, it is saved then, and the stream waits for that. express-session sees it as saved, and does not repeat it. If it changes later, the save inside `end` is owed to the caller, and a browser's response is broken off. "A stream whose login changes ... does not miss the save" shows it, with express-session itself. A first version paused the writer at once, which hung a short pipe behind `compression`. It costs two or three more `JSON.stringify` of the data in each request.

## What is left

Other middleware's writes inside the `end` of a stream cannot be told from a `touch`, and a caller without trailers misses them.

The test is "a write that other middleware makes inside the end of a response is not missed". The one for work after a deferred `end` now flushes its header first, so that it still reaches the check at the end.
