"""Has the callers in all regions fill a key one at a time, since racing fills that differ cancel each other.

The turn is a hold at the key's home. Its release follows the fill in one session, so whoever takes the next turn can
read that fill. Its calls are made in forks, so that the caller's own past gains nothing of the home's.
"""

import secrets
import time
from contextlib import suppress

from .._commands import Commands
from .._health import backoff
from .._io import finish
from .._words import key_word
from ..errors import WaypointError
from ..session import Session
from ._home import decide_soon

_TERM_MS = 2000  # for a read and a fill; the callable has run by then
_FIRST_PAUSE = 0.002


class Turn:
    """If the home is out of reach or full, the caller goes on without one."""

    def __init__(self, commands: Commands, name: str) -> None:
        self._commands, self._name, self._key = commands, name, f"{name}:waypoint-turn"
        self._holder: str | None = None

    def take(self) -> tuple[bytes, Session] | None:
        """Returns any value that an earlier turn has left, and the session that has read it."""
        self._holder = holder = self._holder or secrets.token_hex(8)
        fork, began, tries = Session.current().fork(), time.monotonic(), 0
        with suppress(WaypointError):
            while True:
                held_by = decide_soon(
                    self._commands, self._key, "SET", holder, "NX", "GET", "PX", _TERM_MS, session=fork
                )
                if stored := finish(self._commands.call_quickly(["WP.GET", key_word(self._name)], session=fork))[0]:
                    return stored, fork
                if held_by in (None, holder.encode()) or time.monotonic() - began > 2 * _TERM_MS / 1000:
                    return None
                time.sleep(backoff(_FIRST_PAUSE, tries := tries + 1))
        return None

    def release(self) -> None:
        if self._holder:
            with suppress(WaypointError):  # it then soon lapses
                decide_soon(self._commands, self._key, "DELIFEQ", self._holder, session=Session.current().fork())
