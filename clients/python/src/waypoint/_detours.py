"""Remembers the sessions that only another region could serve, so that their next calls go there too.

A region takes a write whose token it cannot cover. Across a cut, that would leave the session with a past that no one
region has, and every read would be refused until the cut heals. So writes keep to a detour for longer than reads,
which only save a refusal by it, and end it once home can answer them.
"""

import time
from collections.abc import Sequence
from typing import Any, NamedTuple

from ._io import Word
from ._server import Server

_WRITES = frozenset({"WP.SET", "WP.DEL", "WP.ATOMIC", "WP.DO", "WP.FILL"})
_READS_FOLLOW, _WRITES_FOLLOW = 1.0, 10.0  # for how long after home refused
_REMEMBERED = 16384


class Detour(NamedTuple):
    server: Server
    since: float


class Detours:
    """A session is known by the token of its last reply. Threads share this without a lock, since a dict is atomic."""

    def __init__(self) -> None:
        self._by_token: dict[str, Detour] = {}
        self._until = 0.0

    def of(self, words: Sequence[Word]) -> Detour | None:
        if (now := time.monotonic()) >= self._until:
            return None
        life = _WRITES_FOLLOW if words[0] in _WRITES else _READS_FOLLOW
        found = (self._by_token.get(part) for word in words if isinstance(word, str) for part in word.split("."))
        return next((detour for detour in found if detour and now < detour.since + life), None)

    def note(self, reply: Any, server: Server, followed: Detour | None) -> None:
        token, now = reply[0] if isinstance(reply, list) and reply else reply, time.monotonic()
        if not isinstance(token, bytes):
            return
        if now >= self._until or len(self._by_token) >= _REMEMBERED:
            self._by_token = {}
        self._until = now + _WRITES_FOLLOW
        self._by_token[token.decode().partition(".")[0]] = Detour(server, followed.since if followed else now)
