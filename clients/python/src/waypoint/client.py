"""Client and AsyncClient. Their calls use `Session.current()`, or the session that `using` was given."""

import copy
import math
import ssl
from collections.abc import AsyncGenerator, Awaitable, Callable, Generator, Iterable, Mapping, Sequence
from typing import ClassVar, Self

from . import _homes
from ._asyncio import AsyncIO
from ._blocking import BlockingIO
from ._bound import bind
from ._commands import Call, Change, Commands
from ._decisions import AsyncDecisions, Decisions
from ._io import IO, finish
from ._lease import in_task, in_thread
from ._load import Group, Source
from ._mark import OwnMark
from ._message import MessageId
from ._region import Region
from ._server import Credentials
from ._stamps import stamped
from ._warm import Keys, Progress, Warmed, WarmedRows, WarmLoader, no_loader
from ._watch import Event, Watch
from ._words import TTL, Value
from .errors import WaypointError
from .session import Session


def _only(rows: list[bytes | None]) -> bytes:
    if rows[0] is None:
        raise WaypointError("NOROW", "the database has no such row")
    return rows[0]


class _Base:
    _io: ClassVar[Callable[[], IO]]
    _bound: Session | None = None

    def __init__(
        self,
        addrs: Sequence[str],
        *,
        name: str | None = None,
        username: str | None = None,
        password: str | None = None,
        tls: ssl.SSLContext | None = None,
        timeout: float = 5.0,
        fallback_after: float = 0.3,
        trace: Callable[[Call], None] | None = None,
        several_clusters: bool = False,
    ) -> None:
        """Connects at the first call, so it may be made at import, before a fork or an event loop.

        Args:
            addrs: Servers as host:port, the nearest first. More of its region are learned from the cluster. Those of
                other regions take only the calls that its region cannot serve.
            name: The service's, in printable ASCII with no spaces. Metrics and `waypoint status` count the sessions
                that each name starts, which shows who drops tokens. The default is the program's name.
            timeout: Bounds a call, retries included, in seconds.
            fallback_after: How long a read-through call waits for a silent cache before it turns to the database.
            trace: Told of each call as it ends. `waypoint.otel.spans` makes one for OpenTelemetry.
            several_clusters: Lets sessions bring the past of other clusters, up to four in all. Set it in every client
                that such a session reaches. Without it, another cluster's token fails with BADTOKEN, since a service
                that is pointed at the wrong cluster would read with no past.
        """
        credentials, mark = Credentials(username, password, tls, name), OwnMark()

        def commands(io: IO) -> Commands:
            return Commands(
                Region(addrs, credentials, timeout, io, trace is not None, several_clusters, mark, fallback_after),
                trace,
            )

        own = commands(io := type(self)._io())
        if isinstance(io, AsyncIO):
            own.blocking_twin = commands(BlockingIO())
        self._open(own)

    def _open(self, commands: Commands) -> Self:
        self._commands = self._shared = commands  # they differ in a handle
        _homes.opened(commands)
        return self

    async def _close(self) -> None:
        _homes.closed(self._owner()._shared)
        await self._shared.backend.close()
        if self._shared.blocking_twin:
            await self._shared.blocking_twin.backend.close()

    @property
    def fallbacks(self) -> int:
        """How many rows read-through calls have given from the database without caching them."""
        return self._commands.fallbacks.count

    def using(self, session: Session) -> Self:
        """A handle whose calls use this session, whichever is current. It shares the client's connections."""
        if not isinstance(session, Session):
            raise WaypointError("INVALID", f"using takes a Session, not {type(session).__name__}")
        handle = copy.copy(self)
        handle._commands, handle._bound = bind(self._shared, session), session
        return handle

    def _session(self) -> Session:
        return self._bound or Session.current()

    def _owner(self) -> Self:
        if self._bound:
            raise WaypointError("INVALID", "a handle is not entered or closed; write cache.using(session).get(key)")
        return self


class Client(_Base, Decisions):
    """Talks to the servers of the nearest region that can serve a call. Threads may share it."""

    _io = BlockingIO

    def get(self, key: str) -> bytes | None:
        """The value of a key, or None."""
        return finish(self._commands.get(key))

    def mget(self, keys: Sequence[str]) -> list[bytes | None]:
        """The values of several keys, from one causal snapshot."""
        return finish(self._commands.mget(keys))

    def set(
        self, key: str, value: Value, ttl: TTL = None, *, revision: int | None = None, write_id: MessageId | None = None
    ) -> None:
        """Stores a value for `ttl` seconds, and returns once that is acknowledged. For `revision`, see `delete`."""
        finish(self._commands.set(key, value, ttl, revision, write_id))

    def delete(self, key: str, *, revision: int | None = None, write_id: MessageId | None = None) -> None:
        """Given the revision with which the database committed the change, no `get_or_load_row` caches a lower one."""
        finish(self._commands.delete(key, revision, write_id))

    def atomic(self, changes: Sequence[Change], *, write_id: MessageId | None = None) -> None:
        """Makes changes to keys on any shards. They become visible together or not at all, also if this raises.

        The last change of a key counts. It takes up to 4,096 keys, and 4 MiB in all.
        """
        finish(self._commands.atomic(changes, write_id))

    def invalidate(self, group: str) -> None:
        """Drops every row of a group in one write, which beats loads that are under way."""
        finish(self._commands.invalidate(group))

    def message_headers(self) -> dict[str, str]:
        """The headers for one outgoing message: the token, and a server's stamp for the worker's `MessageId`."""
        return finish(stamped(self._session(), _homes.blocking, self._shared))

    def sync(self) -> None:
        """Adds to the session every write that any region has acknowledged so far.

        It is for work that comes with no token, such as a webhook, or that follows a request's timeout. It takes a
        round trip to the furthest region, and fails with TRYAGAIN while any region is cut off.
        """
        finish(self._commands.sync())

    def get_or_load(self, key: str, load: Callable[[], Value], ttl: TTL = None, *, wait: float = math.inf) -> bytes:
        """The value of a key; on a miss, the result of `load`, which is then cached.

        That fill loses to every write or delete that the miss did not see. `load` must read the primary database. Of
        the callers in a region that miss a key together, one loads it and the others wait. If the cache is full,
        unreachable or not the user's to write, or `load` takes over a minute, its result is returned without being
        cached. `fallbacks` counts that, and the logger "waypoint" is warned. Either way, no later read-through gives
        the session an older row. A session that has set or read a value, which no database has, loads only after a
        miss, and otherwise fails as `get` does.

        After `wait` seconds of waiting for another caller's load, the call fails with TRYAGAIN. By default it waits
        while that load is alive, and falls back after a minute.
        """

        async def loaded() -> Value:
            return load()

        return finish(self._commands.get_or_load(key, loaded, ttl, in_thread, wait=wait))

    def get_or_load_row(
        self,
        key: str,
        load: Callable[[Source], tuple[Value, int]],
        ttl: TTL = None,
        *,
        group: str | None = None,
        standby_lag: Callable[[], float] | None = None,
        wait: float = math.inf,
        absent_ttl: TTL = None,
    ) -> bytes:
        """`get_or_load` for a row and its revision, which may come from a standby.

        It neither returns nor caches a row below a revision that the session knows of. It calls `load` again with
        "primary" instead, and fails with STALE if even that row is lower. A group lets `invalidate` drop the row, and
        every read of the key must then name it.

        `standby_lag` is called after a miss, and reports how many seconds the slowest standby is behind. If it is
        absent, fails, or reports 30 or more, `load` is asked for "primary".

        `absent_ttl` is how long to cache that the primary has no row. Calls that set it then load nothing, and other
        reads miss. `load` says so by raising a WaypointError with the code NOROW, as this call then does.
        """
        rows = self.get_or_load_rows(
            [key],
            lambda source, _: {key: load(source)},
            ttl,
            group=group,
            standby_lag=standby_lag,
            wait=wait,
            absent_ttl=absent_ttl,
        )
        return _only(rows)

    def get_or_load_rows(
        self,
        keys: Sequence[str],
        load: Callable[[Source, list[str]], Mapping[str, tuple[Value, int]]],
        ttl: TTL = None,
        *,
        group: Group = None,
        standby_lag: Callable[[], float] | None = None,
        wait: float = math.inf,
        absent_ttl: TTL = None,
    ) -> list[bytes | None]:
        """`get_or_load_row` for a page of keys, with one round trip, and one call of `load` for all the misses.

        `load` leaves out the keys that have no row. Their values are None, which is cached only with `absent_ttl`. The
        rows that a standby lacks, or has too old, take a second call with "primary".
        `group` may be a function that names each key's.
        """

        async def loaded(source: Source, missing: list[str]) -> Mapping[str, tuple[Value, int]]:
            return load(source, missing)

        async def lag() -> float:
            return standby_lag() if standby_lag else float("inf")

        return finish(self._commands.get_or_load_rows(keys, loaded, ttl, group, in_thread, lag, wait, absent_ttl))

    def warm(
        self,
        keys: Iterable[str],
        load: Callable[[Source, list[str]], WarmedRows] = no_loader,
        ttl: TTL = None,
        *,
        group: Group = None,
        progress: Progress | None = None,
        age: None = None,  # taken only so that an old call is told how to upgrade
    ) -> Warmed:
        """Fills the cache in bulk.

        It calls `load` for a batch of missing keys at a time, always with "primary". That must read the rows then, and
        answer within a minute: each row loses to the writes, deletes and invalidations that were made after the call.
        """

        async def loaded(source: Source, missing: list[str]) -> WarmedRows:
            return load(source, missing)

        return finish(self._commands.warm(keys, loaded, ttl, group, progress))

    def watch(
        self, keys: Sequence[str] = (), *, prefix: str = "", cursor: str | None = None
    ) -> Generator[Event, None, None]:
        """Yields the changes of some keys or of a prefix, each once it is visible in the region.

        The token of a change or a reset is first merged into the session, so a read in the loop reflects it. A watch
        has a connection of its own, and moves to another server if that fails. It raises the last failure once no
        server has given it progress for the client's timeout.

        Args:
            cursor: That of an earlier watch of the same keys, in any process. This one goes on from there.
        """
        return Watch(self._shared, self._session(), keys, prefix, cursor).blocking()

    def close(self) -> None:
        finish(self._close())

    def __enter__(self) -> Self:
        return self._owner()

    def __exit__(self, *_: object) -> None:
        self.close()


class AsyncClient(_Base, AsyncDecisions):
    """Client for asyncio, with the same calls. A write that is cancelled may or may not take effect."""

    _io = AsyncIO

    async def get(self, key: str) -> bytes | None:
        return await self._commands.get(key)

    async def mget(self, keys: Sequence[str]) -> list[bytes | None]:
        return await self._commands.mget(keys)

    async def set(
        self, key: str, value: Value, ttl: TTL = None, *, revision: int | None = None, write_id: MessageId | None = None
    ) -> None:
        await self._commands.set(key, value, ttl, revision, write_id)

    async def delete(self, key: str, *, revision: int | None = None, write_id: MessageId | None = None) -> None:
        await self._commands.delete(key, revision, write_id)

    async def atomic(self, changes: Sequence[Change], *, write_id: MessageId | None = None) -> None:
        await self._commands.atomic(changes, write_id)

    async def invalidate(self, group: str) -> None:
        await self._commands.invalidate(group)

    async def message_headers(self) -> dict[str, str]:
        return await stamped(self._session(), _homes.in_loop, self._shared)

    async def sync(self) -> None:
        await self._commands.sync()

    async def get_or_load(
        self, key: str, load: Callable[[], Awaitable[Value]], ttl: TTL = None, *, wait: float = math.inf
    ) -> bytes:
        return await self._commands.get_or_load(key, load, ttl, in_task, wait=wait)

    async def get_or_load_row(
        self,
        key: str,
        load: Callable[[Source], Awaitable[tuple[Value, int]]],
        ttl: TTL = None,
        *,
        group: str | None = None,
        standby_lag: Callable[[], Awaitable[float]] | None = None,
        wait: float = math.inf,
        absent_ttl: TTL = None,
    ) -> bytes:
        async def loaded(source: Source, _: list[str]) -> dict[str, tuple[Value, int]]:
            return {key: await load(source)}

        rows = await self.get_or_load_rows(
            [key], loaded, ttl, group=group, standby_lag=standby_lag, wait=wait, absent_ttl=absent_ttl
        )
        return _only(rows)

    async def get_or_load_rows(
        self,
        keys: Sequence[str],
        load: Callable[[Source, list[str]], Awaitable[Mapping[str, tuple[Value, int]]]],
        ttl: TTL = None,
        *,
        group: Group = None,
        standby_lag: Callable[[], Awaitable[float]] | None = None,
        wait: float = math.inf,
        absent_ttl: TTL = None,
    ) -> list[bytes | None]:
        return await self._commands.get_or_load_rows(keys, load, ttl, group, in_task, standby_lag, wait, absent_ttl)

    async def warm(
        self,
        keys: Keys,
        load: WarmLoader = no_loader,
        ttl: TTL = None,
        *,
        group: Group = None,
        progress: Progress | None = None,
        age: None = None,
    ) -> Warmed:
        return await self._commands.warm(keys, load, ttl, group, progress)

    def watch(
        self, keys: Sequence[str] = (), *, prefix: str = "", cursor: str | None = None
    ) -> AsyncGenerator[Event, None]:
        return Watch(self._shared, self._session(), keys, prefix, cursor).awaited()

    async def close(self) -> None:
        await self._close()

    async def __aenter__(self) -> Self:
        return self._owner()

    async def __aexit__(self, *_: object) -> None:
        await self.close()
