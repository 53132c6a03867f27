"""A watch, written once for Client and AsyncClient. It has a connection of its own."""

import asyncio
import random
import socket
import time
from collections import deque
from collections.abc import AsyncGenerator, Callable, Generator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, Protocol, runtime_checkable

from ._commands import Commands
from ._io import Endpoint, Word, finish
from ._region import Region
from ._resp import Decoder, encode
from ._server import Server
from ._words import MAX_KEYS, key_word
from .errors import WaypointError
from .session import Session

_SILENCE, _BEGIN = 2.0, 4.0  # a server sends progress every second, and has three to begin
_PAUSE = 0.1  # the longest before a watch moves, so that thousands do not arrive at once
_MOST_TOKENS = 64  # in the session of a loop that makes no calls, which would shorten it
_READ_BYTES = 64 << 10
_FAKE_POLL = 0.002


@dataclass(frozen=True)
class Event:
    """What a watch tells."""

    kind: str
    """One of "set", "del" and "expired"; or "reset", which says to read the keys now; or "progress"."""
    key: str
    token: str
    """Covers the event, so whoever it is passed on to reads nothing older."""
    cursor: str
    """Where to resume, once this event has been handled."""


@runtime_checkable
class _Fake(Protocol):
    def watch(self, topics: Sequence[Word], cursor: str | None) -> Callable[[], list[Any]]:
        """Returns a function that gives the events since its last call, as a server would."""


class _Line(Protocol):
    """One connection. Its failures are OSErrors."""

    async def open(self, endpoint: Endpoint, request: bytes) -> None: ...

    async def read(self, patience: float) -> bytes: ...

    async def pause(self, seconds: float) -> None: ...

    def close(self) -> None: ...


class _BlockingLine:
    _sock: socket.socket | None = None

    async def open(self, endpoint: Endpoint, request: bytes) -> None:
        self._sock = socket.create_connection((endpoint.host, endpoint.port), _SILENCE)
        if endpoint.tls:
            self._sock = endpoint.tls.wrap_socket(self._sock, server_hostname=endpoint.host)
        self._sock.sendall(request)

    async def read(self, patience: float) -> bytes:
        assert self._sock
        self._sock.settimeout(patience)
        return self._sock.recv(_READ_BYTES)

    async def pause(self, seconds: float) -> None:
        time.sleep(seconds)  # noqa: ASYNC251 - it runs in no event loop

    def close(self) -> None:
        if self._sock:
            self._sock.close()


class _AsyncLine:
    _writer: asyncio.StreamWriter | None = None

    async def open(self, endpoint: Endpoint, request: bytes) -> None:
        async with asyncio.timeout(_SILENCE):
            self._reader, self._writer = await asyncio.open_connection(endpoint.host, endpoint.port, ssl=endpoint.tls)
        self._writer.write(request)

    async def read(self, patience: float) -> bytes:
        async with asyncio.timeout(patience):
            return await self._reader.read(_READ_BYTES)

    async def pause(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    def close(self) -> None:
        if self._writer:
            self._writer.transport.abort()  # an orderly close would wait for a silent server


class Watch:
    def __init__(
        self, commands: Commands, session: Session, keys: Sequence[str], prefix: str, cursor: str | None
    ) -> None:
        if isinstance(keys, str) or bool(keys) == bool(prefix) or len(keys) > MAX_KEYS:
            raise WaypointError("INVALID", f"a watch takes either a list of up to {MAX_KEYS} keys, or a prefix")
        self._topics: list[Word] = ["PREFIX", key_word(prefix)] if prefix else ["KEY", *map(key_word, keys)]
        self._backend, self._merger, self._session, self._cursor = commands.backend, commands._merger, session, cursor
        self._poll = self._backend.watch(self._topics, cursor) if isinstance(self._backend, _Fake) else None
        self._server: Server | None = None
        self._unread: deque[Any] = deque()
        self._decoder: Decoder | None = None  # while it has a connection
        self._patience = _BEGIN
        self._failures = 0  # since its cursor last moved
        self._gives_up_at = 0.0

    @property
    def _region(self) -> Region:
        assert isinstance(self._backend, Region)
        return self._backend

    def blocking(self) -> Generator[Event, None, None]:
        line = _BlockingLine()
        try:
            while True:
                yield finish(self._next(line))
        finally:
            line.close()

    async def awaited(self) -> AsyncGenerator[Event, None]:
        line = _AsyncLine()
        try:
            while True:
                yield await self._next(line)
        finally:
            line.close()

    async def _next(self, line: _Line) -> Event:
        while True:
            try:
                event = self._event(await self._reply(line))
            except WaypointError as error:
                line.close()
                await self._recover(error)
                continue
            if event:
                if event.kind != "progress":
                    await self._merge(event.token)
                return event

    async def _reply(self, line: _Line) -> Any:
        while self._poll:
            self._unread.extend(self._poll())
            if self._unread:
                return self._unread.popleft()
            await line.pause(_FAKE_POLL)
        if self._region.servers.closed:
            raise WaypointError("CLOSED", "the client is closed")
        if not self._server or not self._decoder:
            with suppress(WaypointError):  # only a call learns the region's servers, and which are sound
                await self._region.run(["TIME"], quick=True)
            self._server = self._choose()
        server = self._server
        try:
            if server not in self._home():  # as when a nearer region has come back
                raise ConnectionError("it is no longer of the client's region")
            if not self._decoder:
                await line.open(server.endpoint, self._request(server))
                self._decoder, self._patience = Decoder(), _BEGIN
            while not self._unread:
                if not (data := await line.read(self._patience)):
                    raise ConnectionError("it closed the connection")
                self._unread.extend(self._decoder.feed(data))
        except (OSError, ValueError) as error:
            raise WaypointError("UNAVAILABLE", f"{server.addr}: {str(error) or 'it fell silent'}") from error
        if isinstance(reply := self._unread.popleft(), WaypointError):
            raise reply
        return reply

    def _home(self) -> Sequence[Server]:
        servers = self._region.servers
        return servers.home if servers.mapped else [servers.first]

    def _choose(self) -> Server:
        """A watch that went abroad would stay there, and no longer tell what the client's reads show."""
        known = self._home()
        others = [server for server in known if server is not self._server] or known
        sound = [server for server in others if not server.health.failure] or others
        return random.choice(sound) if self._server else sound[0]

    def _request(self, server: Server) -> bytes:
        resume = ["FROM", self._cursor] if self._cursor else []
        words = ["WP.WATCH", self._merger.join(self._session._branches()), *resume, *self._topics]
        return b"".join(map(encode, [*server.endpoint.greeting, words]))

    def _event(self, reply: Any) -> Event | None:
        """None for an answer to the greeting, for no news, and for a later release's kind."""
        match reply:
            case [b"change", bytes(key), bytes(kind), bytes(token), *_]:
                return Event(kind.decode(), key.decode(errors="replace"), token.decode(), self._cursor or "")
            case [b"progress", bytes(text), *_]:
                last, self._cursor, self._patience = self._cursor, text.decode(), _SILENCE
                if self._cursor != last:
                    self._failures = 0
                    return Event("progress" if last else "reset", "", self._cursor, self._cursor)
        return None

    async def _merge(self, token: str) -> None:
        self._session.merge(token)
        if self._session._count() > _MOST_TOKENS:
            await self._merger.after_call(self._session, self._merger.patience(quick=False))

    async def _recover(self, error: WaypointError) -> None:
        """Raises the error unless the watch is to go on."""
        self._decoder = None
        self._unread.clear()
        self._failures += 1
        if self._failures == 1:
            self._gives_up_at = self._region.deadline(quick=False)
        if error.code == "RESET":
            self._cursor = None
        elif not error.retryable or time.monotonic() >= self._gives_up_at:
            self._session._note_failure(error)
            raise error
        await self._region.sleep(random.uniform(0, _PAUSE))
