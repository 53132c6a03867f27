"""Client and AsyncClient. Their calls use `Session.current()`."""

import ssl
from collections.abc import Awaitable, Callable, Sequence
from typing import ClassVar, Self

from ._commands import TTL, Call, Commands, Value
from ._io import IO, AsyncIO, BlockingIO, finish
from ._region import Region
from ._server import Credentials


class _Base:
    _io: ClassVar[Callable[[], IO]]

    def __init__(
        self,
        addrs: Sequence[str],
        *,
        username: str | None = None,
        password: str | None = None,
        tls: ssl.SSLContext | None = None,
        timeout: float = 5.0,
        trace: Callable[[Call], None] | None = None,
    ) -> None:
        """Connects at the first call, so it may be made at import, before a fork or an event loop.

        Args:
            addrs: Servers of one region as host:port, the nearest first. More are learned from the cluster.
            timeout: Bounds a call, retries included, in seconds.
            trace: Told of each call as it ends. `waypoint.otel.spans` makes one for OpenTelemetry.
        """
        region = Region(addrs, Credentials(username, password, tls), timeout, type(self)._io())
        self._commands = Commands(region, trace)


class Client(_Base):
    """Talks to the servers of one region. Threads may share it."""

    _io = BlockingIO

    def get(self, key: str) -> bytes | None:
        """The value of a key, or None."""
        return finish(self._commands.get(key))

    def mget(self, keys: Sequence[str]) -> list[bytes | None]:
        """The values of several keys, from one causal snapshot."""
        return finish(self._commands.mget(keys))

    def set(self, key: str, value: Value, ttl: TTL = None) -> None:
        """Stores a value for `ttl` seconds, and returns once two replicas hold it."""
        finish(self._commands.set(key, value, ttl))

    def delete(self, key: str) -> None:
        finish(self._commands.delete(key))

    def get_or_load(self, key: str, load: Callable[[], Value], ttl: TTL = None) -> bytes:
        """The value of a key; on a miss, the result of `load`, which is then cached.

        That fill loses to every write or delete that the miss did not see. If `load` takes over a minute, or the
        cache is full or unavailable by then, its result is returned without being cached.
        """

        async def loaded() -> Value:
            return load()

        return finish(self._commands.get_or_load(key, loaded, ttl))

    def close(self) -> None:
        finish(self._commands.backend.close())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class AsyncClient(_Base):
    """Client for asyncio, with the same calls. A write that is cancelled may or may not take effect."""

    _io = AsyncIO

    async def get(self, key: str) -> bytes | None:
        return await self._commands.get(key)

    async def mget(self, keys: Sequence[str]) -> list[bytes | None]:
        return await self._commands.mget(keys)

    async def set(self, key: str, value: Value, ttl: TTL = None) -> None:
        await self._commands.set(key, value, ttl)

    async def delete(self, key: str) -> None:
        await self._commands.delete(key)

    async def get_or_load(self, key: str, load: Callable[[], Awaitable[Value]], ttl: TTL = None) -> bytes:
        return await self._commands.get_or_load(key, load, ttl)

    async def close(self) -> None:
        await self._commands.backend.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()
