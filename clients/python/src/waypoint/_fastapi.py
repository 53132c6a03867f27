"""What the ASGI middleware must know of FastAPI.

A dependency with `yield` ends after the response has been sent, though its commit and its deletes are part of the
request. So the response waits for it. But background tasks run before it ends, and no response may wait for those.

Such a dependency is on an exit stack in the request's scope. Middleware may copy the scope, or run the route in another
asyncio task, so the `__call__` of Starlette's responses is wrapped. That does nothing outside our middleware.
"""

import functools
import sys
from collections.abc import Mapping, MutableMapping
from contextlib import AsyncExitStack
from typing import Any

from . import _background

_WATCHERS = "waypoint.routes"
_SPARE_BYTES = 1 << 20  # for a file, and for what middleware adds to a body


class Route:
    """What is known of the route that answers one request."""

    def __init__(self, scope: MutableMapping[str, Any]) -> None:
        self._scope, self._has_dependency, self._has_tasks = scope, False, False
        self.whole_bytes = 0
        """How much of the body to hold for the dependency. Middleware may send in parts one that is no stream."""
        scope[_WATCHERS] = (*scope.get(_WATCHERS, ()), self)
        if module := sys.modules.get("starlette.responses"):
            _wrap(module.Response, whole=True)
            _wrap(module.FileResponse, whole=True)
            _wrap(module.StreamingResponse, whole=False)

    def is_unfinished(self) -> bool:
        """Whether the response that is being sent should wait for the application to return."""
        self._look_in(self._scope)  # a response of another class has told us nothing
        if not self._has_dependency or self._has_tasks:
            return False
        return not any(map(_background.has_work, _background.of_callers()))

    def _look_in(self, scope: Mapping[str, Any]) -> None:
        # It is remembered, since a dependency leaves its stack as it begins to end.
        stacks = [value for value in scope.values() if isinstance(value, AsyncExitStack)]
        self._has_dependency |= any(vars(stack)["_exit_callbacks"] for stack in stacks)

    def _note(self, response: Any, scope: Mapping[str, Any], whole: bool) -> None:
        self._look_in(scope)
        self._has_tasks |= _background.has_work(getattr(response, "background", None))
        self.whole_bytes = len(getattr(response, "body", b"")) + _SPARE_BYTES if whole else 0


@functools.cache
def _wrap(kind: Any, whole: bool) -> None:
    call = kind.__call__

    @functools.wraps(call)
    async def wrapped(response: Any, scope: Mapping[str, Any], receive: Any, send: Any) -> None:
        for route in scope.get(_WATCHERS, ()):
            route._note(response, scope, whole)
        await call(response, scope, receive, send)

    kind.__call__ = wrapped
