"""Keeps a stream's receiver up with its sender, whose token left with the header.

1. The header also carries the mark of the sender's region.
2. Before a sender whose session has moved sends more, it pins the session's past in that region.
3. The receiver takes the mark again after each read, and so syncs with that region before its next cache call.
"""

from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

from . import _homes
from ._commands import Commands
from ._locks import holding, locked
from ._token import (
    ALL,
    COPY_MARK,
    NEW,
    SEPARATOR,
    cluster_of,
    is_mark_for_all,
    is_of_cluster,
    is_region_mark,
    may_be_undated,
)
from .errors import WaypointError
from .session import Session


class Outlet:
    """The sender's side."""

    def __init__(self, session: Session, run: _homes.Runner, client: Commands | None = None) -> None:
        self._session, self._run, self._client = session, run, client
        self._lock = session._lock
        self._homes: dict[Commands, str] = {}  # with their marks
        self._heard: list[str] = []
        self._failure: WaypointError | None = None

    async def open(self) -> list[str]:
        """Returns the parts of the header."""
        for home in await _homes.of(self._session, self._run, self._client):
            if mark := await _homes.mark_of(home, self._run):
                self._homes[home] = mark
        self._bypasses = self._session._bypasses
        self._pinned = past = self._session._past()
        header = list(dict.fromkeys([*(past.tokens or [NEW]), *past.marks, *self._homes.values()]))
        self._named = [part for part in header if not is_mark_for_all(part)]  # a receiver takes those only once
        return header

    def hear(self, header: str) -> Callable[[], None] | None:
        """Merges the header of a peer that streams too, and need not be told what it has told us. See `renewer`."""
        self._heard = SEPARATOR.split(header)
        self._from_peer(partial(self._session._relay, header))
        renew = renewer(self._session, header)
        return partial(self._from_peer, renew) if renew else None

    @locked
    def _from_peer(self, merge: Callable[[], None]) -> None:
        """The same mark from anywhere else stands for writes that the peer may lack."""
        had_all = self._pinned.mark_merges == self._session._mark_merges
        merge()
        if had_all and self._pinned.marks_for_all == self._session._marks_for_all:
            self._pinned = self._pinned._replace(mark_merges=self._session._mark_merges)

    async def settle(self) -> None:
        """Comes before each later piece is sent, and before the end. Once it has failed, nothing more may be."""
        if self._failure:
            raise self._failure
        past, pinned = holding(self._lock, lambda: (self._session._past(), self._pinned))
        bypassed = self._session._bypasses != self._bypasses
        if past.marks_for_all == pinned.marks_for_all:  # the receiver has had those, and resolves them itself
            past = past._replace(marks=[mark for mark in past.marks if not is_mark_for_all(mark)])
        new_marks = past.mark_merges != pinned.mark_merges and {*past.marks} - {*self._named}
        if {*past.tokens} <= {*pinned.tokens, *self._heard} and not new_marks and not bypassed:
            return
        try:
            if bypassed:
                raise WaypointError("ERR", "it has since used a row that the cache did not take")
            if not self._homes:
                raise WaypointError("UNAVAILABLE", "open a Waypoint client in this process that can reach its region")
            for home in self._behind({*past.tokens} - {*pinned.tokens}, {*past.marks} - {*self._named}):
                await self._run(home, lambda client: client.pin(past, ".".join(self._named)))
        except WaypointError as error:
            self._failure = WaypointError(
                "LATEWRITE", f"the session moved on during a stream, and its receiver cannot be told: {error}"
            )
            raise self._failure from error
        self._pinned = past

    def _behind(self, tokens: set[str], marks: set[str]) -> list[Commands]:
        """Leaves out the clusters in which the session has gained nothing, so that their outages end no stream."""
        behind = [
            home
            for home, own in self._homes.items()
            if any(is_of_cluster(token, own, home.backend.sample()) for token in tokens)
            or any(is_mark_for_all(mark) or cluster_of(mark) == cluster_of(own) for mark in marks)
        ]
        return behind or [*self._homes][:1]  # any server will say why the header cannot stand for the gain


def renewer(session: Session, header: str | None) -> Callable[[], None] | None:
    """What the receiver calls after each read, before the application gets the bytes. A whole body needs nothing."""
    marks = ".".join(filter(is_region_mark, SEPARATOR.split(header or "")))
    if header and header.endswith(COPY_MARK):  # its sender pins nothing
        marks = ALL
    if not marks:
        return None
    # Each stands for the later fallbacks of its keys too.
    bypasses = list(filter(may_be_undated, SEPARATOR.split(header or "")))
    session._advance((), ".".join([NEW, *bypasses]))  # a stream that relays this one must begin with them
    return partial(session.merge, ".".join([marks, *bypasses]))


class WatchedFile:
    """Calls `after` at the end of each read."""

    def __init__(self, file: Any, after: Callable[[], None]) -> None:
        self._file, self._after = file, after

    def __getattr__(self, name: str) -> Any:
        member = getattr(self._file, name)

        def read(*args: Any, **kwargs: Any) -> Any:
            try:
                return member(*args, **kwargs)
            finally:
                self._after()

        return read if name.startswith(("read", "peek")) else member

    def __iter__(self) -> Iterator[Any]:
        return self

    def __next__(self) -> Any:
        if line := self.readline():
            return line
        raise StopIteration
