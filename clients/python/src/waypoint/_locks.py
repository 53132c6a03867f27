"""Locks that a signal's exception cannot leave held.

Python 3.14 may run a signal's handler just after a `with` statement has taken its lock, and then never releases that.
"""

import functools
import threading
from collections.abc import Callable
from typing import Concatenate, ParamSpec, Protocol, TypeVar

P = ParamSpec("P")
T = TypeVar("T")


class _Guarded(Protocol):
    _lock: "threading.RLock"


G = TypeVar("G", bound=_Guarded)


def holding(lock: "threading.RLock", work: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> T:
    try:
        lock.acquire()
        return work(*args, **kwargs)
    finally:
        try:  # noqa: SIM105, since a handler could run as `suppress` begins
            lock.release()
        except RuntimeError:  # the wait for it was interrupted
            pass


def locked(method: Callable[Concatenate[G, P], T]) -> Callable[Concatenate[G, P], T]:
    """Has a method hold its object's `_lock`."""

    @functools.wraps(method)
    def guarded(self: G, /, *args: P.args, **kwargs: P.kwargs) -> T:
        return holding(self._lock, method, self, *args, **kwargs)

    return guarded
