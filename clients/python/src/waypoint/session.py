"""A task's causal past, and which one is current."""

import re
import sys
import threading
from collections.abc import Iterable, Mapping, Sequence
from typing import Self

from . import _exit, _scope
from ._token import BROKEN, NEW, SEPARATOR
from .errors import WaypointError

HEADER = "waypoint-token"
"""The name of the token in HTTP headers and messages."""

Headers = Mapping[str, object] | Iterable[tuple[str | bytes, object]]

_TOKEN = re.compile(r"[A-Za-z0-9_-]+")


class Session:
    """The causal past of one task, such as a booking. Threads and asyncio tasks may share it.

    Cache calls inside `with session:` use it. An asyncio task inherits it until its last `with` has ended, and a thread
    does not. A generator, or a worker that serves several sessions, calls `cache.using(session)` instead.

    Tokens are opaque here. The session keeps one for each branch that no later reply covers, and a server merges
    them at the next call. It may be used with up to four clusters, by clients with `several_clusters`.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._tokens: dict[str, None] = {}  # an ordered set
        self._scopes: set[_scope.Scope] = set()  # its open `with` statements
        self._stamp = (0, 0, NEW)  # the time, the count and the token of its last message
        self._stamped_at = 0.0  # by the monotonic clock
        self._broken = False  # a call in the task has failed with LOST or BADTOKEN, here or in a callee
        self._in_cookies = False  # a browser is to keep its tokens, each of which then takes a cookie
        self._streaming = False  # its response has left with the token, and has yet to end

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
        session = _scope.current()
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
        return ".".join(self._branches()) or NEW

    def fork(self) -> "Session":
        """An independent copy."""
        return Session.from_token(self.export())

    def merge(self, token: str | None) -> None:
        """Adds the causal past of a token. Only its characters are checked here; a server checks the rest."""
        if token is None:
            raise WaypointError("NOTOKEN", f"the {HEADER} header is missing")
        parts = SEPARATOR.split(token)
        if not all(_TOKEN.fullmatch(part) for part in parts):
            raise WaypointError("BADTOKEN", f"the token {token[:100]!r} is empty or damaged")
        added = dict.fromkeys(part for part in parts if part not in (NEW, BROKEN))
        with self._lock:
            self._tokens.update(added)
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

    def _branches(self) -> list[str]:
        with self._lock:
            return list(self._tokens)

    def _count(self) -> int:
        return len(self._tokens)

    def _advance(self, sent: Sequence[str], reply: str) -> None:
        """Replaces the tokens that a command was sent with by that of its reply.

        It adds before it removes, so that an exception at any point leaves the session no less past.
        """
        added = dict.fromkeys(part for part in reply.split(".") if part != NEW)
        with self._lock:
            self._tokens.update(added)
            for token in sent:
                if token not in added:
                    self._tokens.pop(token, None)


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
