# FastAPI's dependencies wrote after the response

- About: FastAPI's writes after the response
- State: open
- Commit: 518da3b1

**Found by** a reading of the project's own records, by a model.

A dependency with `yield` ends after the response has been sent. One that commits and deletes keys there left the caller a token without the delete, and only the manual warned of it.

Refusing that delete would be worse: the caller has its 200, and the old row stays cached. So the ASGI middleware holds the end of such a route's response until the application returns. If the body is not streamed, its token then covers the dependency. If it is, a session that has moved [breaks it off](calls-after-the-header.md).

FastAPI runs background tasks before it ends those dependencies, and no response may wait for them. So a response that has any is not held. Ending the dependencies first would take from the tasks what those lend them, and refusing a dependency's delete would leave the old row cached, so this stays open. Its dependency is work after the response, and still needs `scope="function"`. Behind an `@app.middleware("http")` that shows only [as the task begins](background-tasks-behind-middleware.md).

## Dependencies that the route does not name

An independent test of the clients, by a model, found that the 200 left early for a dependency in `dependency_overrides`, a `partial` of a callable object, behind middleware that copies the scope, and with a `BackgroundTasks` that stayed empty. We had guessed from the route's declared dependencies. Now the middleware looks at the exit stacks in the scope that the response itself is given, for which it wraps the `__call__` of Starlette's responses. `test_dependency_comes_back_with_a_whole_response` shows them.

## Tests and cost

`test_response_waits_for_a_dependency` and `test_response_waits_for_no_background_task` show both sides. Such a response is later by as long as its dependencies take to end.
