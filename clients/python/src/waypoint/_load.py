"""One read-through call."""

import math
import random
import secrets
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Literal, Protocol

from ._bypass import Fallbacks, is_marked, mark
from ._group import GROUP_PREFIX, began, group_key, new_generation, prefix_option
from ._io import Word
from ._lease import PATIENCE, RENEW_EVERY, Renewer
from ._region import Backend
from ._words import MAX_KEYS, Value, key_word, px_option, revision_option, value_word
from .errors import WaypointError
from .session import Session

Source = Literal["any", "primary"]
"""Which copies of the database a loader may read: also a standby, or only the primary."""

Group = str | Callable[[str], str | None] | None
"""The group of all of a page's keys, or a function that names each key's."""

Loader = Callable[[Source, list[str]], Awaitable[Mapping[str, tuple[Value, int | None]]]]
LagReport = Callable[[], Awaitable[float]]
"""Reports how many seconds the loader's slowest standby is behind the primary."""
Command = tuple[Sequence[Word], Sequence[Word]]
"""The words before a token, and those after it."""

STANDBY_LAG = 60.0  # how long servers remember a revision, and so how far a standby may lag
_MAX_REPORTED_LAG = 30.0  # half of that, since a report may be some seconds old
_MIN_POLL, _MAX_POLL = 0.002, 0.032


class Cache(Protocol):
    """What a load needs of its client."""

    backend: Backend
    fallbacks: Fallbacks

    def needs_cache(self, session: Session) -> bool: ...

    async def call_quickly(
        self, before: Sequence[Word], after: Sequence[Word] = (), session: Session | None = None
    ) -> list[bytes | None]: ...

    async def call_all(self, commands: Sequence[Command]) -> list[list[bytes | None] | WaypointError]: ...


class Declined(Exception):
    """Ends a load without saying, as any other error does, that there is no row."""


class _WaitedOut(WaypointError):
    """The caller's own time has run out, so it does not fall back."""


@dataclass(eq=False)
class _Slot:
    """The work on one key."""

    name: str
    key: bytes
    group: str | None
    generation: bytes = b""
    value: bytes | None = None
    absent: bool = False  # the cache, or else the last load, has found no row
    ticket: bytes | None = None
    known: int = 0  # a revision that the primary had reached before the last load began
    row: bytes = b""  # what that load gave
    revision: int | None = None

    @property
    def found(self) -> bool:
        return self.value is not None or self.absent

    def take_reply(self, stored: bytes | None, ticket: bytes | None) -> None:
        """Takes the reply to a WP.LOAD, whose server has judged the value. One that was set has no generation."""
        self.absent = ticket == b"ABSENT"
        if not self.absent:
            self.value, self.ticket = stored, ticket
            if ticket != b"WRITTEN":
                self.take(stored)

    def take(self, stored: bytes | None) -> None:
        """Takes a stored value, if that is of its generation."""
        if stored is not None and stored.startswith(self.generation):
            self.value = stored[len(self.generation) :]

    def look_up(self, *options: Word) -> Command:
        prefix = prefix_option(self.generation, "GROUP" if self.group else "PREFIX")
        return ["WP.LOAD", self.key], [*prefix, *options]


class Filler:
    def __init__(
        self,
        cache: Cache,
        renewer: Renewer,
        millis: int | None,
        load: Loader,
        source: Source,
        standby_lag: LagReport | None = None,
        wait: float = math.inf,
        absent_millis: int | None = None,
    ) -> None:
        if not (isinstance(wait, int | float) and wait >= 0):
            raise WaypointError("INVALID", f"wait is {wait!r}; it must be a number of seconds from 0")
        self._standby_lag, self._wait, self._absent_millis = standby_lag, wait, absent_millis
        self._cache, self._renewer, self._millis, self._load, self._source = cache, renewer, millis, load, source
        self._takes = ["ABSENT"] if absent_millis else []  # the last option of its lookups
        self._missing: list[_Slot] = []
        self._id = ""  # names the call as the holder of a lease
        self._began = 0.0  # when its turn to load did
        self._filled = False  # the cache has taken the leased key's row
        self._uncached = False  # the call does without the cache

    async def get(self, names: Sequence[str], group: Group = None, prefix: bytes = b"") -> list[bytes | None]:
        """Keys in no group have `prefix` for their generation."""
        slots = {n: _Slot(n, key_word(n), group(n) if callable(group) else group, prefix) for n in names}
        self._missing = list(slots.values())
        try:
            # Only WP.LOAD knows which values are too old for a session that has bypassed the cache.
            await self._read(with_values=not is_marked(Session.current()))
            refusal = await self._await_turn()
        except WaypointError as error:
            if not error.retryable or isinstance(error, _WaitedOut) or self._cache.needs_cache(Session.current()):
                raise
            refusal = error
        if refusal:
            await self._fall_back(refusal)
        elif self._missing:
            await self._load_under_lease(self._missing[0])
        return [slots[name].value for name in names]

    async def get_one(self, name: str, prefix: bytes = b"") -> bytes:
        return (await self.get([name], prefix=prefix))[0] or b""

    def _drop_found(self) -> None:
        self._missing = [slot for slot in self._missing if not slot.found]

    async def _read(self, with_values: bool) -> None:
        """Takes the groups' generations, and perhaps the values, from one snapshot."""
        groups = list({slot.group: None for slot in self._missing if slot.group})
        if len(self._missing) + len(groups) > MAX_KEYS:
            raise WaypointError("INVALID", f"a page takes up to {MAX_KEYS} keys and groups")
        slots = self._missing if with_values else []
        keys = [*(slot.key for slot in slots), *map(group_key, groups)]
        values = await self._cache.call_quickly(["WP.ROWS", *keys]) if keys else []
        found = zip(groups, values[len(slots) :], strict=True)
        generations = {group: generation or await self._start_generation(group) for group, generation in found}
        for slot in self._missing:
            slot.generation = generations.get(slot.group or "", slot.generation)
        for slot, value in zip(slots, values, strict=False):
            slot.take(value)
        self._drop_found()

    async def _start_generation(self, group: str) -> bytes:
        async def begin(_: Source, names: list[str]) -> dict[str, tuple[bytes, None]]:
            return {names[0]: (new_generation(await self._cache.backend.now()), None)}

        return await Filler(self._cache, self._renewer, None, begin, "primary").get_one(GROUP_PREFIX + group)

    async def _await_turn(self) -> WaypointError | None:
        """Gives each key a value, once another caller has filled it, or else a ticket. Returns why it may not fill.

        The lease is on one key: callers that held some of each other's keys would each wait, or each query.
        """
        came = time.monotonic()
        while self._missing:
            leased, *rest = self._missing
            refusal = await self._await_lease(leased, came)
            self._began = time.monotonic()
            for slot, reply in zip(
                rest, await self._cache.call_all([slot.look_up(*self._takes) for slot in rest]), strict=True
            ):
                if isinstance(reply, WaypointError):
                    raise reply
                slot.take_reply(*reply)
            self._drop_found()
            if not leased.found:
                await self._choose_source()
                return refusal
        return None

    async def _await_lease(self, slot: _Slot, came: float) -> WaypointError | None:
        self._id, pause = secrets.token_hex(8), _MIN_POLL
        while time.monotonic() < came + PATIENCE:
            try:
                slot.take_reply(*await self._cache.call_quickly(*slot.look_up("LEASE", self._id, *self._takes)))
            except WaypointError as error:
                if error.code != "NOPERM":
                    raise
                slot.take_reply(*await self._cache.call_quickly(*slot.look_up(*self._takes)))
                return error
            if slot.found or slot.ticket:
                return None
            if time.monotonic() - came >= self._wait:
                raise _WaitedOut("TRYAGAIN", "another caller is still loading the key")
            await self._cache.backend.sleep(random.uniform(pause / 2, pause))
            pause = min(2 * pause, _MAX_POLL)
        # The call falls back. A fill out of turn could cancel that of the lease's holder.
        raise WaypointError("TRYAGAIN", "another caller has been loading the key for too long")

    async def _allows_standby(self) -> bool:
        """Whether the cache still knows of every change that a standby may lack."""
        with suppress(Exception):
            return self._standby_lag is not None and 0 <= await self._standby_lag() < _MAX_REPORTED_LAG
        return False

    async def _choose_source(self) -> None:
        """A standby may be behind what the session has been given, or lack the change that ended a generation."""
        for slot in self._missing:
            young = slot.generation and began(slot.generation) > await self._cache.backend.now() - STANDBY_LAG
            if young or (slot.ticket or b"").startswith(b"!"):
                self._source = "primary"

    async def _query(self) -> tuple[list[_Slot], list[_Slot]]:
        """Loads the missing keys. Returns those that have a row or an absence to cache, and the others."""
        try:
            rows = await self._load(self._source, [slot.name for slot in self._missing])
        except Exception as error:
            if len(self._missing) != 1 or isinstance(error, Declined):
                raise
            # An error is how the loader of one row says that there is none.
            if not (self._absent_millis and isinstance(error, WaypointError) and error.code == "NOROW"):
                await self._note_absent(self._missing)
                raise
            rows = {}
        present = [slot for slot in self._missing if slot.name in rows]
        for slot in present:
            value, slot.revision = rows[slot.name]
            slot.row = value_word(value)
            if revision_option(slot.revision) and (slot.revision or 0) < slot.known:
                detail = f"the primary gave revision {slot.revision}, and the cache knows of {slot.known}"
                raise WaypointError("STALE", detail)
        absent = [slot for slot in self._missing if slot.name not in rows]
        if self._absent_millis and self._source == "primary" and not self._uncached:
            for slot in absent:
                slot.absent = True
            return self._missing, []
        if self._source == "primary":
            await self._note_absent(absent)
        return present, absent

    async def _note_absent(self, slots: Sequence[_Slot]) -> None:
        """Keeps from the session any older rows of keys that have none.

        It tells the cache, or else marks the token, which costs other keys their hits too.
        """
        if slots and not self._uncached:
            commands: list[Command] = [(["WP.FILL", slot.key, b""], [slot.ticket or b"", "ABSENT"]) for slot in slots]
            with suppress(WaypointError):
                replies = await self._cache.call_all(commands)
                slots = [slot for slot, reply in zip(slots, replies, strict=True) if isinstance(reply, WaypointError)]
        for slot in slots:
            mark(slot.key)

    def _give_uncached(self, slot: _Slot, cause: WaypointError) -> None:
        slot.value = slot.row
        self._cache.fallbacks.note(slot.key, cause)

    async def _fall_back(self, cause: WaypointError) -> None:
        self._drop_found()
        self._source, self._uncached = "primary", True
        for slot in (await self._query())[0]:
            self._give_uncached(slot, cause)

    async def _load_under_lease(self, leased: _Slot) -> None:
        session = Session.current().fork()  # never made current, since an exception could leave it so

        async def tend(verb: str) -> None:
            with suppress(WaypointError):  # the lease then soon lapses
                await self._cache.call_quickly(*leased.look_up(verb, self._id), session)

        async def renew() -> bool:
            if loading:
                await tend("RENEW")
            return loading

        loading = True
        stop: Callable[[], object] | None = None
        try:
            stop = self._renewer(renew)
            await self._load_and_fill(leased)
        except Exception:
            loading = False
            await tend("RELEASE")
            raise
        finally:
            loading = False
            if stop is not None:
                stop()
        if not self._filled:
            await tend("RELEASE")

    async def _load_and_fill(self, leased: _Slot) -> None:
        """Gives the missing keys rows that the session may see."""
        if self._source == "any" and not await self._allows_standby():
            self._source = "primary"
        again = False
        while self._missing:
            present, absent = await self._query()
            self._missing = [] if self._source == "primary" else absent
            # The leased key goes last, so that whoever waits for it finds the rest too.
            for slots in ([slot for slot in present if slot is not leased], [leased] if leased in present else []):
                for slot, refusal in zip(slots, await self._fill(slots), strict=True):
                    self._judge(slot, refusal, again)
                    self._filled |= slot is leased and not refusal
            again, self._source = True, "primary"

    def _judge(self, slot: _Slot, refusal: WaypointError | None, again: bool) -> None:
        if slot.absent:
            if refusal:
                mark(slot.key)
            return
        if refusal is None:
            slot.value = slot.row
            return
        unjudged, stale = refusal.retryable or refusal.code in ("BADID", "NOPERM", "OOM"), refusal.code == "STALE"
        if (unjudged and self._source != "primary") or (stale and not again):
            slot.known = int(refusal.detail.partition("known revision ")[2] or 0)
            self._missing.append(slot)
        elif unjudged or stale:
            self._give_uncached(slot, refusal)
        else:
            raise refusal

    async def _fill(self, slots: Sequence[_Slot]) -> list[WaypointError | None]:
        replies = await self._cache.call_all([self._fill_command(slot) for slot in slots])
        return [reply if isinstance(reply, WaypointError) else None for reply in replies]

    def _fill_command(self, slot: _Slot) -> Command:
        took = time.monotonic() - self._began  # servers count a TTL from the miss
        millis, ticket = self._absent_millis if slot.absent else self._millis, slot.ticket or b""
        expiry = px_option(millis + math.ceil(1000 * took) if millis and took > RENEW_EVERY else millis)
        if slot.absent:
            return ["WP.FILL", slot.key, slot.generation], [ticket, "ABSENT", *expiry]
        row = value_word(slot.generation + slot.row)
        return ["WP.FILL", slot.key, row], [ticket, *expiry, *revision_option(slot.revision)]
