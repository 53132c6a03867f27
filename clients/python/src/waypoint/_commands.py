"""The cache's calls, written once for Client and AsyncClient."""

import math
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from datetime import timedelta
from typing import Any

from ._io import Word
from ._region import Backend, Write
from .errors import WaypointError
from .session import Session, join

Value = str | bytes
TTL = float | timedelta | None

_MAX_KEY_BYTES = 4096
_MAX_VALUE_BYTES = 4 << 20
_MAX_KEYS = 4096
_FEW_TOKENS = 8  # how many a session may hold before they are merged
_MAX_JOINED = 64  # how many go in one WP.MERGE


@dataclass(frozen=True)
class Call:
    """A call that has ended. It names no key, since keys often hold session IDs."""

    command: str
    start_ns: int
    """By time.time_ns."""
    waited: float
    """How many seconds longer the call took than the quickest round trip.

    For a read that is the wait for the token's writes, plus any forwarding, queueing and retries.
    """
    error: BaseException | None


class Commands:
    def __init__(self, backend: Backend, trace: Callable[[Call], None] | None) -> None:
        self.backend, self._trace = backend, trace

    async def get(self, key: str) -> bytes | None:
        return (await self._call(["WP.GET", _key(key)]))[0]

    async def mget(self, keys: Sequence[str]) -> list[bytes | None]:
        if isinstance(keys, str) or len(keys) > _MAX_KEYS:
            raise WaypointError("INVALID", f"mget takes a list of up to {_MAX_KEYS} keys")
        return await self._call(["WP.MGET", *map(_key, keys)]) if keys else []

    async def set(self, key: str, value: Value, ttl: TTL) -> None:
        millis = _millis(ttl)
        session = _writing_session()
        await self.compact(session)
        sent = session._branches()
        write = Write(millis / 1000 if millis else math.inf, lapsed=["WP.DEL", _key(key), join(sent)])
        await self._exchange(session, sent, ["WP.SET", _key(key), _value(value), join(sent), *_px(millis)], write)

    async def delete(self, key: str) -> None:
        _writing_session()
        await self._call(["WP.DEL", _key(key)], write=Write())

    async def get_or_load(self, key: str, load: Callable[[], Awaitable[Value]], ttl: TTL) -> bytes:
        expiry = _px(_millis(ttl))
        cached, ticket = await self._call(["WP.LOAD", _key(key)])
        if cached is not None:
            return cached
        value = _value(await load())
        try:
            await self._call(["WP.FILL", _key(key), value], [ticket or b"", *expiry])
        except WaypointError as error:
            if not error.retryable and error.code not in ("BADID", "OOM"):
                raise
        return value

    async def compact(self, session: Session) -> None:
        """Keeps a session's token short after a wide fan-out. In an outage it stays long, which is still right."""
        while len(branches := session._branches()) > _FEW_TOKENS:
            sent = branches[:_MAX_JOINED]
            try:
                session._advance(sent, (await self.backend.run(["WP.MERGE", join(sent)])).decode())
            except WaypointError as error:
                if error.retryable:
                    return
                raise

    async def run(self, words: Sequence[Word], write: Write | None = None) -> Any:
        if self._trace is None:
            return await self.backend.run(words, write)
        start_ns, began = time.time_ns(), time.monotonic()
        try:
            reply = await self.backend.run(words, write)
        except BaseException as error:
            self._trace(Call(str(words[0]), start_ns, time.monotonic() - began, error))
            raise
        self._trace(Call(str(words[0]), start_ns, max(time.monotonic() - began - self.backend.round_trip(), 0), None))
        return reply

    async def _call(
        self, before: Sequence[Word], after: Sequence[Word] = (), write: Write | None = None
    ) -> list[bytes | None]:
        """Runs "before... token after..." in the current session."""
        session = Session.current()
        await self.compact(session)
        sent = session._branches()
        return await self._exchange(session, sent, [*before, join(sent), *after], write)

    async def _exchange(
        self, session: Session, sent: Sequence[str], words: Sequence[Word], write: Write | None
    ) -> list[bytes | None]:
        """Moves the session past the reply, and returns what follows its token."""
        reply = await self.run(words, write)
        token, *values = reply if isinstance(reply, list) else [reply]
        session._advance(sent, token.decode())
        with suppress(WaypointError):  # the call has succeeded, and the next one reports a bad branch
            await self.compact(session)
        return values


def _writing_session() -> Session:
    session = Session.current()
    if session._streaming:
        raise WaypointError(
            "LATEWRITE",
            "the response has begun, so the caller would never learn of this write; "
            "write before the first chunk, or inside `with Session.current().fork():`",
        )
    return session


def _key(key: str) -> bytes:
    return _bytes("key", key, _MAX_KEY_BYTES)


def _value(value: Value) -> bytes:
    return _bytes("value", value, _MAX_VALUE_BYTES)


def _bytes(what: str, text: object, limit: int) -> bytes:
    data = text.encode() if isinstance(text, str) else text
    if not isinstance(data, bytes):
        raise WaypointError("INVALID", f"a {what} must be str or bytes, not {type(text).__name__}")
    if len(data) > limit:
        raise WaypointError("INVALID", f"a {what} of {len(data)} bytes is over the limit of {limit}")
    return data


def _millis(ttl: TTL) -> int | None:
    if ttl is None:
        return None
    seconds = ttl.total_seconds() if isinstance(ttl, timedelta) else ttl
    if not 0 < seconds < math.inf:
        raise WaypointError("INVALID", f"the TTL is {ttl}; it must be positive, or None for no expiry")
    return math.ceil(seconds * 1000)


def _px(millis: int | None) -> list[Word]:
    return ["PX", millis] if millis else []
