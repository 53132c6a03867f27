# A response overtook a login or a logout

- About: express-session's calls with no callback
- State: fixed
- Commit: a2de1e2b

**Found by** an independent test of the clients, by a model. 7bc46f7 has it.

**How it showed.** A handler called express-session's `destroy` with no callback, and redirected. In another region the user was still logged in, 29 times of 30. After `save`, 19 of 20 were not logged in.

**Cause.** Only [a stream's first write](a-stream-overtook-a-save.md) waited, and only for saves.

**Fix.** A response's first write and its end wait for any `save`, `destroy` or `regenerate` that is under way. If the header has left by then, the change is a late call like any other: it takes a trailer, or breaks the response off.

**Tests.** "A login's ... is not missed, though its handler does not wait".

**Cost.** Such a response waits for the store, and is chunked unless it has a `Content-Length`.

**Afterwards.** `writableEnded` stayed false during that wait. In an independent test of this fix, by a model, a last handler that went by it sent a second answer, whose length hung the caller. It is now true: "A response whose end waits for a logout says that it has ended".

A further such test hung the caller with a guard on the deprecated `finished`. Node.js's own `write` and `end` go by that field, so it is left alone, and that case of the test is expected to fail.

We tried dropping changes of headers while the end waits, which ended the hang. The next such test found that it also dropped the middleware's own, after `res.json(x).end()`, and the browser then read stale, 20 times of 20. That was worse, and was undone. "A response that is ended twice beside a login has its token" guards against it.

Only the length makes the caller hang. So a waiting end now notes `Content-Length`, and puts it back before it goes on. The second answer's other headers, and `finished` itself, are left alone. "A second answer does not change the length of one that waits for a logout" is now an ordinary test.
