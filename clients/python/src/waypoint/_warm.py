"""One call of warm."""

import math
import time
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import suppress
from typing import NamedTuple

from ._clock import time_in
from ._group import group_key, new_generation, prefix_option
from ._io import Word
from ._load import STANDBY_LAG
from ._region import Backend
from ._token import latest_in
from ._words import Value, key_word, revision_option, value_word
from .errors import WaypointError
from .session import Session, join

_BATCH_ROWS, _BATCH_BYTES = 512, 256 << 10
_LOOK_BACK = 0.25  # how long before a dated row a change counts against it, since clocks disagree
_CLOCK_DOUBT = 0.3  # a little over that


class Row(NamedTuple):
    key: str
    value: Value
    revision: int = 0
    group: str | None = None


class Warmed(NamedTuple):
    cached: int = 0
    """Rows that were filled, or whose keys had values already."""
    skipped: int = 0
    """Rows that may be outdated by a write, an invalidation or a revision, or that repeat a key."""


Progress = Callable[[Warmed], None]


class _Fill(NamedTuple):
    revision: int
    words: list[Word]


class Warmer:
    def __init__(self, backend: Backend, session: Session, expiry: Sequence[Word], progress: Progress | None) -> None:
        self._backend, self._session, self._expiry, self._progress = backend, session, expiry, progress
        # It goes with every row, so that none waits for another.
        self._start = join(session._branches(), backend.several_clusters)
        self._end = self._start  # it covers the rows so far
        self._read_at, self._ticket = 0.0, ""  # when the rows were current, and that as servers are told it
        self._generations: dict[str, bytes | None] = {}
        self._cached = self._rows = 0

    async def run(self, rows: AsyncIterator[Row], age: float | None) -> Warmed:
        if age is not None and not 0 <= age < math.inf:
            raise WaypointError("INVALID", f"the age is {age}; it must be zero or more seconds")
        called = time.monotonic()
        past = await self._end_of_past() if age == 0 else 0
        if age is None:
            with suppress(WaypointError):  # a shard that missed it refuses the rows that it cannot judge
                await self._backend.run(["WP.RETAIN", "STANDBY"])
        if not age:  # the pause keeps what was written or forgotten before the call from counting against it
            await self._backend.sleep(_CLOCK_DOUBT)
        self._read_at = await self._backend.now() - (age or 0)
        if age == 0:  # the rows may have been read before the pause, so every change since the call must count
            since = max(self._read_at - (time.monotonic() - called), past + 2e-6)
            self._read_at = min(self._read_at, since + _LOOK_BACK)
        self._ticket = f"{'~' if age is None else '@'}{math.floor(self._read_at * 1e6)}"
        if age is None:
            self._read_at -= STANDBY_LAG
        batch: dict[bytes, _Fill] = {}  # two rows of a key that raced would cancel each other
        size = 0
        try:
            async for row in rows:
                self._rows += 1
                generation = await self._generation_of(row.group) if row.group else b""
                if generation is None:
                    continue
                value = value_word(generation + value_word(row.value))
                options = [*prefix_option(generation), *self._expiry, *revision_option(row.revision)]
                key = key_word(row.key)
                if key not in batch or batch[key].revision < row.revision:
                    batch[key] = _Fill(row.revision, [*self._fill(key, value, self._start), *options])
                size += len(value)
                if len(batch) == _BATCH_ROWS or size >= _BATCH_BYTES:
                    await self._flush(batch)
                    batch, size = {}, 0
            return await self._flush(batch)
        finally:
            self._session.merge(self._end)

    async def _end_of_past(self) -> float:
        """The time of the session's latest version, which this client's clock may be short of.

        It is zero if that is a fast clock's, and so ahead of a server's too. With no answer, more rows are skipped.
        """
        latest = latest_in(self._start) / 1e6
        if latest <= await self._backend.now():
            return latest
        with suppress(WaypointError):
            if latest <= time_in(await self._backend.run(["TIME"])):
                return latest
        return 0

    def _fill(self, key: bytes, value: bytes, token: str) -> list[Word]:
        return ["WP.FILL", key, value, token, self._ticket]

    async def _flush(self, batch: dict[bytes, _Fill]) -> Warmed:
        self._cached += await self._send([fill.words for fill in batch.values()])
        totals = Warmed(self._cached, self._rows - self._cached)
        if self._progress:
            self._progress(totals)
        return totals

    async def _send(self, fills: Sequence[Sequence[Word]]) -> int:
        """Returns how many were not outdated."""
        tokens: set[str] = set()
        filled = 0
        for reply in await self._backend.run_all(fills):
            if not isinstance(reply, WaypointError):
                tokens.update(reply.decode().split("."))
                filled += 1
            elif reply.code != "STALE":
                raise reply
        self._end = (await self._backend.run(["WP.MERGE", join([self._end, *tokens])])).decode()
        return filled

    async def _generation_of(self, group: str) -> bytes | None:
        """A group's generation, unless the group has been invalidated since the rows were read.

        A fill of its key tells that, and starts a generation if there is none. The second covers the one found.
        """
        if group not in self._generations:
            key, own, found = group_key(group), new_generation(self._read_at - _CLOCK_DOUBT), None
            if await self._send([self._fill(key, own, self._start)]):
                token, found = await self._backend.run(["WP.GET", key, join([self._end])])
                self._end = token.decode()
            current = found and await self._send([self._fill(key, own, join([self._end]))])
            self._generations[group] = found if current else None
        return self._generations[group]
