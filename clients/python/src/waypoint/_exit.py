"""Finishes a `with` statement whose `__exit__` never began.

The interpreter may run a signal's handler as it enters that method, before any `try`. But the statement looks the
method up just before it calls `__enter__`, and lets it go as it ends, which a weak reference shows.
"""

import threading
import weakref
from collections.abc import Callable
from functools import partial
from typing import Any

_last = threading.local()


class Watched:
    """Decorates an `__exit__`."""

    def __init__(self, function: Callable[..., None]) -> None:
        self._function = function

    def __get__(self, manager: object, _: type | None = None) -> Callable[..., None]:
        if manager is None:
            return self._function
        method = partial(self._function, manager)  # Python 3.14 lets a bound method go before it runs
        _last.looked_up = weakref.ref(method)
        return method


def at_end(manager: object, finish: Callable[[], None]) -> object:
    """Is for `__enter__`. If a `with` statement called that, its end calls `finish`, so long as the result is kept."""
    method: Any = vars(_last).pop("looked_up", lambda: None)()
    return weakref.ref(method, lambda _: finish()) if method and method.args[0] is manager else None
