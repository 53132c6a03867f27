"""Which servers a client knows, and which of them takes a call's next attempt, and when."""

import random
from collections.abc import Callable, Sequence

from ._contest import Contests
from ._health import backoff
from ._server import Server
from .errors import WaypointError

_FALLBACKS = 3  # how many servers are learned from the cluster
_REFUSALS_AT_HOME, _ATTEMPTS_AT_HOME = 2, 3  # after either, a call turns to other regions
_FIRST_PAUSE = 0.025


def _host_of(addr: str) -> str:
    return addr.rpartition(":")[0].strip("[]")


class Servers:
    """Home is the region of the first listed server that has given its map. The other listed servers are abroad."""

    def __init__(self, addrs: Sequence[str], new_server: Callable[[str], Server]) -> None:
        self._new_server = new_server
        self._listed = [new_server(addr) for addr in addrs]
        self._learned: list[Server] = []
        self._source = len(addrs)  # the place of that first server
        self.home: list[Server] = self._listed
        self.abroad: list[Server] = []
        self.mapped = self.closed = False
        self.contests = Contests(self._sound)

    def _sound(self, now: float) -> list[Server]:
        """Without a map, the others may be far off."""
        return [server for server in self.home if self.mapped and server.health.is_sound(now)]

    def learn(self, addrs: set[str], source: Server) -> None:
        """Takes a home server's map, and replaces the fallbacks that have failed or left."""
        if not addrs:
            return
        self.mapped = True
        if source in self._listed:
            self._source = min(self._source, self._listed.index(source))
        before = self._learned
        unused = list(addrs - {server.addr for server in self._listed + before})
        kept = [server for server in before if server.addr in addrs and not (server.health.failure and unused)]
        random.shuffle(unused)
        added = sorted(unused, key=self._is_beside_first)[: _FALLBACKS - len(kept)]
        self._learned = kept + [self._new_server(addr) for addr in added]
        # Those listed before the source may be of a nearer region, and so keep their places.
        leading, rest = self._listed[: self._source + 1], self._listed[self._source + 1 :]
        self.abroad = [server for server in rest if server.addr not in addrs]
        fallbacks = [server for server in rest if server.addr in addrs] + self._learned
        self.home = leading + sorted(fallbacks, key=lambda server: self._is_beside_first(server.addr))
        for server in before:
            if server not in kept:
                server.close()

    def _is_beside_first(self, addr: str) -> bool:
        """Such a server is tried last, since what silences the first has often taken its whole machine."""
        return _host_of(addr) in (_host_of(self.first.addr), self.first.health.ip)

    @property
    def first(self) -> Server:
        return self._listed[0]

    def may_be_own(self, server: Server) -> bool:
        """Whether it may be of the client's own region. Home is only a guess at that, by who answered first.

        The first listed server alone decides. While its region is unknown, no other can stand in for it.
        """
        return server is self.first or server.region in (None, self.first.region)

    def close(self) -> None:
        self.closed = True
        for server in self._listed + self._learned:
            server.close()


class Route:
    """One call's way through the servers. It starts at home, whatever became of other calls, unless told where."""

    preferred: Server | None = None
    """The server at home that gets the first attempt, if it is sound."""

    def __init__(self, servers: Servers, may_travel: bool, start: Server | None = None, own: bool = False) -> None:
        """With `own`, it passes over the servers that are known to be of another region than the client's."""
        self._servers, self._start = servers, start
        self._home, self._abroad = servers.home, servers.abroad if may_travel else []
        if own:
            self._home, self._abroad = ([*filter(servers.may_be_own, side)] for side in (self._home, self._abroad))
        self._tried: list[Server] = []
        self._refusers: list[Server] = []
        self._busy = False
        self._pauses = 0

    @property
    def _choices(self) -> list[Server]:
        return self._home if self._busy else self._home + self._abroad  # overload is not spread to other regions

    def best(self, now: float) -> Server | None:
        """None if every server is down, and not yet due another dial."""
        if self._servers.closed:
            raise WaypointError("CLOSED", "the client is closed")
        if self._start and not self._tried and self._start.health.due <= now:
            return self._start
        leaving = len(self._refusers) >= _REFUSALS_AT_HOME or len(self._tried) >= _ATTEMPTS_AT_HOME

        def rank(server: Server) -> tuple[int, bool, bool, bool]:
            abroad = server in self._abroad
            turns = (self._tried if abroad else self._refusers).count(server)
            still_down = server.health.failure is not None and server in self._tried
            return turns, abroad != leaving, still_down, server.health.resting(now)

        best = min((server for server in self._choices if server.health.due <= now), key=rank, default=None)
        if self.preferred and not self._tried and self.preferred in self._home and self.preferred.health.is_sound(now):
            best = self.preferred
        if best and not self._tried and best.health.lags.in_doubt(now):
            witness = self._witness_for(best, now)
            if witness and best.health.lags.yields_to(witness.health.lags, now):
                return witness
        return best

    def _witness_for(self, suspect: Server, now: float) -> Server | None:
        """The server that would take its calls. Without a map it may be far off, and so must seem quicker."""
        for server in self._home:
            usable = server is not suspect and server.health.is_sound(now)
            if usable and (self._servers.mapped or server.health.trip < suspect.health.trip):
                return server
        return None

    def is_detour(self, answerer: Server) -> bool:
        """Whether another region answered what home is thought unable to."""
        return answerer in self._abroad and bool(self._refusers or self._start)

    def soonest(self) -> Server:
        """The first server to be due another dial."""
        return min(self._choices, key=lambda server: server.health.due)

    def sent(self, server: Server) -> None:
        self._tried.append(server)

    def failed(self, server: Server, error: WaypointError, now: float) -> float:
        """Returns the pause before the next attempt. There is none while another server may well do better."""
        self._busy = error.code == "BUSY"
        if error.code == "BADID":  # it counts as an answer, or each new ID would run out at a refuser
            self.answered(server)
        elif error.code != "UNAVAILABLE":
            self._refusers.append(server)
        best = self.best(now)
        fresh = best and best not in self._tried and (best in self._abroad or len(self._refusers) < _REFUSALS_AT_HOME)
        if not self._busy and (fresh or len(self._tried) == 1):
            return 0
        self._pauses += 1
        return backoff(_FIRST_PAUSE, self._pauses - 1)

    def answered(self, server: Server) -> None:
        """Steers the next calls off a server that refused what its neighbour could answer."""
        if server not in self._home:
            return
        if self._refusers and self._refusers[-1] is not server and not self._busy:
            for refuser in self._refusers:
                if refuser is not server:
                    refuser.health.rest()
