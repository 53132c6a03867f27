"""The only code that differs between Client and AsyncClient.

Everything above it is written once, as coroutines. Those of BlockingIO never suspend, so `finish` can run a whole
call without an event loop. Failures are redis-py's errors, or OSError.
"""

import asyncio
import os
import socket
import ssl
import time
from abc import ABC, abstractmethod
from collections.abc import Coroutine, Sequence
from contextlib import AbstractAsyncContextManager, nullcontext
from typing import Any, ClassVar, Protocol, TypeVar
from weakref import WeakKeyDictionary

import redis.asyncio.connection
import redis.connection

T = TypeVar("T")
Word = str | bytes | int

_MAX_IN_FLIGHT = 32  # for each event loop, since each call has a connection to itself
_WAITED = b"WAITED "


class Connection(Protocol):
    """Carries one command, or one pipeline, at a time."""

    tells_waits: bool
    """Set once the server has accepted WP.WAITS."""
    token_wait: float
    """How many seconds the reply that was last taken waited for its token."""

    async def send(self, words: Sequence[Word], patience: float) -> None: ...

    async def answered(self, patience: float) -> bool:
        """Waits so long for the reply, without taking it."""

    async def take(self) -> Any: ...

    async def pipeline(self, commands: Sequence[Sequence[Word]], patience: float) -> list[Any]:
        """Sends many commands and returns their replies, with each refusal in its place."""

    async def close(self) -> None: ...


class IO(Protocol):
    def owner(self) -> object:
        """Identifies who may use the connections that are opened now."""

    def turn(self) -> AbstractAsyncContextManager[None]:
        """Bounds the calls in flight."""

    async def connect(self, host: str, port: int, tls: ssl.SSLContext | None, patience: float) -> Connection: ...

    async def sleep(self, seconds: float) -> None: ...


def finish(call: Coroutine[Any, Any, T]) -> T:
    """Runs a coroutine that does not suspend."""
    try:
        call.send(None)
    except StopIteration as stop:
        result: T = stop.value
        return result
    raise RuntimeError("a blocking call was suspended")


# With no classes to choose from, redis-py reports each error reply whole, prefix included.
class _BlockingParser(redis.connection.DefaultParser):  # type: ignore[misc,valid-type]
    EXCEPTION_CLASSES: ClassVar[dict[str, Any]] = {}


class _AsyncParser(redis.asyncio.connection.DefaultParser):  # type: ignore[misc,valid-type]
    EXCEPTION_CLASSES: ClassVar[dict[str, Any]] = {}


def _skip_greeting(connection: Any) -> None:
    """Takes the place of redis-py's CLIENT SETINFO, which a paused server would leave unanswered."""
    connection._parser.on_connect(connection)


class _Replies(ABC):
    """Reads replies, apart from the line "+WAITED microseconds" that may come before one."""

    tells_waits = False
    token_wait = 0.0

    @abstractmethod
    async def _next_value(self) -> Any: ...

    async def _reply_to(self, name: Word) -> Any:
        value = await self._next_value()
        # redis-py does not tell a status from a string, and a plain GET may return any string. That of a WP. command
        # is a token, which has no space.
        if self.tells_waits and str(name).startswith("WP.") and isinstance(value, bytes) and value.startswith(_WAITED):
            self.token_wait = int(value.removeprefix(_WAITED)) / 1e6
            return await self._next_value()
        self.token_wait = 0.0
        return value

    async def _replies_to(self, commands: Sequence[Sequence[Word]]) -> list[Any]:
        replies: list[Any] = []
        for words in commands:
            try:
                replies.append(await self._reply_to(words[0]))
            except redis.ResponseError as refusal:
                replies.append(refusal)
        return replies


class _BlockingConnection(_Replies, redis.connection.Connection):
    tls: ssl.SSLContext | None = None
    _asked: Word = ""

    def _connect(self) -> socket.socket:
        plain: socket.socket = super()._connect()
        return self.tls.wrap_socket(plain, server_hostname=self.host) if self.tls else plain

    async def send(self, words: Sequence[Word], patience: float) -> None:
        sock: Any = self._sock
        sock.settimeout(patience)
        self.send_command(*words)
        self._asked = words[0]

    async def answered(self, patience: float) -> bool:
        return bool(self.can_read(timeout=patience))

    async def take(self) -> Any:
        return await self._reply_to(self._asked)

    async def _next_value(self) -> Any:
        return self.read_response()

    async def pipeline(self, commands: Sequence[Sequence[Word]], patience: float) -> list[Any]:
        sock: Any = self._sock
        sock.settimeout(patience)
        self.send_packed_command(self.pack_commands(commands))
        return await self._replies_to(commands)

    async def close(self) -> None:
        self.disconnect()


class BlockingIO:
    def owner(self) -> object:
        return os.getpid()  # a forked worker must not share its parent's sockets

    def turn(self) -> AbstractAsyncContextManager[None]:
        return nullcontext()  # the number of threads is the bound

    async def connect(self, host: str, port: int, tls: ssl.SSLContext | None, patience: float) -> Connection:
        connection = _BlockingConnection(
            host=host,
            port=port,
            socket_timeout=patience,
            socket_connect_timeout=patience,
            parser_class=_BlockingParser,
            redis_connect_func=_skip_greeting,
        )
        connection.tls = tls
        connection.connect()
        return connection

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)  # noqa: ASYNC251 - blocking is this class's job


class _AsyncConnection(_Replies, redis.asyncio.connection.Connection):
    tls: ssl.SSLContext | None = None
    _reply: "asyncio.Task[Any] | None" = None

    async def _connect(self) -> None:
        self._reader, self._writer = await asyncio.open_connection(self.host, self.port, ssl=self.tls)

    async def send(self, words: Sequence[Word], patience: float) -> None:
        async with asyncio.timeout(patience):
            await self.send_command(*words)
        self._reply = asyncio.create_task(self._reply_to(words[0]))
        # An abandoned reply's failure is of no interest, and asyncio would log it.
        self._reply.add_done_callback(lambda reply: reply.cancelled() or reply.exception())

    async def answered(self, patience: float) -> bool:
        assert self._reply
        done, _ = await asyncio.wait([self._reply], timeout=patience)
        return bool(done)

    async def take(self) -> Any:
        assert self._reply
        return await self._reply

    async def _next_value(self) -> Any:
        return await self.read_response()

    async def pipeline(self, commands: Sequence[Sequence[Word]], patience: float) -> list[Any]:
        async with asyncio.timeout(patience):
            await self.send_packed_command(self.pack_commands(commands))
            return await self._replies_to(commands)

    async def close(self) -> None:
        if self._reply:
            self._reply.cancel()
        if self._writer:
            self._writer.transport.abort()  # an orderly close would wait for a silent server
        self._reader = self._writer = None


class AsyncIO:
    def __init__(self) -> None:
        self._turns: WeakKeyDictionary[asyncio.AbstractEventLoop, asyncio.Semaphore] = WeakKeyDictionary()

    def owner(self) -> object:
        return asyncio.get_running_loop()

    def turn(self) -> AbstractAsyncContextManager[None]:
        return self._turns.setdefault(asyncio.get_running_loop(), asyncio.Semaphore(_MAX_IN_FLIGHT))

    async def connect(self, host: str, port: int, tls: ssl.SSLContext | None, patience: float) -> Connection:
        connection = _AsyncConnection(
            host=host, port=port, parser_class=_AsyncParser, redis_connect_func=_skip_greeting
        )
        connection.tls = tls
        async with asyncio.timeout(patience):
            await connection.connect()
        return connection

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)
