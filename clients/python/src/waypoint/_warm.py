"""One call of warm.

It gets each batch's tickets before its rows are read, so a row loses to every write that it may not reflect.
"""

from collections.abc import AsyncIterable, AsyncIterator, Awaitable, Callable, Iterable, Mapping, Sequence
from typing import Any, NamedTuple, NoReturn

from ._group import group_key, new_generation, prefix_option
from ._io import Word
from ._load import Group, Source
from ._region import Backend
from ._words import Value, key_word, revision_option, value_word
from .errors import WaypointError
from .session import Session, join

_BATCH_KEYS, _BATCH_BYTES = 256, 256 << 10


def Row(*_: object, **__: object) -> NoReturn:
    """Tells a program that gives rows to `warm` how to upgrade."""
    raise WaypointError("INVALID", "warm no longer takes rows; call warm(keys, load), as for get_or_load_rows")


class Warmed(NamedTuple):
    cached: int = 0
    """Keys that were filled, or had values already."""
    skipped: int = 0
    """Keys that have no row, or one below a revision that the cache knows of, or are repeated."""


Progress = Callable[[Warmed], None]
Keys = Iterable[str] | AsyncIterable[str]
WarmedRows = Mapping[str, tuple[Value, int]]
WarmLoader = Callable[[Source, list[str]], Awaitable[WarmedRows]]


def no_loader(source: Source, keys: list[str]) -> NoReturn:
    """The default loader of `warm`, so that a call without one is told how to upgrade."""
    Row()


class _Miss(NamedTuple):
    generation: bytes
    token: str
    ticket: bytes


class Warmer:
    def __init__(
        self, backend: Backend, session: Session, load: WarmLoader, expiry: Sequence[Word], group: Group
    ) -> None:
        self._backend, self._session, self._load, self._expiry, self._group = backend, session, load, expiry, group
        # Every batch begins from it, so that none waits for another.
        self._start = join(session._branches(), backend.several_clusters)
        self._tokens = {self._start}  # they cover the replies so far

    async def run(self, keys: Keys, progress: Progress | None) -> Warmed:
        if isinstance(keys, str):
            raise WaypointError("INVALID", "warm takes a list of keys")
        totals, end = Warmed(), self._start
        try:
            async for batch in _batches(keys):
                cached = await self._warm(list(dict.fromkeys(batch)))
                end = (await self._backend.run(["WP.MERGE", join(list(self._tokens))])).decode()
                self._tokens = {end}
                totals = Warmed(totals.cached + cached, totals.skipped + len(batch) - cached)
                if progress:
                    progress(totals)
        finally:
            self._session.merge(end)
        return totals

    async def _warm(self, keys: list[str]) -> int:
        """Returns how many of the keys had values, or were given them."""
        misses = await self._look_up(keys)
        rows = await self._load("primary", list(misses)) if misses else {}
        cached, size = len(keys) - len(misses), 0
        fills: list[list[Word]] = []
        for key, miss in misses.items():
            if key not in rows:
                continue
            value = value_word(miss.generation + value_word(rows[key][0]))
            options = [*self._expiry, *revision_option(rows[key][1] or None)]
            fills.append(["WP.FILL", key_word(key), value, miss.token, miss.ticket, *options])
            size += len(value)
            if size >= _BATCH_BYTES:
                cached, fills, size = cached + len(await self._send(fills)), [], 0
        return cached + len(await self._send(fills))

    async def _look_up(self, keys: list[str]) -> dict[str, _Miss]:
        groups = [self._group(key) if callable(self._group) else self._group for key in keys]
        generations = {group: await self._generation_of(group) for group in set(groups)}
        loads: list[list[Word]] = []
        for key, group in zip(keys, groups, strict=True):
            generation, past = generations[group]
            loads.append(["WP.LOAD", key_word(key), past, *prefix_option(generation)])
        return {
            key: _Miss(generations[group][0], join([token.decode()]), ticket)
            for key, group, (token, value, ticket) in zip(keys, groups, await self._send(loads), strict=True)
            if ticket and value is None
        }

    async def _generation_of(self, group: str | None) -> tuple[bytes, str]:
        """A group's generation, which is started if there is none, and a token that covers it."""
        if not group:
            return b"", self._start
        token, generation, ticket = await self._backend.run(["WP.LOAD", group_key(group), self._start])
        if generation is None:
            generation = new_generation(await self._backend.now())
            token = await self._backend.run(["WP.FILL", group_key(group), generation, join([token.decode()]), ticket])
        return generation, join([token.decode()])

    async def _send(self, commands: Sequence[Sequence[Word]]) -> list[Any]:
        """Returns the replies, but for those that are STALE."""
        replies = []
        for reply in await self._backend.run_all(commands):
            if not isinstance(reply, WaypointError):
                self._tokens.update((reply[0] if isinstance(reply, list) else reply).decode().split("."))
                replies.append(reply)
            elif reply.code != "STALE":
                raise reply
        return replies


async def _batches(keys: Keys) -> AsyncIterator[list[str]]:
    batch: list[str] = []
    async for key in keys if isinstance(keys, AsyncIterable) else _pulled(keys):
        batch.append(key)
        if len(batch) == _BATCH_KEYS:
            yield batch
            batch = []
    if batch:
        yield batch


async def _pulled(keys: Iterable[str]) -> AsyncIterator[str]:
    for key in keys:
        yield key
