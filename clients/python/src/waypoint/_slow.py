"""Remembers which calls are slow by nature, such as those on a far region's keys, so that they need no early PING.

Each thread has its own connection, and many threads' PINGs would keep the interpreter from other calls. See
journal/decisions/clients/python-threads-beside-far-calls.md.
"""

from collections.abc import Sequence

from ._resp import Word

_SLOW = 0.03
_REMEMBERED = 4096


class SlowCalls:
    """A call is known by its command and first key. Threads share this without a lock, since a dict is atomic."""

    def __init__(self) -> None:
        self._last_two: dict[tuple[Word, ...], tuple[float, float]] = {}

    def usual(self, words: Sequence[Word]) -> float:
        """How many seconds the call should take. It is 0 unless the last two were slow, since one may be a stall."""
        return min(self._last_two.get(tuple(words[:2]), (0.0,)))

    def note(self, words: Sequence[Word], took: float) -> None:
        call = tuple(words[:2])
        if took < _SLOW:
            self._last_two.pop(call, None)
            return
        if len(self._last_two) >= _REMEMBERED:
            self._last_two = {}
        self._last_two[call] = self._last_two.get(call, (0.0,))[-1], took
