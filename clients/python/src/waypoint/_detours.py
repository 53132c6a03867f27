"""Remembers the sessions that only another region could serve, so that their writes go there too.

A region takes a write whose token it cannot cover. Across a cut, that would leave the session with a past that no one
region has, and every read would be refused until the cut heals. Reads still start at home, and so end the detour.
"""

import time
from collections.abc import Sequence
from typing import Any, NamedTuple

from ._io import Word
from ._server import Server

_WRITES = frozenset({"WP.SET", "WP.DEL", "WP.ATOMIC", "WP.FILL"})
_LIFE = 10.0  # so that a session that only writes comes home too
_REMEMBERED = 16384


class Detour(NamedTuple):
    server: Server
    until: float


class Detours:
    """A session is known by the token of its last reply. Threads share this without a lock, since a dict is atomic."""

    def __init__(self) -> None:
        self._by_token: dict[str, Detour] = {}
        self._until = 0.0

    def of(self, words: Sequence[Word]) -> Detour | None:
        if (now := time.monotonic()) >= self._until or words[0] not in _WRITES:
            return None
        found = (self._by_token.get(part) for word in words if isinstance(word, str) for part in word.split("."))
        return next((detour for detour in found if detour and now < detour.until), None)

    def note(self, reply: Any, server: Server, followed: Detour | None) -> None:
        token, now = reply[0] if isinstance(reply, list) and reply else reply, time.monotonic()
        if not isinstance(token, bytes):
            return
        if now >= self._until or len(self._by_token) >= _REMEMBERED:
            self._by_token = {}
        self._until = now + _LIFE
        self._by_token[token.decode().partition(".")[0]] = Detour(server, followed.until if followed else self._until)
