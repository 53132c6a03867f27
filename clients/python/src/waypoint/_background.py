"""Tells the ASGI middleware when a Starlette response begins its background tasks.

No ASGI message says so. Behind an `@app.middleware("http")` they run in another asyncio task, and may begin before
the response has come as far as our middleware. So their `__call__` is wrapped, which does nothing outside a request.
"""

import functools
import inspect
import sys
from collections.abc import Callable, Iterator
from contextlib import AbstractAsyncContextManager, AsyncExitStack, contextmanager
from contextvars import ContextVar
from itertools import chain
from typing import Any

Around = Callable[[], AbstractAsyncContextManager[None]]

_arounds: ContextVar[tuple[list[Around], ...]] = ContextVar("waypoint.background", default=())
"""A request's list is emptied at its end, since the connection's next request may inherit its context."""


@contextmanager
def run_inside(around: Around) -> Iterator[None]:
    """Has the background tasks of responses that are sent from here run inside `around()`."""
    if module := sys.modules.get("starlette.background"):
        _wrap(module.BackgroundTask)
        _wrap(module.BackgroundTasks)
    own = [around]
    before = _arounds.set((own, *filter(None, _arounds.get())))
    try:
        yield
    finally:
        own.clear()
        _arounds.reset(before)


def has_work(background: Any) -> bool:
    """FastAPI gives a response its route's `BackgroundTasks` even if none were added."""
    return background is not None and bool(getattr(background, "tasks", True))


def of_callers() -> Iterator[Any]:
    """The `background` of each response that has called this, directly or not."""
    frame = inspect.currentframe()
    while frame:
        if frame.f_code.co_name in ("__call__", "stream_response"):
            response = frame.f_locals.get("self")
            if any(kind.__module__ == "starlette.responses" for kind in type(response).__mro__):
                yield getattr(response, "background", None)
        frame = frame.f_back


@functools.cache
def _wrap(kind: Any) -> None:
    call = kind.__call__

    @functools.wraps(call)
    async def wrapped(task: Any) -> None:
        async with AsyncExitStack() as stack:
            # One that is no response's is run by a handler, as part of its work.
            if has_work(task) and any(task is background for background in of_callers()):
                for around in chain(*_arounds.get()):
                    await stack.enter_async_context(around())
            await call(task)

    kind.__call__ = wrapped
