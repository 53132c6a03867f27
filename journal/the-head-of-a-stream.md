# An answer to HEAD lacked its dependency's write

**Found by** an independent test of the clients, by a model.

**How it showed.** A FastAPI route with a `yield` dependency answered `HEAD` with a stream. The caller's token lacked what the dependency did at its end.

**Cause.** The header left with the first chunk, and there is no body to break off. It cannot wait for a stream that may never end.

**Fix.** Nobody gets that body, so the stream is closed after its first chunk, and the header [waits for the dependency](a-dependency-that-ends-late.md).

**What stays.** An event stream's header still leaves at once, since its first event may never come, and a generator that never began would not clean up.

**Test.** `test_dependency_comes_back_with_the_head_of_a_stream`, where the event stream is expected to fail.

**Cost.** Middleware sees only that chunk of such a body.
