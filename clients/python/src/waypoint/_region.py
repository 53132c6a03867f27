"""Sends commands to the best server of a region, and again to others until one answers."""

import math
import random
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Any, Protocol

from ._budget import RetryBudget
from ._clock import MAX_DOUBT, Clock, WriteId
from ._io import IO, Word
from ._server import Credentials, Server, Wait
from .errors import WaypointError

_FALLBACKS = 3  # how many servers are learned from the cluster
_QUICK = 0.3
_MAP_LIFE, _MAP_RETRY = 10.0, 1.0


@dataclass(frozen=True)
class Write:
    """Marks a command that needs an ID."""

    ttl: float = math.inf
    lapsed: Sequence[Word] = ()
    """The command that does what this one would have, once its TTL has run out."""


class Backend(Protocol):
    """What a client sends its commands to: a region, or a fake."""

    async def run(
        self, words: Sequence[Word], write: Write | None = None, quick: bool = False, wait: Wait | None = None
    ) -> Any:
        """A quick call soon gives up."""

    async def run_all(self, commands: Sequence[Sequence[Word]]) -> list[Any]:
        """Pipelines commands that may be sent twice. A refusal that is final takes its reply's place."""

    async def now(self) -> float:
        """Cluster time."""

    async def sleep(self, seconds: float) -> None: ...

    async def close(self) -> None: ...


class Region:
    """It has no thread or task of its own, so it survives a fork. Calls refresh the time and the map as they go."""

    def __init__(
        self, addrs: Sequence[str], credentials: Credentials, timeout: float, io: IO, tells_waits: bool
    ) -> None:
        if isinstance(addrs, str) or not addrs:
            raise WaypointError("INVALID", 'give a list of at least one server, such as ["10.0.0.7:7001"]')
        if not 0 < timeout < math.inf:
            raise WaypointError("INVALID", f"the timeout is {timeout}; it must be a positive number of seconds")
        self._timeout, self._io = timeout, io
        self._new_server = partial(Server, credentials=credentials, io=io, tells_waits=tells_waits)
        self._given = [self._new_server(addr) for addr in addrs]
        self._learned: list[Server] = []
        self._map_due = -math.inf
        self._clock = Clock()
        self._retries = RetryBudget()
        self._closed = False

    async def close(self) -> None:
        self._closed = True
        for server in self._given + self._learned:
            await server.close()

    async def run(
        self, words: Sequence[Word], write: Write | None = None, quick: bool = False, wait: Wait | None = None
    ) -> Any:
        deadline = time.monotonic() + self._timeout
        async with self._io.turn():
            if time.monotonic() >= deadline:
                raise WaypointError("UNAVAILABLE", "the calls before this one took all its time")
            if quick:
                deadline = min(deadline, time.monotonic() + _QUICK)
            if write and self._clock.due():
                await self._read_time(deadline)
            reply = await self._retry(words, write, deadline, quick, wait)
            if time.monotonic() >= self._map_due:
                self._map_due = time.monotonic() + _MAP_RETRY
                with suppress(WaypointError):  # the old map stands
                    await self._read_map(deadline)
                    self._map_due = time.monotonic() + _MAP_LIFE
            return reply

    async def run_all(self, commands: Sequence[Sequence[Word]]) -> list[Any]:
        async with self._io.turn():
            replies = await self._pick(failed=None).ask_all(commands, self._timeout)
        for i, reply in enumerate(replies):
            if isinstance(reply, WaypointError) and reply.retryable:
                try:
                    replies[i] = await self.run(commands[i])
                except WaypointError as error:
                    if error.retryable:
                        raise
                    replies[i] = error
        return replies

    async def now(self) -> float:
        if self._clock.due():
            await self._read_time(time.monotonic() + _QUICK)
        return self._clock.now()

    async def sleep(self, seconds: float) -> None:
        await self._io.sleep(seconds)

    async def _retry(
        self, words: Sequence[Word], write: Write | None, deadline: float, quick: bool = False, wait: Wait | None = None
    ) -> Any:
        write_id = WriteId(self._clock, write.ttl) if write else None
        server: Server | None = None
        refuser: Server | None = None
        attempt, began = 0, time.monotonic()
        while True:
            if self._closed:
                raise WaypointError("CLOSED", "the client is closed")
            server, sent = self._pick(failed=server), time.monotonic()
            command = (
                [*(write.lapsed if write_id.lapsed else words), "ID", write_id.for_next_copy()]
                if write and write_id
                else words
            )
            try:
                reply = await server.ask(command, deadline, spent=sent - began, wait=wait)
            except WaypointError as error:
                if error.code == "BADID":  # it counts as an answer, or each new ID would run out at the refuser
                    _avoid_refuser(refuser, server)
                refuser = server if error.code in ("TRYAGAIN", "CLUSTERDOWN") else None
                _raise_if_final(error, write_id, sent)
                if error.turned_away and not self._retries.spend():
                    raise
                pause = _backoff(attempt, error)
                if time.monotonic() + pause >= deadline or (quick and attempt >= len(self._given + self._learned)):
                    raise
            else:
                _avoid_refuser(refuser, server)
                if "new" in words:
                    self._retries.earn()
                return reply
            await self._io.sleep(pause)
            attempt += 1

    def _pick(self, failed: Server | None) -> Server:
        """The nearest well server besides the one that just failed; with none, the one whose rest ends first."""
        servers = self._given + self._learned
        for server in servers:
            if server is not failed and server.claim():
                return server
        return min(servers, key=lambda server: (not server.well, server.rest_until))

    async def _read_time(self, deadline: float) -> None:
        for _ in range(3):
            sent = time.monotonic()
            seconds, micros = await self._retry(["TIME"], None, deadline)
            self._clock.follow(int(seconds) + int(micros) / 1e6, sent)
            if time.monotonic() - sent <= MAX_DOUBT:
                break
        self._clock.mark_read()

    async def _read_map(self, deadline: float) -> None:
        """Replaces the fallbacks that have failed or left."""
        ranges = await self._pick(failed=None).ask(["CLUSTER", "SLOTS"], deadline, spent=0)
        replicas = [(host.decode(), port) for _, _, *replicas in ranges for host, port, *_ in replicas if host]
        addrs = {f"[{host}]:{port}" if ":" in host else f"{host}:{port}" for host, port in replicas}
        before = self._learned
        unused = list(addrs - {server.addr for server in self._given + before})
        kept = [server for server in before if server.addr in addrs and (server.well or not unused)]
        added = random.sample(unused, min(len(unused), _FALLBACKS - len(kept)))
        self._learned = kept + [self._new_server(addr) for addr in added]
        for server in before:
            if server not in kept:
                await server.close()


def _avoid_refuser(refuser: Server | None, answerer: Server) -> None:
    """A server that refused what another then answered may be cut off from its peers."""
    if refuser and refuser is not answerer:
        refuser.avoid()


def _raise_if_final(error: WaypointError, write_id: WriteId | None, sent: float) -> None:
    """Takes note of a failed attempt, and returns only if a retry may cure it."""
    if write_id and error.code == "BADID":
        write_id.refused(error.detail, sent)
    elif write_id and write_id.may_land and error.code == "OOM":  # OOM would promise that nothing was written
        raise WaypointError("TRYAGAIN", f"one copy of the write may have taken effect, and another got: {error}")
    elif not error.retryable:
        raise error
    elif write_id:
        write_id.may_land = True


def _backoff(attempt: int, error: WaypointError) -> float:
    """The first retry goes elsewhere at once, unless the cause is load."""
    if attempt == 0 and error.code != "BUSY":
        return 0
    return min(2.0 ** min(attempt, 10), 100) * (1 + random.random()) / 1000
