"""The rules for tokens in HTTP, which the middleware and the transports share."""

from collections.abc import Callable, Iterable, Iterator, Mapping, MutableMapping
from contextlib import contextmanager
from enum import Enum, auto
from fnmatch import fnmatchcase
from typing import Any
from weakref import WeakKeyDictionary

from . import _homes
from ._commands import Commands
from ._cookie import MAX_HEADER_CHARS, Browser
from ._stream import Outlet, renewer
from ._token import ALL, BROKEN, is_whole
from .errors import WaypointError
from .session import HEADER, Session, current_or_none, token_in

WITHHELD = "withheld: forward requests through waypoint.requests or waypoint.httpx"
"""The token that an application sees in its request's headers.

Frameworks copy the headers, so the real one could not be kept current, and a proxy would forward it after it had
gone stale. Every service refuses this one, and the transports replace it.
"""

SENDER_HEADER = "waypoint-sender"
"""It is sent back, so that a Node.js proxy knows the response for no cache's copy."""

_sent_with: WeakKeyDictionary[Session, str | None] = WeakKeyDictionary()


class EntryPoints:
    """The requests that may come without a token, as globs of "METHOD /path" or "/path"."""

    def __init__(self, patterns: Iterable[str]) -> None:
        if isinstance(patterns, str):
            raise WaypointError("INVALID", 'entry_points and webhooks are lists, such as ["POST /search"]')
        self._patterns = [f"* {pattern}" if pattern.startswith(("/", "*")) else pattern for pattern in patterns]

    def match(self, method: str, path: str) -> bool:
        # Apart, or a path could supply the text that the method's glob lets through.
        pairs = (pattern.partition(" ") for pattern in self._patterns)
        return any(fnmatchcase(method, methods) and fnmatchcase(path, paths) for methods, _, paths in pairs)


class Tokenless(Enum):
    """What becomes of a request that has no token."""

    REFUSED = auto()
    BEGINS = auto()
    """It starts a session, or continues that of its cookies."""
    SYNCS = auto()
    """It starts one that sees every write acknowledged so far."""


class Admission:
    """The options of middleware that say which requests may come without a token."""

    def __init__(self, entry_points: Iterable[str], webhooks: Iterable[str], allow_tokenless: bool) -> None:
        self._entry_points, self._webhooks = EntryPoints(entry_points), EntryPoints(webhooks)
        self._otherwise = Tokenless.SYNCS if allow_tokenless else Tokenless.REFUSED

    def of(self, method: str, path: str) -> Tokenless:
        if self._webhooks.match(method, path):
            return Tokenless.SYNCS
        return Tokenless.BEGINS if self._entry_points.match(method, path) else self._otherwise


def is_inner_layer(token: str | None, tokenless: Tokenless) -> bool:
    """Whether middleware further out has this request, and answers for it. It may still fail with NOTOKEN."""
    outer = current_or_none()
    if token != WITHHELD or outer is None or outer not in _sent_with:
        return False
    _admit(outer, _sent_with[outer], tokenless)
    return True


def _admit(session: Session, token: str | None, tokenless: Tokenless) -> None:
    if token is None and tokenless is Tokenless.SYNCS:
        session.merge(ALL)
    if token is None and tokenless is Tokenless.REFUSED:
        raise WaypointError("NOTOKEN", f"the {HEADER} header is missing, and this is no entry point")


class Exchange:
    """A request that is being served. It fails with NOTOKEN or BADTOKEN if the request is to be refused."""

    def __init__(self, method: str, token: str | None, tokenless: Tokenless, sender: str | None) -> None:
        self.session = Session()
        _admit(self.session, token, tokenless)
        self._may_be_browser = token is None and tokenless is Tokenless.BEGINS
        if token is not None:
            self.session.merge(token)
            if not is_whole(token):
                raise WaypointError("BADTOKEN", f"the token {token[:100]!r} is damaged or cut short")
        _sent_with[self.session] = self._token = token
        self.renew = renewer(self.session, token)
        """Must follow each read of the request's body."""
        self._arrived_with = self.session._export_to_caller()
        self._browser: Browser | None = None
        self._method, self._sender = method, sender
        self._outlet: Outlet | None = None
        self._callers = {*self.session.export().split(".")}  # the parts that its caller has
        self.header_is_dropped = False
        """Whether the response has begun, with no way to carry a token."""

    def accept_cookies(self, cookies: str, site: str | None, domain: str) -> None:
        """Takes a caller that sent no token for a browser. It fails with BADTOKEN if the request is to be refused."""
        if self._may_be_browser:
            self._browser = Browser(self.session, self._method, cookies, site, domain)
            self._callers = {*self.session.export().split(".")}

    async def response_headers(
        self, status: int, headers: Iterable[tuple[str, str]], streams_by: _homes.Runner | None
    ) -> list[tuple[str, str]]:
        """Adds the token, joined with any that the application relays from another service.

        `streams_by` is None if the body is complete.
        """
        others = []
        for name, value in headers:
            if name.lower() == HEADER:
                self.session._relay(value)
            elif name.lower() != SENDER_HEADER:
                others.append((name, value))
        if self._sender:
            others.append((SENDER_HEADER, self._sender))
        if streams_by and self._method != "HEAD" and status not in (204, 304):
            outlet = Outlet(self.session, streams_by)
            parts, self._outlet = await outlet.open(), outlet
        else:
            parts = self.session.export().split(".")
        token = ".".join([*parts, BROKEN] if self.session._broken else parts)
        if not self._browser:
            return [*others, (HEADER, token)]
        header = [(HEADER, token)] if len(token) <= MAX_HEADER_CHARS else []
        return [*others, *header, *self._browser.cookies(others, parts, stream=bool(self._outlet))]

    @property
    def streams(self) -> bool:
        """Whether the response's header has left ahead of its body."""
        return self._outlet is not None

    async def settle(self) -> None:
        """Comes before each piece of the body that follows its header, and before its end."""
        if self._outlet:
            await self._outlet.settle()
        elif self.header_is_dropped and (self._browser or self._token is not None) and self._has_moved():
            raise WaypointError(
                "LATEWRITE",
                "the session has moved on, and this server drops the headers of websocket.accept, so its caller cannot "
                "be told; use uvicorn or Hypercorn, or make the calls in a fork of the session",
            )

    def _has_moved(self) -> bool:
        return not {*self.session.export().split(".")} <= self._callers

    def owes_token(self) -> bool:
        """Whether the caller would miss something if it got a response without a token."""
        if self._browser:
            return bool(self._browser.cookies([], self.session.export().split("."), stream=False))
        return self._token is not None and self.session._export_to_caller() != self._arrived_with


def plain_headers(body: bytes) -> list[tuple[str, str]]:
    return [("content-type", "text/plain; charset=utf-8"), ("content-length", str(len(body)))]


def content_length(headers: Iterable[tuple[str, str]]) -> int | None:
    return next((int(value) for name, value in headers if name.lower() == "content-length" and value.isdigit()), None)


def is_event_stream(headers: Iterable[tuple[str, str]]) -> bool:
    return any(name.lower() == "content-type" and "text/event-stream" in value for name, value in headers)


class Call:
    """A request to another service, and the token that comes back."""

    def __init__(self, session: Session, client: Commands, run: _homes.Runner) -> None:
        self._session, self._client, self._run = session, client, run

    async def begin(self, streams: bool) -> Outlet | None:
        """If the request's body is a stream, it must settle the result before each piece and before its end."""
        await self._client.compact(self._session)
        outlet = Outlet(self._session, self._run, self._client) if streams else None
        self._token = ".".join(await outlet.open()) if outlet else self._session.export()
        return outlet

    @contextmanager
    def carrying(self, headers: MutableMapping[str, Any]) -> Iterator[None]:
        """Joins the token to any that a request was given, while it is sent. Another session may send it again."""
        given = headers.get(HEADER)
        joined = Session.from_token(self._token)
        if given not in (None, WITHHELD):
            joined.merge(token_in({HEADER: given}))
        headers[HEADER] = joined.export()
        try:
            yield
        finally:
            del headers[HEADER]
            if given is not None:
                headers[HEADER] = given

    async def take_header(self, status: int, headers: Mapping[str, str]) -> Callable[[], None] | None:
        """Returns what must follow each read of the body.

        A successful response must have a token. Others may come from a proxy, and pass.
        """
        if HEADER in headers or 200 <= status < 300:
            self._session.merge(headers.get(HEADER))
        await self._client.compact_after_call(self._session, quick=True)
        return renewer(self._session, headers.get(HEADER))
