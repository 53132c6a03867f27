"""The I/O of Client. A call has its connections to itself, and its own thread polls them."""

import os
import selectors
import socket
import ssl
import time
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import suppress
from selectors import EVENT_READ, EVENT_WRITE
from typing import cast

from ._connection import Attempt, Connection, step
from ._io import Endpoint, Pool, join_addr
from ._resolver import Lookup, Resolver
from ._shape import Command
from .errors import WaypointError

_MAX_IDLE = 64
_READ_BYTES = 64 << 10
_NOT_READY = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)
# poll takes one system call where epoll takes four. Windows has only select.
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)


class _Connection(Connection):
    sock: socket.socket | None = None

    def __init__(self, endpoint: Endpoint, lookup: Lookup, turn: int) -> None:
        self.events = 0
        """What the socket must be ready for before the next `advance`."""
        self._unsent = bytearray()
        self._dialling = self._dial(endpoint, lookup, turn)
        super().__init__(endpoint.health, endpoint.greeting)

    def __del__(self) -> None:
        self._hang_up()

    @step
    def advance(self) -> None:
        """Does what the socket allows without blocking."""
        try:
            if self.open:
                self._read()
            else:
                self.events = next(self._dialling, 0)
        except (OSError, UnicodeError) as error:  # the second is for a malformed host name
            self.broke(error)
        self._write(b"")

    def _dial(self, endpoint: Endpoint, lookup: Lookup, turn: int) -> Iterator[int]:
        if not lookup.done():
            self.sock, bell = socket.socketpair()
            lookup.when_done(lambda: _ring(bell))
            yield EVENT_READ
        code, addresses = 0, deque(lookup.result())
        self.health.resolved = [join_addr(str(address[0]), endpoint.port) for *_, address in addresses]
        addresses.rotate(-turn)
        for family, kind, protocol, _, address in addresses:
            self._hang_up()
            try:
                self.sock = sock = socket.socket(family, kind, protocol)
                sock.setblocking(False)
                with suppress(BlockingIOError):
                    sock.connect(address)
            except OSError as error:
                code = error.errno or 0
                continue
            yield EVENT_WRITE
            if not (code := sock.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)):
                break
        else:
            raise OSError(code, os.strerror(code))
        self.health.ip = sock.getpeername()[0]
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if endpoint.tls:
            self.sock = endpoint.tls.wrap_socket(sock, server_hostname=endpoint.host, do_handshake_on_connect=False)
            yield from _shake_hands(self.sock)
        self.opened()

    def _read(self) -> None:
        assert self.sock
        with suppress(*_NOT_READY):
            while self.waiting:
                if not (data := self.sock.recv(_READ_BYTES)):
                    raise ConnectionError("it closed the connection")
                self.received(data)
                if len(data) < _READ_BYTES and not isinstance(self.sock, ssl.SSLSocket):
                    return  # it is drained, and each system call hands the interpreter's lock to another thread

    def _write(self, data: bytes) -> None:
        self._unsent += data
        if not self.open or not self.sock:
            return
        try:
            while self._unsent and (sent := self.sock.send(self._unsent)):  # gevent's full TLS socket sends none
                del self._unsent[:sent]
        except _NOT_READY:
            pass
        except OSError as error:
            self.broke(error)
        self.events = EVENT_READ | (EVENT_WRITE if self._unsent else 0)

    def _hang_up(self) -> None:
        if self.sock:
            self.sock.close()  # with no shutdown, which would also end a forked process's copy
            self.sock = None


def _ring(bell: socket.socket) -> None:
    with bell, suppress(OSError):  # nobody may be waiting any more
        bell.send(b".")


def _shake_hands(sock: ssl.SSLSocket) -> Iterator[int]:
    while True:
        try:
            sock.do_handshake()
            return
        except ssl.SSLWantReadError:
            yield EVENT_READ
        except ssl.SSLWantWriteError:
            yield EVENT_WRITE


class _Pool:
    """Threads share it without a lock, since the deque is atomic."""

    def __init__(self, endpoint: Endpoint) -> None:
        self._endpoint = endpoint
        self._resolver = Resolver(endpoint.host, endpoint.port)
        self._idle: deque[_Connection] = deque()
        self._turn = 0  # which of a name's addresses is dialled first, since a silent one never refuses
        self._closed = False

    def send(self, commands: Sequence[Command], bulk: bool) -> list[Attempt]:
        if self._endpoint.health.failure:
            self._idle.clear()  # what became of one connection has likely become of all
            self._turn += 1
        with suppress(IndexError):
            while not (connection := self._idle.pop()).sound:
                pass
            return connection.send(commands, bulk)
        self._endpoint.health.dialled()
        lookup = self._resolver.look_up(moved=self._endpoint.health.failure is not None)
        return _Connection(self._endpoint, lookup, self._turn).send(commands, bulk)

    def release(self, attempts: Sequence[Attempt]) -> None:
        connection, reply = cast(_Connection, attempts[0].connection), attempts[0].reply
        lost = isinstance(reply, WaypointError) and reply.code == "LOST"  # plain commands' session is the connection
        if not connection.sound or connection.waiting or lost or self._closed or len(self._idle) >= _MAX_IDLE:
            connection.close()
        else:
            self._idle.append(connection)

    def close(self) -> None:
        self._closed = True
        with suppress(IndexError):
            while True:
                self._idle.pop().close()


class BlockingIO:
    def pool(self, endpoint: Endpoint) -> Pool:
        return _Pool(endpoint)

    async def wait(self, attempts: Sequence[Attempt], until: float) -> None:
        connections = [cast(_Connection, attempt.connection) for attempt in attempts]
        silent = [connection.silent for connection in connections]
        for connection in connections:
            if not connection.sock and not connection.closed:
                connection.advance()
        while not any(attempt.done for attempt in attempts):
            polled = _poll(connections, min([until, *(connection.next_look for connection in connections)]))
            for connection in connections:
                connection.look(polled)
            if polled >= until or silent != [connection.silent for connection in connections]:
                return

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)  # noqa: ASYNC251 - blocking is this class's job


def _poll(connections: Sequence[_Connection], until: float) -> float:
    """Advances the connections that become ready, and returns a time up to which all have been read."""
    began = time.monotonic()
    if not connections:
        time.sleep(max(until - began, 0))
        return until
    with _Selector() as selector:
        for connection in connections:
            assert connection.sock
            selector.register(connection.sock, connection.events, connection)
        ready = selector.select(until - began)
    for key, _ in ready:
        key.data.advance()
    return began if ready else max(began, until)
