"""The I/O of AsyncClient. An event loop's calls share one connection to a server, and another for bulk."""

import asyncio
import math
import os
import ssl
import time
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from contextvars import Context
from functools import partial
from typing import cast

from ._connection import Attempt, Connection, step
from ._io import Endpoint, Pool
from ._resolver import Lookup, Resolver
from ._shape import Command

_Lane = tuple[asyncio.AbstractEventLoop, bool]  # the second says whether it is for bulk
_READ_BYTES = 64 << 10  # in one turn of the loop; a small call takes several turns, and waits for this in each
# The buffer begins with this unless it holds bytes yet to be taken. An exception may come between the loop's read and
# its call of `buffer_updated`, and only the buffer then shows that replies were lost.
_TAKEN = b"\xff" + os.urandom(15)
_TIMER_LOST_AFTER = 1.0  # an exception may also end a timer's callback before it begins


class _Connection(Connection, asyncio.BufferedProtocol):
    """A task holds it open. `asyncio.run` cancels that as it ends, so no connection outlives its loop."""

    def __init__(
        self, endpoint: Endpoint, lookup: Lookup, turn: int, on_close: Callable[["_Connection"], None]
    ) -> None:
        self.loop, self._on_close = asyncio.get_running_loop(), on_close
        self._transport: asyncio.Transport | None = None
        self._unsent: list[bytes] = []
        self._buffer = memoryview(bytearray(_TAKEN.ljust(_READ_BYTES)))
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = math.inf
        super().__init__(endpoint.health, endpoint.greeting)
        self._task = self.loop.create_task(self._hold(endpoint, lookup, turn), context=Context())
        self._task.add_done_callback(lambda _: self.close())

    async def _dial(self, endpoint: Endpoint, lookup: Lookup, turn: int) -> None:
        if not lookup.done():
            found = asyncio.Event()
            lookup.when_done(partial(_wake, self.loop, found))
            await found.wait()
        hosts = deque(address[:2] for *_, address in lookup.result())
        hosts.rotate(-turn)
        name = endpoint.host if endpoint.tls else None
        while hosts and not self._transport:
            host, port = hosts.popleft()
            try:
                await self.loop.create_connection(lambda: self, host, port, ssl=endpoint.tls, server_hostname=name)
            except OSError as error:
                if not hosts or isinstance(error, ssl.SSLError):
                    raise

    async def _hold(self, endpoint: Endpoint, lookup: Lookup, turn: int) -> None:
        try:
            await self._dial(endpoint, lookup, turn)
            await self.loop.create_future()
        except (OSError, UnicodeError) as error:  # the second is for a malformed host name
            self.broke(error)
        finally:
            self.close()

    @step
    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if self.closed:
            self._transport.abort()
            return
        self.health.ip = (transport.get_extra_info("peername") or [None])[0]
        self.opened()
        self._write(b"".join(self._unsent))
        self._unsent.clear()
        self.watch()

    def get_buffer(self, sizehint: int) -> memoryview:
        if self._inherited:
            raise ConnectionAbortedError("it is the parent process's")  # which keeps the loop from reading
        if self._buffer[: len(_TAKEN)] != _TAKEN:
            self.close()
        return self._buffer

    @step
    def buffer_updated(self, nbytes: int) -> None:
        self.received(self._buffer[:nbytes])
        self._buffer[: len(_TAKEN)] = _TAKEN
        self.watch()

    def connection_lost(self, error: Exception | None) -> None:
        self.broke(error or "it closed the connection")

    @step
    def watch(self) -> None:
        """Makes sure of a look by the time that one is due."""
        if self._timer_at < time.monotonic() - _TIMER_LOST_AFTER:
            self._timer_at = math.inf
        if (at := self.next_look) < self._timer_at:
            if self._timer:
                self._timer.cancel()
            self._timer, self._timer_at = self.loop.call_later(at - time.monotonic(), self._on_timer), at

    @step
    def _on_timer(self) -> None:
        polled, self._timer_at = self._timer_at, math.inf  # a loop reads its sockets before it runs its timers
        self.look(polled)
        self.watch()

    def _write(self, data: bytes) -> None:
        if not self._transport:
            self._unsent.append(data)
        elif not self._transport.is_closing():
            self._transport.write(data)

    def _hang_up(self) -> None:
        self._on_close(self)
        if self._timer:
            self._timer.cancel()
        if not self.loop.is_closed():
            self._task.cancel()
            if self._transport:
                self._transport.abort()  # an orderly close would wait for a silent server


def _wake(loop: asyncio.AbstractEventLoop, event: asyncio.Event) -> None:
    with suppress(RuntimeError):  # the loop has closed
        loop.call_soon_threadsafe(event.set)


class _Pool:
    def __init__(self, endpoint: Endpoint) -> None:
        self._endpoint = endpoint
        self._resolver = Resolver(endpoint.host, endpoint.port)
        self._turn = 0  # which of a name's addresses is dialled first, since a silent one never refuses
        self._lanes: dict[_Lane, _Connection] = {}
        self._closed = False

    def send(self, commands: Sequence[Command], bulk: bool) -> list[Attempt]:
        lane = (asyncio.get_running_loop(), bulk)
        connection = self._lanes.get(lane)
        if not connection or connection.silent or not connection.sound:
            self._drop(lambda other: other is connection or other.loop.is_closed())
            self._endpoint.health.dialled()
            failed = self._endpoint.health.failure is not None
            self._turn += failed
            lookup = self._resolver.look_up(moved=failed)
            connection = self._lanes[lane] = _Connection(
                self._endpoint, lookup, self._turn, partial(self._forget, lane)
            )
        attempts = connection.send(commands, bulk)
        connection.watch()
        return attempts

    def release(self, attempts: Sequence[Attempt]) -> None:
        connection = attempts[0].connection
        connection.waiting.difference_update(attempts)
        if not connection.waiting and (self._closed or connection not in list(self._lanes.values())):
            connection.close()

    def close(self) -> None:
        self._closed, loop = True, asyncio.get_running_loop()
        self._drop(lambda connection: connection.loop is loop or connection.loop.is_closed())

    def _drop(self, unwanted: Callable[[_Connection], bool]) -> None:
        for lane, connection in list(self._lanes.items()):
            if unwanted(connection):
                self._forget(lane, connection)
                if not connection.waiting:
                    connection.close()

    def _forget(self, lane: _Lane, connection: _Connection) -> None:
        if self._lanes.get(lane) is connection:
            self._lanes.pop(lane, None)


class AsyncIO:
    def pool(self, endpoint: Endpoint) -> Pool:
        return _Pool(endpoint)

    async def wait(self, attempts: Sequence[Attempt], until: float) -> None:
        if any(attempt.done for attempt in attempts):
            return
        loop = asyncio.get_running_loop()
        woken: asyncio.Future[None] = loop.create_future()

        def wake() -> None:
            if not woken.done():
                woken.set_result(None)

        for attempt in attempts:
            attempt.wake = wake
        timer = loop.call_later(until - time.monotonic(), wake)
        try:
            await woken
        finally:
            timer.cancel()
            for attempt in attempts:
                attempt.wake = None

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)
