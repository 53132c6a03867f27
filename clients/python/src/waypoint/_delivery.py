"""Gets one command its answer: by a copy when the last has met silence, and by a retry when it has failed."""

import math
import time
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from ._clock import Clock, WriteId
from ._connection import Attempt
from ._doubt import COPY_PATIENCE, WRITES, denies_write, did_nothing, in_doubt
from ._io import IO, Word
from ._ration import ASK_AGAIN, Ration, Rations
from ._route import Route
from ._server import Server, Wait
from ._shape import command
from ._sizes import LARGE
from ._slow import SlowCalls
from ._words import with_id
from .errors import WaypointError

_COPY_SPACING = 1.5  # each copy leaves this many times as long after the oldest as the last did
_QUICK_PAUSE = 0.01  # the longest that a quick call sits out


@dataclass
class Write:
    """Marks a command that needs an ID."""

    ttl: float = math.inf
    lands_by: int = 0
    """The time in microseconds after which no copy can land, once one is about to leave."""


@dataclass(frozen=True)
class Request:
    words: Sequence[Word]
    deadline: float
    write: Write | None = None
    quick: bool = False
    bulk: bool = False
    """Whether its reply is expected to be large."""


class Delivery:
    """A silent copy is not given up: whichever is answered first ends the call."""

    def __init__(
        self, request: Request, route: Route, io: IO, clock: Clock, rations: Rations, slow: SlowCalls, wait: Wait
    ) -> None:
        self._request, self._route, self._io, self._slow, self._wait = request, route, io, slow, wait
        self._id = WriteId(clock, request.write.ttl) if request.write else None
        self._copies: dict[Attempt, Server] = {}  # those on their way, the oldest first
        self._rations, self._size = rations, 0  # the second is the command's
        self._rationed: dict[Attempt, Ration] = {}
        self._next_at = -math.inf
        self._error: WaypointError | None = None
        self._turned_away = False
        self._deadline = request.deadline
        self._writes = request.words[0] in WRITES
        self._may_land = False  # some copy that has ended was not refused outright
        self._denial: WaypointError | None = None  # it ends the write, once the other copies have

    async def run(self) -> tuple[Any, Server]:
        """Returns the reply, and who gave it."""
        try:
            while True:
                until = self._send_if_due()
                await self._io.wait(list(self._copies), until)
                for attempt in sorted(self._copies, key=lambda copy: isinstance(copy.reply, WaypointError)):
                    if attempt.done and attempt in self._copies:
                        server = self._release(attempt)
                        if not isinstance(attempt.reply, WaypointError):
                            self._route.answered(server)
                            self._slow.note(self._request.words, time.monotonic() - attempt.sent)
                            self._wait.trip = server.health.trip
                            return attempt.reply, server
                        self._failed(attempt, server)
                if time.monotonic() >= self._deadline or (self._denial and not self._copies):
                    raise self._failure()
        except WaypointError as error:
            if self._writes and (self._may_land or self._copies) and denies_write(error):
                raise in_doubt(error) from None
            if self._writes and not (self._may_land or self._copies):
                own = WaypointError(error.code, error.detail)  # other calls may share that one
                own._unsent = True
                raise own from error.__cause__
            raise
        finally:
            self._abandon()

    def _send_if_due(self) -> float:
        """Returns when to think again, if no copy has news before."""
        now, deadline = time.monotonic(), self._deadline
        if self._denial or not all(attempt.connection.silent for attempt in self._copies):
            return deadline
        if self._needs_ration and not self._rations.after(len(self._copies)).has_room(now):
            return min(now + ASK_AGAIN, deadline)
        if now >= self._next_at:
            if server := self._route.best(now):
                self._send(server)
                return deadline
            self._next_at = self._route.soonest().health.due
        hopeless = self._next_at >= deadline or (self._request.quick and self._next_at > now + _QUICK_PAUSE)
        if hopeless and not self._copies:
            raise self._failure()
        return min(self._next_at, deadline)

    @property
    def _needs_ration(self) -> bool:
        return self._size >= LARGE and bool(self._copies)

    def _send(self, server: Server) -> None:
        words, write, first = self._request.words, self._request.write, not self._size
        if write and self._id:
            words = with_id(words, self._id.for_next_copy(self._deadline - time.monotonic()))
            words = [*words, "LATE"] if self._id.lapsed else words
            write.lands_by = self._id.lands_by
        copy = command(words, self._slow.usual(words) if first else 0)
        [attempt] = server.pool_for(words[0]).send([copy], self._request.bulk or len(copy.data) >= LARGE)
        self._size = len(copy.data)
        if self._needs_ration:
            ration = self._rationed[attempt] = self._rations.after(len(self._copies))
            ration.take(self._size, attempt.sent)
        self._copies[attempt] = server
        self._route.sent(server)
        self._wait.attempts += 1
        oldest = next(iter(self._copies)).sent
        self._next_at = oldest + _COPY_SPACING * (attempt.sent - oldest)

    def _failed(self, attempt: Attempt, server: Server) -> None:
        """Returns only if a retry may cure the failure."""
        error: WaypointError = attempt.reply
        self._may_land |= attempt.connection.spoke and not did_nothing(error)
        if self._id and error.code == "BADID":
            self._may_land |= bool(self._copies)
            self._abandon()  # their refusals must not be taken for those of the next copy
            if not self._id.refused(error.detail, attempt.sent, self._may_land):
                raise error
        elif not error.retryable or (error.turned_away and self._turned_away):
            if not self._writes or not self._copies or not denies_write(error):
                raise error
            self._denial, self._deadline = error, min(self._deadline, time.monotonic() + COPY_PATIENCE)
            return
        self._turned_away |= error.turned_away
        if error.code != "UNAVAILABLE" or not self._error or self._error.code == "UNAVAILABLE":
            self._error = error  # a refusal says more than a server that is out of reach
        now = time.monotonic()
        self._next_at = now + self._route.failed(server, error, now)

    def _failure(self) -> WaypointError:
        if error := self._denial or self._error:
            return error
        if self._copies:
            return WaypointError("UNAVAILABLE", f"{next(iter(self._copies.values())).addr}: it did not answer in time")
        known = self._route.soonest().health.failure
        return WaypointError("UNAVAILABLE", known.detail if known else "no server could be reached in time")

    def _release(self, attempt: Attempt) -> Server:
        server = self._copies.pop(attempt)
        self._wait.seconds += attempt.token_wait
        if attempt.done and attempt in self._rationed:
            self._rationed[attempt].give_back(self._size)
        server.pool_for(self._request.words[0]).release([attempt])
        return server

    def _abandon(self) -> None:
        for attempt in list(self._copies):
            self._release(attempt)
