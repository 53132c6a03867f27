"""The rules for tokens in HTTP, which the middleware and the transports share."""

from collections.abc import Iterable, Iterator, Mapping, MutableMapping
from contextlib import contextmanager
from fnmatch import fnmatchcase
from typing import Any
from urllib.parse import urlsplit
from weakref import WeakKeyDictionary

from . import _scope
from ._cookie import MAX_HEADER_CHARS, Browser
from ._token import NEW, SEPARATOR, is_whole
from .errors import WaypointError
from .session import HEADER, Session, token_in

WITHHELD = "withheld: forward requests through waypoint.requests or waypoint.httpx"
"""The token that an application sees in its request's headers.

Frameworks copy the headers, so the real one could not be kept current, and a proxy would forward it after it had
gone stale. Every service refuses this one, and the transports replace it.
"""

SENDER_HEADER = "waypoint-sender"
"""It is sent back, so that a Node.js proxy knows the response for no cache's copy."""

PROMISE_HEADER = "waypoint-trailer"
"""A response has this if its token will follow in a trailer, whether or not its session moves on."""

_dropping: set[str] = set()
"""The hosts that one has failed to come from. Asked for none, they break a response off if they must."""

_sent_with: WeakKeyDictionary[Session, str | None] = WeakKeyDictionary()


class EntryPoints:
    """The requests that may come without a token, as globs of "METHOD /path" or "/path"."""

    def __init__(self, patterns: Iterable[str]) -> None:
        if isinstance(patterns, str):
            raise WaypointError("INVALID", 'entry_points is a list, such as ["POST /search"]')
        self._patterns = [f"* {pattern}" if pattern.startswith(("/", "*")) else pattern for pattern in patterns]

    def match(self, method: str, path: str) -> bool:
        # Apart, or a path could supply the text that the method's glob lets through.
        pairs = (pattern.partition(" ") for pattern in self._patterns)
        return any(fnmatchcase(method, methods) and fnmatchcase(path, paths) for methods, _, paths in pairs)


class Exchange:
    """A request that is being served. It fails with NOTOKEN or BADTOKEN if the request is to be refused."""

    def __init__(self, method: str, token: str | None, entry_point: bool, sender: str | None) -> None:
        outer = _scope.current()
        if token == WITHHELD and outer is not None and outer in _sent_with:
            # A request has one session, however many layers of middleware it passes.
            self.session, token = outer, _sent_with[outer]
        else:
            self.session = Session()
        if token is None and not entry_point:
            raise WaypointError("NOTOKEN", f"the {HEADER} header is missing, and this is no entry point")
        if token is not None and self.session is not outer:
            self.session.merge(token)
            if not is_whole(token):
                raise WaypointError("BADTOKEN", f"the token {token[:100]!r} is damaged or cut short")
        _sent_with[self.session] = self._token = token
        self._arrived_with = self.session._export_to_caller()
        self._outermost = self.session is not outer
        self._browser: Browser | None = None
        self._method, self._sender = method, sender
        self._told: set[str] | None = None  # the tokens that have left, if the caller keeps them
        self._subscription = False

    def accept_cookies(self, cookies: str, site: str | None) -> None:
        """Takes a caller that sent no token for a browser. It fails with BADTOKEN if the request is to be refused."""
        if self._token is None and self._outermost:
            self._browser = Browser(self.session, self._method, cookies, site)

    def response_headers(self, headers: Iterable[tuple[str, str]]) -> list[tuple[str, str]]:
        """Adds the token, joined with any that the application relays from another service."""
        others = []
        for name, value in headers:
            if name.lower() == HEADER:
                self.session._relay(value)
            elif name.lower() not in (SENDER_HEADER, PROMISE_HEADER):
                others.append((name, value))
        if self._sender:
            others.append((SENDER_HEADER, self._sender))
        told, token = set(self.session._branches()), self.session._export_to_caller()
        if not self._browser:
            self._told = None if self._token is None else told
            return [*others, (HEADER, token)]
        self._told = None if self.session._broken or self._browser.is_shared(others) else told
        self._subscription = self._method == "GET" and is_event_stream(others)
        header = [(HEADER, token)] if len(token) <= MAX_HEADER_CHARS else []
        return [*others, *header, *self._browser.cookies(others)]

    def set_streaming(self, streaming: bool) -> None:
        """Neither WSGI nor the usual ASGI servers have trailers, so a caller that awaits a token has had its last."""
        if self._outermost:
            self.session._streaming = streaming and self._told is not None

    @contextmanager
    def afterwards(self) -> Iterator[None]:
        """Is for work after the response, whose end may still be on its way. What it adds is not owed to the caller."""
        if not self._outermost:
            yield
            return
        fork = self.session.fork()
        before = set(fork._branches())
        try:
            with fork:
                yield
        finally:
            gained = set(fork._branches()) - before  # the session may have replaced the others meanwhile
            self.session.merge(".".join([NEW, *gained]))
            if self._told is not None:
                self._told |= gained

    def check_end(self) -> None:
        """Comes before the end of a body that has begun, and fails if the session has moved on since its header.

        An EventSource reconnects however its stream ends, so it would not notice that.
        """
        told = None if self._subscription or self._method == "HEAD" or not self._outermost else self._told
        if told is not None and not told.issuperset(self.session._branches()):
            raise WaypointError(
                "LATEWRITE",
                "the session moved on after the response had begun, so the caller would never learn of it; use the "
                "cache and other services before the view returns, or inside `with Session.current().fork():`",
            )

    def owes_token(self) -> bool:
        """Whether the caller would miss something if it got a response without a token."""
        if self._browser:
            return bool(self._browser.cookies([]))
        return self._token is not None and self.session._export_to_caller() != self._arrived_with


def plain_headers(body: bytes) -> list[tuple[str, str]]:
    return [("content-type", "text/plain; charset=utf-8"), ("content-length", str(len(body)))]


def content_length(headers: Iterable[tuple[str, str]]) -> int | None:
    return next((int(value) for name, value in headers if name.lower() == "content-length" and value.isdigit()), None)


def is_event_stream(headers: Iterable[tuple[str, str]]) -> bool:
    return any(name.lower() == "content-type" and "text/event-stream" in value for name, value in headers)


class Call:
    """A request to another service, and the tokens that come back."""

    def __init__(self, session: Session, url: str) -> None:
        self._session, self._host = session, urlsplit(url).netloc.rpartition("@")[2]
        self._asked = self._host not in _dropping
        self._owed = False  # a trailer was promised, and has yet to come
        self._in_header: list[str] = []

    @contextmanager
    def carrying(self, headers: MutableMapping[str, Any]) -> Iterator[None]:
        """Joins the token to any that a request was given, while it is sent. Another session may send it again."""
        given = headers.get(HEADER)
        joined = self._session.fork()
        if given not in (None, WITHHELD):
            joined.merge(token_in({HEADER: given}))
        headers[HEADER], headers["te"] = joined.export(), "trailers"
        if not self._asked:
            del headers["te"]
        try:
            yield
        finally:
            del headers[HEADER]
            if given is not None:
                headers[HEADER] = given

    def take_header(self, status: int, headers: Mapping[str, str], chunked: bool) -> None:
        """A successful response must have a token. Others may come from a proxy, and pass."""
        if HEADER in headers or 200 <= status < 300:
            self._session.merge(headers.get(HEADER))
            self._in_header = SEPARATOR.split(headers[HEADER])
        self._owed = self._asked and PROMISE_HEADER in headers
        if not chunked:
            self.end()

    def take_trailer(self, line: bytes) -> None:
        """It passes over the header's tokens. If the session has replaced one, that would look like news."""
        name, _, value = line.decode("latin-1").partition(":")
        if name.lower() == HEADER:
            news = [token for token in SEPARATOR.split(value.strip()) if token not in self._in_header]
            self._session._relay(".".join([NEW, *news]))
            self._owed = False

    def end(self) -> None:
        """Comes once no more trailers can."""
        if self._owed:
            _dropping.add(self._host)
            raise WaypointError("NOTOKEN", f"a proxy before {self._host} passed TE on, and dropped the trailer")
