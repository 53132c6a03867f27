"""A fake cache for unit tests, which needs no cluster."""

import math
import re
import threading
from collections.abc import Sequence
from typing import Any, NamedTuple

from ._commands import Commands
from ._io import Word
from ._region import Write
from .client import AsyncClient, Client
from .errors import WaypointError


class Fake:
    """A cache that is as stale as Waypoint is allowed to be.

    A session sees a write only if its token covers it, or after `settle`. So code that drops a token reads the old
    value every time, where a real cluster would show it now and then.
    """

    def __init__(self) -> None:
        self._model = _Model()
        self.client, self.async_client = Client(["fake:0"]), AsyncClient(["fake:0"])
        self.client._commands = self.async_client._commands = Commands(self._model, trace=None)

    def settle(self) -> None:
        """Shows the writes so far to every session, as replication does in time."""
        self._model.settled = (1 << len(self._model.writes)) - 1

    def advance(self, seconds: float) -> None:
        """Lets time pass for TTLs. Nothing expires otherwise."""
        self._model.now += seconds


class _Write(NamedTuple):
    key: Word
    value: Word | None
    expires: float


_EVERY_WRITE = -1


class _Model:
    """Answers a client's commands. A past is a set of writes, with a bit for each, and a token spells one out."""

    def __init__(self) -> None:
        self.writes: list[_Write] = []
        self.settled = 0  # the past of every session
        self.now = 0.0
        self._lock = threading.Lock()

    def round_trip(self) -> float:
        return 0

    async def close(self) -> None:
        pass

    async def run(self, words: Sequence[Word], write: Write | None = None) -> Any:
        with self._lock:
            return self._answer(words)

    def _answer(self, words: Sequence[Word]) -> Any:
        match words:
            case ["WP.GET" | "WP.MGET", *keys, token]:
                return [_token(_past(token)), *(self._value(self._newest(key, _past(token))) for key in keys)]
            case ["WP.LOAD", key, token]:
                seen = self._newest(key, _past(token))
                return [_token(_past(token)), self._value(seen), b"%d" % seen]  # the ticket is the write that it saw
            case ["WP.SET", key, value, token, *options]:
                return _token(_past(token) | self._store(key, value, options))
            case ["WP.DEL", key, token]:
                return _token(_past(token) | self._store(key, None, []))
            case ["WP.FILL", key, value, token, ticket, *options]:
                raced = int(ticket) != self._newest(key, _EVERY_WRITE)
                return _token(_past(token) | (0 if raced else self._store(key, value, options)))
            case ["WP.MERGE", token]:
                return _token(_past(token))
            case ["MGET", *keys]:
                return [self._value(self._newest(key, _EVERY_WRITE)) for key in keys]
            case ["SET", key, value, *options]:
                return self._store(key, value, options)
            case ["DEL", key]:
                return self._store(key, None, [])
        raise WaypointError("ERR", f"the fake has no {words[0]!r}")

    def _store(self, key: Word, value: Word | None, options: Sequence[Word]) -> int:
        """Returns the write's bit."""
        ttl = int(options[options.index("PX") + 1]) / 1000 if "PX" in options else math.inf
        self.writes.append(_Write(key, value, self.now + ttl))
        return 1 << (len(self.writes) - 1)

    def _newest(self, key: Word, past: int) -> int:
        """The place of the last visible write of a key, or -1."""
        visible = past | self.settled
        return max((i for i, write in enumerate(self.writes) if write.key == key and visible >> i & 1), default=-1)

    def _value(self, place: int) -> Word | None:
        return self.writes[place].value if place >= 0 and self.writes[place].expires > self.now else None


def _token(past: int) -> bytes:
    return b"fake-%x" % past


def _past(tokens: Word) -> int:
    past = 0
    for token in str(tokens).split("."):
        bits = re.fullmatch(r"new|fake-([\da-f]+)", token)
        if not bits:
            raise WaypointError("BADTOKEN", "the token is not from a fake")
        past |= int(bits[1] or "0", 16)
    return past
