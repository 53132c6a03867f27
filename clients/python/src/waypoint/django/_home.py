"""Decisions that `get_or_set` can do without, so that a cut from the home costs its misses little."""

import time
from typing import Any
from weakref import WeakKeyDictionary

from .._commands import Commands
from .._io import Word, finish
from ..errors import WaypointError
from ..session import Session

_REST = 5.0  # seconds; a page may have many misses
_resting_until: WeakKeyDictionary[Commands, float] = WeakKeyDictionary()


def decide_soon(commands: Commands, key: str, *command: Word, session: Session | None = None) -> Any:
    """Gives up as soon as a read-through call would fall back, and at once if the last one did just now."""
    if time.monotonic() < _resting_until.get(commands, 0):
        raise WaypointError("TRYAGAIN", "a key's home was out of reach just now")
    try:
        return finish(commands.do(key, command, None, quick=True, session=session))
    except WaypointError as error:
        if error.retryable:
            _resting_until[commands] = time.monotonic() + _REST
        raise
