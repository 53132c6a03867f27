"""Tells the ASGI middleware when a Starlette response begins its background tasks.

No ASGI message says so. Behind an `@app.middleware("http")` they run in another asyncio task, and may begin before
the response has come as far as our middleware. So their `__call__` is wrapped, which does nothing outside a request.
"""

import functools
import inspect
import sys
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from itertools import chain
from typing import Any

Listener = Callable[[], Awaitable[None]]

_listeners: ContextVar[tuple[list[Listener], ...]] = ContextVar("waypoint.background", default=())
"""A request's list is emptied at its end, since the connection's next request may inherit its context."""


@contextmanager
def announced_to(listener: Listener) -> Iterator[None]:
    """Has the responses that are sent from here call `listener` before their background tasks."""
    if module := sys.modules.get("starlette.background"):
        _wrap(module.BackgroundTask)
        _wrap(module.BackgroundTasks)
    own = [listener]
    before = _listeners.set((own, *filter(None, _listeners.get())))
    try:
        yield
    finally:
        own.clear()
        _listeners.reset(before)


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
        # One that is no response's is run by a handler, as part of its work.
        if has_work(task) and any(task is background for background in of_callers()):
            for listener in chain(*_listeners.get()):
                await listener()
        await call(task)

    kind.__call__ = wrapped
