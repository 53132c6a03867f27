"""The connections to one server, and what is known of its health."""

import math
import re
import ssl
import time
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

import redis

from ._io import IO, Connection, Word
from .errors import WaypointError

_QUIET = 0.01  # after this and three usual round trips a server gets a PING, and after as long again it is silent
_SLOW_STEP = 0.25  # allowed for connecting, or for sending a command
_MIN_REST, _MAX_REST = 1.0, 8.0
_MAX_IDLE = 64


@dataclass(frozen=True)
class Credentials:
    username: str | None
    password: str | None = field(repr=False)
    tls: ssl.SSLContext | None


@dataclass
class Wait:
    """Receives how long the attempt that succeeded waited for its token."""

    seconds: float = 0.0


def _refused(refusal: redis.ResponseError) -> WaypointError:
    code, _, detail = str(refusal).partition(" ")
    return WaypointError(code, detail)


async def _set_up(connection: Connection, words: Sequence[str], patience: float) -> None:
    await connection.send(words, patience)
    if not await connection.answered(patience):
        raise TimeoutError(f"it did not answer {words[0]} in time")
    await connection.take()


class Server:
    """Threads share it without a lock: the deque is atomic, and a lost update of a time does no harm."""

    def __init__(self, addr: str, credentials: Credentials, io: IO, tells_waits: bool) -> None:
        parts = re.fullmatch(r"\[?([^/]+?)\]?:(\d{1,5})", addr)
        if not parts or int(parts[2]) > 65535:
            raise WaypointError("INVALID", f"the address {addr!r} is not host:port")
        self.addr, self._host, self._port = addr, parts[1], int(parts[2])
        self._credentials, self._io, self._tells_waits = credentials, io, tells_waits
        self._idle: deque[tuple[object, Connection]] = deque()
        self._closed = False
        self._heard = -math.inf
        self._usual_trip = math.inf  # a running mean, so that a loaded server does not seem silent
        self._rest = 0.0  # zero while it is well
        self.rest_until = -math.inf

    @property
    def well(self) -> bool:
        return self._rest == 0

    def claim(self) -> bool:
        """Whether a new call may come here. After a rest only one may, to find out for the others."""
        now = time.monotonic()
        if self.well:
            return True
        if now < self.rest_until:
            return False
        self._rest = min(2 * self._rest, _MAX_REST)
        self.rest_until = now + self._rest
        return True

    def avoid(self) -> None:
        self._rest = max(self._rest, _MIN_REST)
        self.rest_until = time.monotonic() + self._rest

    async def ask(self, words: Sequence[Word], deadline: float, spent: float, wait: Wait | None = None) -> Any:
        """Sends a command once. It fails with UNAVAILABLE if the server is found silent, or at the deadline.

        Each wait grows with the time that the call has spent, so a retry outlasts a server that is merely slow.
        """
        try:
            reply = await self._exchange(words, deadline, spent, probe=True, wait=wait)
        except redis.ResponseError as refusal:
            raise _refused(refusal) from None
        except (redis.RedisError, OSError) as failure:
            raise await self._fail(failure) from failure
        self._rest = 0
        return reply

    async def ask_all(self, commands: Sequence[Sequence[Word]], patience: float) -> list[Any]:
        """Sends commands once, in a pipeline. A failure takes its reply's place."""
        try:
            connection = self._take_idle() or await self._connect(_SLOW_STEP)
            try:
                replies = await connection.pipeline(commands, patience)
            except BaseException:
                await connection.close()
                raise
        except (redis.RedisError, OSError) as failure:
            return [await self._fail(failure)] * len(commands)
        await self._keep(connection)
        return [_refused(reply) if isinstance(reply, redis.ResponseError) else reply for reply in replies]

    async def _fail(self, failure: Exception) -> WaypointError:
        self.avoid()
        await self._drop_idle()
        return WaypointError("UNAVAILABLE", f"{self.addr}: {str(failure) or 'timed out'}")

    async def _keep(self, connection: Connection) -> None:
        if not self._closed and len(self._idle) < _MAX_IDLE:
            self._idle.append((self._io.owner(), connection))
        else:
            await connection.close()

    async def close(self) -> None:
        self._closed = True
        await self._drop_idle()

    async def _exchange(
        self, words: Sequence[Word], deadline: float, spent: float, probe: bool, wait: Wait | None = None
    ) -> Any:
        def within(seconds: float) -> float:
            return max(min(seconds + spent / 4, deadline - time.monotonic()), 0.001)

        connection = self._take_idle() or await self._connect(within(_SLOW_STEP))
        reusable = False
        try:
            sent = time.monotonic()
            await connection.send(words, within(_SLOW_STEP))
            quiet = _QUIET + min(3 * self._usual_trip, _SLOW_STEP)
            while not await connection.answered(within(quiet)):
                if not probe or time.monotonic() >= deadline:
                    raise TimeoutError("it did not answer in time")
                # A read that waits for its token is quiet too, but other replies still come.
                if time.monotonic() - self._heard > quiet:
                    await self._exchange(["PING"], deadline, spent, probe=False)
            self._heard = time.monotonic()
            self._time_trip(self._heard - sent)
            reply = await connection.take()
            if wait:
                wait.seconds = connection.token_wait
            reusable = True
            return reply
        except redis.ResponseError as refusal:
            reusable = not str(refusal).startswith("LOST")  # for plain commands, the connection is the session
            raise
        finally:
            if reusable:
                await self._keep(connection)
            else:
                await connection.close()

    def _time_trip(self, took: float) -> None:
        usual = took if self._usual_trip == math.inf else self._usual_trip
        self._usual_trip = usual + (min(took, 2 * usual + 0.001) - usual) / 8  # clipped, so one wait counts for little

    async def _connect(self, patience: float) -> Connection:
        username, password = self._credentials.username, self._credentials.password
        connection = await self._io.connect(self._host, self._port, self._credentials.tls, patience)
        try:
            if password is not None:
                await _set_up(connection, ["AUTH", username or "default", password], patience)
            if self._tells_waits:
                await _set_up(connection, ["WP.WAITS"], patience)
                connection.tells_waits = True
        except BaseException:
            await connection.close()
            raise
        return connection

    def _take_idle(self) -> Connection | None:
        """Connections of another process or event loop are left to the garbage collector."""
        while True:
            try:
                owner, connection = self._idle.pop()
            except IndexError:
                return None
            if owner == self._io.owner():
                return connection

    async def _drop_idle(self) -> None:
        while connection := self._take_idle():
            await connection.close()
