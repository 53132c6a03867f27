# An answer to HEAD lacked its dependency's write

- About: a dependency's write after an answer to HEAD
- State: open
- Commit: dbc62880

**Found by** an independent test of the clients, by a model.

**How it showed.** A FastAPI route with a `yield` dependency answered `HEAD` with a stream. The caller's token lacked what the dependency did at its end.

**Cause.** The header left with the first chunk, and there is no body to break off. It cannot wait for a stream that may never end.

**Tried and undone:** closing the stream after its first chunk, since nobody gets that body, so that the header could [wait for the dependency](a-dependency-that-ends-late.md). Another independent test, by a model, showed harm to routes that never use the cache. A generator's code after its first `yield` never ran, so it leaked what it held, and a response with no `body_iterator` got 500. To run the whole stream instead would hang an endless one.

**Open.** `test_dependency_comes_back_with_the_head_of_a_stream` is expected to fail. `Depends(..., scope="function")` avoids it.
