"""Readies a session's token for a call: a server resolves its marks, and merges the branches of a wide fan-out.

One call at a time merges them all. The others wait for a merge that began after they came, and no longer.
"""

import math
import threading
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

from ._locks import holding, locked
from ._region import Backend
from ._token import NEW, has_values, is_of_cluster, names_cluster_of
from .errors import WaypointError
from .session import Past, Session, join

FEW_TOKENS = 8
"""How many a session may hold before they are merged."""

_TOKENS_IN_A_HEADER = 64  # so many still pass most proxies
_MAX_JOINED = 512  # how many go in one command; servers take 1,024
_TURN = 0.3  # after so long another call takes over, since one that was interrupted may never end its turn
_MIN_POLL, _MAX_POLL = 0.0005, 0.032


class Patience(NamedTuple):
    """That of a whole call, with the merges before and after it."""

    deadline: float
    quick: bool


@dataclass
class _Turns:
    """The merges of one session, by number."""

    begun: int = 0
    ended: int = 0
    held_until: float = -math.inf


class Merger:
    def __init__(self, backend: Backend, run_traced: Callable[..., Awaitable[Any]]) -> None:
        self._backend, self._run_traced = backend, run_traced
        self._turns: WeakKeyDictionary[Session, _Turns] = WeakKeyDictionary()
        self._lock = threading.RLock()

    def join(self, tokens: list[str]) -> str:
        return join(tokens, self._backend.several_clusters)

    def join_marked(self, past: Past) -> str:
        return ".".join([self.join(past.tokens or [NEW]), *past.marks])

    def patience(self, quick: bool) -> Patience:
        return Patience(self._backend.deadline(quick), quick)

    def patience_of_a_hop(self, session: Session) -> Patience:
        """A call to another service needs no cache, unless the token is too long for a header."""
        return self.patience(quick=session._count() <= _TOKENS_IN_A_HEADER)

    def has_marks(self, session: Session) -> bool:
        """Whether it has any that are not just for other clusters."""
        if not session._marks or not self._backend.several_clusters:
            return bool(session._marks)
        return any(names_cluster_of(mark, self._backend.mark()) for mark in session._past().marks)

    def needs_cache(self, session: Session) -> bool:
        """Whether its past may have a value that no database could give. A mark stands for writes that are unknown."""
        several, mark, sample = self._backend.several_clusters, self._backend.mark, self._backend.sample
        return self.has_marks(session) or any(
            has_values(part) and (not several or is_of_cluster(part, mark(), sample())) for part in session._branches()
        )

    async def before_call(self, session: Session, patience: Patience) -> list[str]:
        """Returns the tokens to send."""
        syncs = self.has_marks(session)
        if syncs and patience.quick:
            # A sync waits for other regions, so its time does not show that the cache is silent.
            await self.sync(session, self.patience(quick=False))
            patience = self.patience(quick=True)
        elif syncs:
            await self.sync(session, patience)
        return await self._shorten(session, patience)

    async def sync(self, session: Session, patience: Patience, *options: str) -> None:
        await self._shorten(session, patience)
        past = session._past()
        try:
            reply = await self._run_traced(["WP.SYNC", self.join_marked(past), *options], None, patience)
        except WaypointError as error:
            session._note_failure(error)
            raise
        session._synced(past, reply.decode())

    async def _shorten(self, session: Session, patience: Patience) -> list[str]:
        """In an outage the tokens stay many, which is still right if a server would take them."""
        while True:
            try:
                await self.down_to(FEW_TOKENS, session, patience)
            except WaypointError as error:
                if not error.retryable or session._count() > _MAX_JOINED:
                    raise
            if len(tokens := session._branches()) <= _MAX_JOINED:
                return tokens

    async def after_call(self, session: Session, patience: Patience) -> None:
        """Leaves a browser one token. The call has succeeded, so a bad branch is left for the next to report."""
        with suppress(WaypointError):
            await self.down_to(1 if session._in_cookies else FEW_TOKENS, session, patience)

    async def down_to(self, most: int, session: Session, patience: Patience) -> None:
        if session._count() <= most:
            return
        turns = holding(self._lock, self._turns.setdefault, session, _Turns())
        came, pause = turns.begun, _MIN_POLL
        while session._count() > most and turns.ended <= came:
            if (left := patience.deadline - time.monotonic()) <= 0:
                raise WaypointError("UNAVAILABLE", "the session's tokens were not merged in time")
            if turn := self._take_turn(turns):
                try:
                    await self._merge(session, turns, patience)
                    turns.ended = max(turns.ended, turn)
                finally:
                    if turns.begun == turn:
                        turns.held_until = -math.inf
            else:
                await self._backend.sleep(min(pause, left))
                pause = min(2 * pause, _MAX_POLL)

    @locked
    def _take_turn(self, turns: _Turns) -> int | None:
        if (now := time.monotonic()) < turns.held_until:
            return None
        turns.begun, turns.held_until = turns.begun + 1, now + _TURN
        return turns.begun

    async def _merge(self, session: Session, turns: _Turns, patience: Patience) -> None:
        tokens, merged = session._branches(), ""
        for at in range(0, len(tokens), _MAX_JOINED):
            sent = [*filter(None, merged.split(".")), *tokens[at : at + _MAX_JOINED]]
            turns.held_until = time.monotonic() + _TURN
            try:
                reply = await self._backend.run(
                    ["WP.MERGE", self.join(sent)], quick=patience.quick, deadline=patience.deadline
                )
            except WaypointError as error:
                session._note_failure(error)
                raise
            merged = reply.decode()
            session._advance(sent, merged)
