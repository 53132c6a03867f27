"""Remembers which reads have large replies, since a read's size is not known before it is sent."""

from collections.abc import Sequence
from typing import Any

from ._io import Word

LARGE = 32 << 10
"""The size from which a command or a reply would hold up others."""

_REMEMBERED = 4096


class LargeReads:
    """A read is known by its command and first key. Threads share this without a lock, since a set is atomic."""

    def __init__(self) -> None:
        self._reads: set[tuple[Word, ...]] = set()

    def expects(self, words: Sequence[Word]) -> bool:
        return tuple(words[:2]) in self._reads

    def note(self, words: Sequence[Word], reply: Any) -> None:
        if not isinstance(reply, list):
            return
        if _bytes_in(reply) < LARGE:
            self._reads.discard(tuple(words[:2]))
            return
        if len(self._reads) >= _REMEMBERED:
            self._reads = set()
        self._reads.add(tuple(words[:2]))


def _bytes_in(reply: list[Any]) -> int:
    return sum(
        len(part) if isinstance(part, bytes) else _bytes_in(part) if isinstance(part, list) else 0 for part in reply
    )
