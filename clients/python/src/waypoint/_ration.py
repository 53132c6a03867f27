"""Limits the extra copies of large commands.

A slow link looks like silence, and copies would take it from the commands that are still on their way. So copies draw
on a small rate. One that is answered first, or fails, shows that the link had room, and gives its share back.
"""

import math

_RATE = 1 << 20  # bytes a second
_AHEAD = 0.25  # for how long it may be drawn on in advance
ASK_AGAIN = 0.005


class Ration:
    """Threads share it without a lock, since a lost update costs one copy."""

    def __init__(self) -> None:
        self._used_until = -math.inf

    def has_room(self, now: float) -> bool:
        return self._used_until < now + _AHEAD

    def take(self, size: int, now: float) -> None:
        self._used_until = max(self._used_until, now) + size / _RATE

    def give_back(self, size: int) -> None:
        self._used_until -= size / _RATE


class Rations:
    """Later copies often go back to the silent server, so they must not use up the ration of others' second copies."""

    def __init__(self) -> None:
        self._second, self._later = Ration(), Ration()

    def after(self, copies: int) -> Ration:
        """The one for a command that has so many copies on their way."""
        return self._second if copies == 1 else self._later
