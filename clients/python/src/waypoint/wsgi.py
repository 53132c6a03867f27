"""Middleware for WSGI applications, such as Django's and Flask's."""

import math
from collections.abc import Callable, Iterable, Iterator
from itertools import chain, islice
from typing import Any, Self
from wsgiref.types import StartResponse, WSGIApplication, WSGIEnvironment

from . import _homes
from ._cookie import domain_attribute
from ._http import WITHHELD, Admission, Exchange, content_length, is_inner_layer, plain_headers
from ._io import finish
from ._reset import Reset, reset_in_wsgi, unended_in_granian
from ._stream import WatchedFile
from .errors import WaypointError

_ENVIRON_KEY = "HTTP_WAYPOINT_TOKEN"
_MAX_HELD_BYTES = 64 << 10
_IN_MEMORY: tuple[type, ...] = (type(iter([])), type(iter(())))  # Django's HttpResponse is a list, with no length


class Middleware:
    """Runs each request in its caller's session, and answers with the session's token.

    A request with a bad token, or with none, gets 400 Bad Request. Only one that matches an entry point, such as
    "POST /search" or "/shop/*", may come without. Its caller is taken for a browser, which carries the token in
    cookies for a minute, unless `cookies` is false. With none of those either, it starts a new session.

    The token leaves with the first chunk. The caller still sees the calls made after that. If the cache cannot arrange
    it, the rest of the body is withheld, and the server gets LATEWRITE.

    `webhooks` are entry points whose callers keep no cookies, but may know of recent writes. With no token, such a
    request sees every write acknowledged so far. Its first cache call takes a round trip to the furthest region, and
    fails while any is cut off. `allow_tokenless` treats so every request that would be refused for having no token. It
    is off because it hides a dropped token behind that cost. Turn it on while callers are being upgraded. See
    journal/decisions/clients/finding-a-dropped-token.md.

    `cookie_domain`, such as "example.com", shares the cookies between that domain's hosts.
    """

    def __init__(
        self,
        app: WSGIApplication,
        entry_points: Iterable[str] = (),
        *,
        webhooks: Iterable[str] = (),
        allow_tokenless: bool = False,
        cookies: bool = True,
        cookie_domain: str | None = None,
    ) -> None:
        self._app, self._admission, self._cookies = app, Admission(entry_points, webhooks, allow_tokenless), cookies
        self._domain = domain_attribute(cookie_domain)

    def __call__(self, environ: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        path = environ.get("SCRIPT_NAME", "") + environ.get("PATH_INFO", "")
        method, sender = environ["REQUEST_METHOD"], environ.get("HTTP_WAYPOINT_SENDER")
        token, tokenless = environ.get(_ENVIRON_KEY), self._admission.of(method, path)
        try:
            exchange = None if is_inner_layer(token, tokenless) else Exchange(method, token, tokenless, sender)
            if exchange and self._cookies:
                site = environ.get("HTTP_SEC_FETCH_SITE")
                exchange.accept_cookies(environ.get("HTTP_COOKIE", ""), site, self._domain)
        except WaypointError as error:
            body = f"{error}\n".encode()
            start_response("400 Bad Request", plain_headers(body))
            return [body]
        if not exchange:
            return self._app(environ, start_response)
        response, environ = _Response(exchange, environ, start_response), {**environ, _ENVIRON_KEY: WITHHELD}
        if exchange.renew:
            environ["wsgi.input"] = WatchedFile(environ["wsgi.input"], exchange.renew)
        try:
            with exchange.session:
                response.body = self._app(environ, response.start)
        except Exception as error:
            return response.begin(response.fail(error))
        return response.begin(response.parts())


class _Response:
    """Holds the header back until the body begins, so that its token covers as much as it can."""

    def __init__(self, exchange: Exchange, environ: WSGIEnvironment, start_response: StartResponse) -> None:
        self._exchange, self._environ, self._start_response = exchange, environ, start_response
        self._reset: Reset | None = None
        self._head: tuple[str, list[tuple[str, str]]] | None = None
        self._released = False  # the header has been passed on
        self._bytes_left = math.inf
        self.body: Iterable[bytes] = ()

    def start(self, status: str, headers: list[tuple[str, str]], exc_info: Any = None) -> Callable[[bytes], object]:
        if self._released:
            return self._start_response(status, headers, exc_info)  # the server reports the mistake
        self._head = (status, headers)
        return self._write_now

    def begin(self, parts: Iterator[bytes]) -> Self:
        """Takes the first part at once, since Granian reads the header as soon as the application returns."""
        if self._environ.get("SERVER_SOFTWARE") == "Granian":
            parts = unended_in_granian(parts, lambda: self._released and self._bytes_left == math.inf)
        try:
            self._parts = chain(list(islice(parts, 1)), parts)
        except BaseException:
            self.close()
            raise
        return self

    def __iter__(self) -> Iterator[bytes]:
        return self._parts

    def parts(self) -> Iterator[bytes]:
        held: list[bytes] = []
        try:
            chunks = self._in_session(iter, self.body)
            while (chunk := self._in_session(next, chunks, None)) is not None:
                if self._released or (chunk and not self._is_short() and not isinstance(chunks, _IN_MEMORY)):
                    yield self._pass(chunk)
                else:
                    held.append(chunk)
        except Exception as error:
            yield from self.fail(error)
        self._release(whole=True)
        self._settle()
        if held:  # even an empty chunk, without which Hypercorn sends no header
            yield b"".join(held)

    def close(self) -> None:
        if hasattr(self.body, "close"):
            with self._exchange.session:
                self.body.close()

    def fail(self, error: Exception) -> Iterator[bytes]:
        """The server's own 500 would lack the token. This answers in its place, and then lets it log the error."""
        self._break_off()
        if self._released or not self._exchange.owes_token():
            raise error

        def answer() -> Iterator[bytes]:
            body = b"Internal Server Error\n"
            self._head = ("500 Internal Server Error", plain_headers(body))
            self._release(whole=True)
            yield body
            raise error

        return answer()

    def _in_session(self, step: Callable[..., Any], *args: Any) -> Any:
        """The session is left between chunks, when the server's own code runs."""
        with self._exchange.session:
            return step(*args)

    def _is_short(self) -> bool:
        length = content_length(self._head[1]) if self._head else None
        return length is not None and length <= _MAX_HELD_BYTES

    def _release(self, whole: bool, first_bytes: int = 0) -> None:
        if self._released:
            return
        if self._head is None:
            raise RuntimeError("the application did not call start_response")
        status, headers = self._head
        length = content_length(headers)
        self._bytes_left = math.inf if length is None else length
        streams_by = None if whole or first_bytes >= self._bytes_left else _homes.blocking
        headers = finish(self._exchange.response_headers(int(status[:3]), headers, streams_by))
        if self._exchange.streams and length is None:
            self._reset = reset_in_wsgi(self._environ, self._start_response)
        self._write = self._start_response(status, headers)
        self._released = True

    def _pass(self, chunk: bytes) -> bytes:
        """Comes before each part of a body that is not held."""
        self._release(whole=False, first_bytes=len(chunk))
        self._settle()
        self._bytes_left -= len(chunk)
        return chunk

    def _settle(self) -> None:
        try:
            if self._bytes_left > 0:
                finish(self._exchange.settle())
        except WaypointError:
            self._break_off()
            raise

    def _break_off(self) -> None:
        reset, self._reset = self._reset, None
        if reset:
            reset()

    def _write_now(self, data: bytes) -> None:
        self._pass(data)
        self._write(data)
