"""What the ASGI middleware must know of FastAPI, which names a request's route in its scope.

A dependency with `yield` ends after the response has been sent, though its commit and its deletes are part of the
request. So the response waits for it. But background tasks run before it ends, and no response may wait for those.
"""

import inspect
from collections.abc import Iterator, Mapping
from typing import Any

from . import _background


def is_unfinished(scope: Mapping[str, Any]) -> bool:
    """Whether the response whose end is being sent should wait for the application to return."""
    ends_later = any(_yields(each.call) and getattr(each, "scope", None) != "function" for each in _dependencies(scope))
    return ends_later and not _takes_background_tasks(scope) and not any(_background.of_callers())


def _takes_background_tasks(scope: Mapping[str, Any]) -> bool:
    return any(each.background_tasks_param_name for each in [*_routes_own(scope), *_dependencies(scope)])


def _routes_own(scope: Mapping[str, Any]) -> list[Any]:
    dependant = getattr(scope.get("route"), "dependant", None)
    return [dependant] if dependant else []


def _dependencies(scope: Mapping[str, Any]) -> Iterator[Any]:
    waiting = _routes_own(scope)
    while waiting:
        dependencies = waiting.pop().dependencies
        waiting += dependencies
        yield from dependencies


def _yields(call: Any) -> bool:
    functions = (call, inspect.unwrap(call), type(call).__call__)
    return any(inspect.isgeneratorfunction(each) or inspect.isasyncgenfunction(each) for each in functions)
