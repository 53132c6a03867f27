"""One call of get_or_load or get_or_load_row."""

import random
import secrets
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import Literal, Protocol

from . import _bypass
from ._group import GROUP_PREFIX, began, group_key, new_generation
from ._io import Word
from ._region import Backend
from ._words import Value, revision_option, value_word
from .errors import WaypointError
from .session import Session

Source = Literal["any", "primary"]
"""Which copies of the database a loader may read: also a standby that lags by under a minute, or only the primary."""

Loader = Callable[[Source], Awaitable[tuple[Value, int | None]]]

STANDBY_LAG = 60.0  # how long servers remember a revision, and so how far a standby may lag
_LOADER_PATIENCE = 2.0  # how long a caller waits for others' loads
_MIN_POLL, _MAX_POLL = 0.002, 0.032


class Cache(Protocol):
    """What a load needs of its client."""

    backend: Backend

    async def call_quickly(self, before: Sequence[Word], after: Sequence[Word] = ()) -> list[bytes | None]: ...


class Filler:
    def __init__(self, cache: Cache, key: bytes, expiry: Sequence[Word], load: Loader, source: Source) -> None:
        self._cache, self._key, self._expiry, self._load, self._source = cache, key, expiry, load, source
        self._generation = b""
        self._id = ""  # names the call as the holder of a lease

    async def get(self, group: str | None = None) -> bytes:
        try:
            value, ticket = await self._read(group), None
            if value is None or _bypass.is_marked(Session.current()):
                value, ticket = await self._await_turn()
        except WaypointError as error:
            if not error.retryable:
                raise
            return self._uncached(value_word((await self._load("primary"))[0]))
        if value is not None:
            return value[len(self._generation) :]
        if ticket and ticket.startswith(b"!"):
            self._source = "primary"
        try:
            return await self._load_and_fill(ticket or b"")
        except Exception:
            await self._release()
            raise

    def _uncached(self, row: bytes) -> bytes:
        if not self._key.startswith(GROUP_PREFIX.encode()):
            _bypass.mark(Session.current(), self._key)
        return row

    async def _read(self, group: str | None) -> bytes | None:
        if not group:
            return (await self._cache.call_quickly(["WP.GET", self._key]))[0]
        value, generation = await self._cache.call_quickly(["WP.MGET", self._key, group_key(group)])
        self._generation = generation or await Filler(self._cache, group_key(group), [], self._begin, "primary").get()
        if generation and value is not None and value.startswith(generation):
            return value
        if began(self._generation) > await self._cache.backend.now() - STANDBY_LAG:
            self._source = "primary"  # a standby may lack the change that ended the last generation
        return None

    async def _begin(self, _: Source) -> tuple[bytes, None]:
        return new_generation(await self._cache.backend.now()), None

    async def _await_turn(self) -> list[bytes | None]:
        """The value once another caller has filled it, or else a ticket."""
        self._id = secrets.token_hex(8)
        pause, give_up_at = _MIN_POLL, time.monotonic() + _LOADER_PATIENCE
        while time.monotonic() < give_up_at:
            reply = await self._look_up("LEASE", self._id)
            if reply != [None, None]:
                return reply
            await self._cache.backend.sleep(random.uniform(pause / 2, pause))
            pause = min(2 * pause, _MAX_POLL)
        return await self._look_up()

    async def _release(self) -> None:
        """Lets another caller load at once. If that fails, the lease soon lapses."""
        with suppress(WaypointError):
            await self._look_up("RELEASE", self._id)

    async def _look_up(self, *options: Word) -> list[bytes | None]:
        prefix: list[Word] = ["PREFIX", self._generation] if self._generation else []
        return await self._cache.call_quickly(["WP.LOAD", self._key], [*options, *prefix])

    async def _load_and_fill(self, ticket: bytes) -> bytes:
        """A row that the session may see."""
        known: int | None = None  # once set, a revision that the primary had reached before the load began
        while True:
            loaded, revision = await self._load(self._source)
            value, options = value_word(loaded), [ticket, *self._expiry, *revision_option(revision)]
            if known is not None and (revision or 0) < known:
                raise WaypointError("STALE", f"the primary gave revision {revision}, and the cache knows of {known}")
            try:
                await self._cache.call_quickly(["WP.FILL", self._key, value_word(self._generation + value)], options)
            except WaypointError as error:
                unjudged, stale = error.retryable or error.code == "BADID", error.code == "STALE"
                if not unjudged and not stale and error.code != "OOM":
                    raise
                if (unjudged and self._source != "primary") or (stale and known is None):
                    known, self._source = int(error.detail.partition("known revision ")[2] or 0), "primary"
                    continue
                await self._release()
                return self._uncached(value)
            return value
