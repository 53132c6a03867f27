"""Runs a client's commands on the cluster, and keeps up with the cluster's time and map."""

import math
import time
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from typing import Any, Protocol

from ._clock import MAX_DOUBT, Clock, time_in
from ._delivery import Delivery, Request
from ._delivery import Write as Write
from ._detours import Detours
from ._io import IO, Word, join_addr
from ._mark import OwnMark
from ._ration import Rations
from ._route import Route, Servers
from ._server import Credentials, Server, Wait
from ._shape import command
from ._sizes import LARGE, LargeReads
from ._slow import SlowCalls
from ._token import NEW
from .errors import WaypointError

_QUICK = 0.3
_MAP_LIFE, _MAP_RETRY = 10.0, 1.0
_MAX_PIPELINES = 3  # after so many, what is left of a batch goes one command at a time


class Backend(Protocol):
    """What a client sends its commands to: a region, or a fake."""

    several_clusters: bool
    """Whether sessions may bring other clusters' tokens."""

    def deadline(self, quick: bool) -> float:
        """When a call that begins now gives up, by the monotonic clock. A quick call soon does."""

    async def run(
        self,
        words: Sequence[Word],
        write: Write | None = None,
        quick: bool = False,
        wait: Wait | None = None,
        deadline: float | None = None,
    ) -> Any:
        """A command that is part of a call under way is given that call's deadline."""

    async def run_all(self, commands: Sequence[Sequence[Word]], quick: bool = False) -> list[Any]:
        """Pipelines commands that may be sent twice. A refusal that is final takes its reply's place."""

    async def now(self) -> float:
        """Cluster time."""

    def known_time(self) -> float | None:
        """The same, if that needs no server."""

    def mark(self) -> str | None:
        """That of the client's own region, if it has ever answered."""

    def sample(self) -> str | None:
        """A token of its cluster, if it has a mark and allows several clusters."""

    def mark_is_due(self) -> bool: ...

    async def read_mark(self) -> None:
        """It never fails, since a stream may have no use for the cache."""

    async def sleep(self, seconds: float) -> None: ...

    async def close(self) -> None: ...


class Region:
    """It needs no thread of its own, so it survives a fork. Calls refresh the time and the map as they go."""

    def __init__(
        self,
        addrs: Sequence[str],
        credentials: Credentials,
        timeout: float,
        io: IO,
        tells_waits: bool,
        several_clusters: bool,
        mark: OwnMark,
        fallback_after: float,
    ) -> None:
        if isinstance(addrs, str) or not addrs:
            raise WaypointError("INVALID", 'give a list of at least one server, such as ["10.0.0.7:7001"]')
        if not 0 < timeout < math.inf:
            raise WaypointError("INVALID", f"the timeout is {timeout}; it must be a positive number of seconds")
        if not fallback_after > 0:
            raise WaypointError("INVALID", f"fallback_after is {fallback_after}; it must be positive")
        self._fallback_after = fallback_after
        self._timeout, self._io, self.several_clusters = timeout, io, several_clusters
        self._servers = Servers(addrs, partial(Server, credentials=credentials, io=io, tells_waits=tells_waits))
        self._map_due = -math.inf
        self._clock = Clock()
        self._mark = mark
        self._large = LargeReads()
        self._slow = SlowCalls()
        self._detours = Detours()
        self._rations = Rations()

    @property
    def servers(self) -> Servers:
        return self._servers

    async def close(self) -> None:
        self._servers.close()

    def deadline(self, quick: bool) -> float:
        return time.monotonic() + min(self._timeout, self._fallback_after if quick else math.inf)

    async def run(
        self,
        words: Sequence[Word],
        write: Write | None = None,
        quick: bool = False,
        wait: Wait | None = None,
        deadline: float | None = None,
    ) -> Any:
        request = Request(words, deadline or self.deadline(quick), write, quick, self._large.expects(words))
        reply, _ = await self._run(request, wait)
        return reply

    async def run_all(self, commands: Sequence[Sequence[Word]], quick: bool = False) -> list[Any]:
        """A command that fails goes alone, to find a server that answers. The rest follow it there."""
        replies: list[Any] = [None] * len(commands)
        rest, pipelines = list(range(len(commands))), 0
        detour = self._detours.of(commands[0]) if commands else None
        server = Route(self._servers, may_travel=True, start=detour.server if detour else None).best(time.monotonic())
        while rest:
            if server and pipelines < _MAX_PIPELINES:
                pipelines += 1
                answers = await self._pipeline([commands[i] for i in rest], server, self.deadline(quick))
                for i, reply in zip(rest, answers, strict=True):
                    replies[i] = reply
                    self._large.note(commands[i], reply)
                    if server in self._servers.abroad:
                        self._detours.note(reply, server, detour)
                rest = [i for i in rest if isinstance(replies[i], WaypointError) and replies[i].retryable]
            if rest:
                i, deadline = rest.pop(0), self.deadline(quick)
                try:
                    replies[i], server = await self._run(Request(commands[i], deadline, quick=quick))
                except WaypointError as error:
                    if error.retryable:
                        raise
                    replies[i] = error
        return replies

    async def now(self) -> float:
        if self._clock.due():
            await self._read_time(time.monotonic() + _QUICK)
        return self._clock.now()

    def known_time(self) -> float | None:
        return self._clock.known()

    def mark(self) -> str | None:
        return self._mark.text

    def sample(self) -> str | None:
        return self._mark.sample

    def mark_is_due(self) -> bool:
        return self._mark.is_due()

    async def read_mark(self) -> None:
        quick = self._mark.was_asked_for
        await self._read_mark(self.deadline(quick), quick)

    async def _read_mark(self, deadline: float, quick: bool) -> None:
        self._mark.asking()
        try:
            reply, _ = await self._run(Request(["WP.PIN", NEW], deadline, quick=quick))
            if self.several_clusters:
                self._mark.sample = (await self._run(Request(["WP.MERGE", NEW], deadline, quick=quick)))[0].decode()
            self._mark.told(reply.decode())
        except WaypointError:
            self._mark.failed()

    async def sleep(self, seconds: float) -> None:
        await self._io.sleep(seconds)

    async def _run(self, request: Request, wait: Wait | None = None) -> tuple[Any, Server]:
        if time.monotonic() >= self._map_due:
            await self._read_map(request.deadline)
        if request.write and self._clock.due():
            await self._read_time(request.deadline)
        has_token = str(request.words[0]).startswith("WP.")
        names_cluster = request.write or (self.several_clusters and has_token and request.words[1:] != [NEW])
        if names_cluster and not self._mark.text and self._mark.is_due():  # see _unanswered.py and _merge.py
            await self._read_mark((time.monotonic() + request.deadline) / 2, quick=True)
        if not has_token:
            return await self._read_plainly(request, wait)
        detour = self._detours.of(request.words)
        route = Route(self._servers, may_travel=True, start=detour.server if detour else None)
        route.preferred = self._servers.contests.chosen
        deliver = self._deliver if request.write or request.bulk or detour else self._deliver_timed
        reply, server = await deliver(request, route, wait)
        if route.is_detour(server):
            self._detours.note(reply, server, detour)
        self._large.note(request.words, reply)
        return reply, server

    async def _deliver_timed(self, request: Request, route: Route, wait: Wait | None = None) -> tuple[Any, Server]:
        contests, began, answer = self._servers.contests, time.monotonic(), None
        if side := contests.side_for():
            route.preferred = side.server
        try:
            answer = await self._deliver(request, route, wait)
        finally:
            now = time.monotonic()
            contests.note(side, now - began, not answer, now)
        return answer

    async def _read_plainly(self, request: Request, wait: Wait | None) -> tuple[Any, Server]:
        """A plain command carries no token, so another region's answer could be stale, and is thrown away."""
        while True:
            reply, server = await self._deliver(request, Route(self._servers, may_travel=True, own=True), wait)
            if server is not self._servers.first:
                await self._ask_region(server, request.deadline)
            if server is self._servers.first or (server.region and self._servers.may_be_own(server)):
                self._large.note(request.words, reply)
                return reply, server

    async def _ask_region(self, server: Server, deadline: float) -> None:
        """Asks for its region, and for the first server's. If it has just failed, another answers for itself."""
        if server.region:
            return
        first = self._servers.first
        for addr in dict.fromkeys([first.addr, *first.health.resolved]):
            route = Route(self._servers, may_travel=True, start=server)
            (own, told), answerer = await self._deliver(Request(["WP.REGION", addr], deadline), route)
            answerer.region = own
            first.region = first.region or told
            if first.region:
                return

    async def _deliver(self, request: Request, route: Route, wait: Wait | None = None) -> tuple[Any, Server]:
        return await Delivery(request, route, self._io, self._clock, self._rations, self._slow, wait or Wait()).run()

    async def _pipeline(self, commands: Sequence[Sequence[Word]], server: Server, deadline: float) -> list[Any]:
        """Sends commands once, and waits for as long as the connection is not silent."""
        encoded = [command(words) for words in commands]
        bulk = sum(len(each.data) for each in encoded) >= LARGE or any(map(self._large.expects, commands))
        attempts = server.pool.send(encoded, bulk)
        unanswered = WaypointError("UNAVAILABLE", f"{server.addr}: it did not answer in time")
        try:
            for attempt in reversed(attempts):
                while not attempt.done and not attempt.connection.silent and time.monotonic() < deadline:
                    await self._io.wait([attempt], deadline)
            return [attempt.reply if attempt.done else unanswered for attempt in attempts]
        finally:
            server.pool.release(attempts)

    async def _read_time(self, deadline: float) -> None:
        for _ in range(3):
            sent, route = time.monotonic(), Route(self._servers, may_travel=True)
            reply, _server = await self._deliver(Request(["TIME"], deadline), route)
            self._clock.follow(time_in(reply), sent)
            if time.monotonic() - sent <= MAX_DOUBT:
                break
        self._clock.mark_read()

    async def _read_map(self, deadline: float) -> None:
        """It takes at most half of a call's time. If it fails, the old map stands."""
        now = time.monotonic()
        self._map_due = now + _MAP_RETRY
        if self._servers.abroad and all(server.health.failure for server in self._servers.home):
            return
        with suppress(WaypointError):
            request = Request(["CLUSTER", "SLOTS"], now + min((deadline - now) / 2, _QUICK), quick=True)
            ranges, source = await self._deliver(request, Route(self._servers, may_travel=False))
            replicas = [(host.decode(), port) for _, _, *replicas in ranges for host, port, *_ in replicas if host]
            addrs = {join_addr(host, port) for host, port in replicas}
            self._servers.learn(addrs, source)
            if addrs:  # its fallbacks may have to stand in for it
                await self._ask_region(source, request.deadline)
            self._map_due = time.monotonic() + _MAP_LIFE
            if self._clock.known() is None:  # an outage will need it; see _stamps.py
                await self._read_time(request.deadline)
