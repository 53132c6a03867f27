"""A task's causal past, and which one is current."""

import re
import sys
import threading
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple, Self, cast

from . import _exit, _scope
from ._doubt import Doubts
from ._locks import locked
from ._token import BROKEN, MAX_MARKS, NEW, SEPARATOR, is_mark, is_mark_for_all
from .errors import WaypointError

HEADER = "waypoint-token"
"""The name of the token in HTTP headers and messages."""

Headers = Mapping[str, object] | Iterable[tuple[str | bytes, object]]

_TOKEN = re.compile(r"[A-Za-z0-9_-]+")


class Past(NamedTuple):
    """What a session held at one moment."""

    tokens: list[str]
    marks: list[str]
    mark_merges: int
    marks_for_all: int


class Session:
    """The causal past of one task, such as a booking. Threads and asyncio tasks may share it.

    Cache calls inside `with session:` use it. An asyncio task inherits it until its last `with` has ended, and a thread
    does not. A generator, or a worker that serves several sessions, calls `cache.using(session)` instead.

    Tokens are opaque here. The session keeps one for each branch that no later reply covers, and a server merges
    them at the next call. It may be used with up to four clusters, by clients with `several_clusters`.
    """

    def __init__(self) -> None:
        self._lock = threading.RLock()  # the collector may close a stream, which merges, while it is held
        self._tokens: dict[str, None] = {}  # an ordered set
        self._marks: dict[str, None] = {}  # of the regions that it must sync with before its next call
        self._mark_merges = 0  # how many merges have brought any
        self._marks_for_all = 0  # how many have brought one for every cluster
        self._bypasses = 0  # its fallbacks to the database; its token shows only the first for each key
        self._doubts: dict[str, Doubts] = {}  # by the stamps of the messages that it has worked on
        self._last_client: object = None
        self._scopes: set[_scope.Scope] = set()  # its open `with` statements
        self._broken = False  # a call in the task has failed with LOST or BADTOKEN, here or in a callee
        self._in_cookies = False  # a browser is to keep its tokens, each of which then takes a cookie

    @classmethod
    def from_token(cls, token: str | None) -> Self:
        """Continues the task that exported the token. A missing token is an error, never a new session."""
        session = cls()
        session.merge(token)
        return session

    @classmethod
    def from_headers(cls, headers: Headers) -> Self:
        """Continues the task that sent a message. Every copy of the header counts, however its name is spelled."""
        return cls.from_token(token_in(headers))

    @staticmethod
    def current() -> "Session":
        """The session of the enclosing `with`."""
        session = current_or_none()
        if session is None:
            raise _scope.absence()
        return session

    def __enter__(self) -> Self:
        _scope.check_statement(sys._getframe(1))
        scope = _scope.prepare(self)
        try:
            scope.guard = _exit.at_end(self, lambda: _scope.leave(scope))
            _scope.enter(scope)
            return self
        except BaseException:  # a signal's handler has raised, and no __exit__ will follow
            _scope.leave(scope)
            raise

    @_exit.Watched
    def __exit__(self, *_: object) -> None:
        scope = None
        try:
            scope = _scope.find(self)
            _scope.leave(scope)
        except BaseException:  # likewise
            _scope.leave(scope or _scope.find(self))
            raise

    def export(self) -> str:
        """The token, as URL-safe text with no time limit."""
        past = self._past()
        return ".".join([*(past.tokens or [NEW]), *past.marks])

    def fork(self) -> "Session":
        """An independent copy."""
        fork = Session.from_token(self.export())
        fork._last_client = self._last_client
        return fork

    @locked
    def merge(self, token: str | None) -> None:
        """Adds the causal past of a token. Only its characters are checked here; a server checks the rest."""
        if token is None:
            raise WaypointError("NOTOKEN", f"the {HEADER} header is missing")
        parts = SEPARATOR.split(token)
        if not all(_TOKEN.fullmatch(part) for part in parts):
            raise WaypointError("BADTOKEN", f"the token {token[:100]!r} is empty or damaged")
        added = dict.fromkeys(part for part in parts if part not in (NEW, BROKEN) and not is_mark(part))
        marks = dict.fromkeys(filter(is_mark, parts))
        if len(marks) > MAX_MARKS:
            raise WaypointError("BADTOKEN", f"the token has over {MAX_MARKS} marks")
        self._tokens.update(added)
        self._mark_merges += bool(marks)
        self._marks_for_all += any(map(is_mark_for_all, marks))
        self._marks.update(marks)
        self._broken |= BROKEN in parts

    def _export_to_caller(self) -> str:
        return f"{self.export()}.{BROKEN}" if self._broken else self.export()

    def _note_failure(self, error: WaypointError) -> None:
        if error.code in ("LOST", "BADTOKEN"):
            self._broken = True

    def _relay(self, token: str) -> None:
        """Merges where nobody could catch an error. A damaged token fails the next call, which would miss writes."""
        try:
            self.merge(token)
        except WaypointError:
            self.merge("damaged")

    @locked
    def _branches(self) -> list[str]:
        return list(self._tokens)

    @locked
    def _past(self) -> Past:
        return Past(list(self._tokens), list(self._marks), self._mark_merges, self._marks_for_all)

    @locked
    def _synced(self, sent: Past, reply: str) -> None:
        """Takes the reply to WP.SYNC. A mark that has come since may stand for later writes, so then all stay."""
        parts = reply.split(".")
        self._advance(sent.tokens, ".".join(part for part in parts if not is_mark(part)))
        left = dict.fromkeys(filter(is_mark, parts))  # for other clusters
        self._marks = left if self._mark_merges == sent.mark_merges else self._marks | left
        self._mark_merges += bool(left)

    def _count(self) -> int:
        return len(self._tokens)

    @locked
    def _advance(self, sent: Sequence[str], reply: str) -> None:
        """Replaces the tokens that a command was sent with by that of its reply.

        It adds before it removes, so that an exception at any point leaves the session no less past.
        """
        added = dict.fromkeys(part for part in reply.split(".") if part != NEW)
        self._tokens.update(added)
        for token in sent:
            if token not in added:
                self._tokens.pop(token, None)


def current_or_none() -> Session | None:
    return cast(Session | None, _scope.current())


def join(tokens: Sequence[str], among: bool = True) -> str:
    """Joins tokens for a command. `among` tells a server that some may be other clusters', which it is to return."""
    return ".".join([NEW, *tokens] if among or not tokens else tokens)


def token_in(headers: Headers) -> str | None:
    """Joins every copy of the header. A message that was copied for a retry may have an older one beside the newest."""
    copies = copies_of(HEADER, pairs_of(headers))
    return ".".join(copies) if copies else None


def pairs_of(headers: Headers) -> list[tuple[str | bytes, object]]:
    return list(headers.items() if isinstance(headers, Mapping) else headers)


def copies_of(header: str, pairs: Iterable[tuple[str | bytes, object]]) -> list[str]:
    return [_text(value) for name, value in pairs if _text(name).lower() == header and value is not None]


def _text(field: object) -> str:
    if isinstance(field, list | tuple):
        return ".".join(map(_text, field))
    return field.decode("latin-1") if isinstance(field, bytes) else str(field)
