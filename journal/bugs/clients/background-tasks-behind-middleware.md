# Background tasks held a response up, or could not write

- About: tasks that held a response up, or could not write
- State: fixed
- Commit: 127d4cb1

**Found by** an independent test of the middleware's fixes, by a model.

Behind an `@app.middleware("http")`, a FastAPI response with a `yield` dependency waited 3 s for its `background=` task. Behind three of them and GZip, a download's background write got `LATEWRITE`, 79 times of 100.

Each such layer runs the application in another asyncio task. So the response was not on the stack where [we looked for it](a-dependency-that-ends-late.md), and its task could begin before the body's end had reached us.

No ASGI message says that a background task begins, so the middleware wraps the `__call__` of Starlette's two classes. At that moment it sends what it holds. If the end is still on its way, the task runs in a fork of the session. The fork is merged back, for dependencies that end later, but its past is not owed to the caller. A late call of the stream itself still breaks the response off.

Making the task wait for the body's end would be simpler, but hangs behind middleware that holds a body until the application returns.

`test_background.py` shows both. The cost is a patch of another library's classes. A `background=` that is no `BackgroundTask` is still unseen behind such layers.
