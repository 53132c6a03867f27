"""Middleware for WSGI applications, such as Django's and Flask's."""

import math
from collections.abc import Callable, Iterable, Iterator
from itertools import chain, islice
from typing import Any, Self
from wsgiref.types import StartResponse, WSGIApplication, WSGIEnvironment

from ._http import WITHHELD, EntryPoints, Exchange, content_length, plain_headers
from ._reset import reset_wsgi
from .errors import WaypointError

_ENVIRON_KEY = "HTTP_WAYPOINT_TOKEN"
_MAX_HELD_BYTES = 64 << 10


class Middleware:
    """Runs each request in its caller's session, and answers with the session's token.

    A request with a bad token, or with none, gets 400 Bad Request. Only one that matches an entry point, such as
    "POST /search" or "/shop/*", may come without. Its caller is taken for a browser, which carries the token in
    cookies for a minute, unless `cookies` is false. With none of those either, it starts a new session.

    The token leaves with the first chunk. A cache write after that fails with LATEWRITE. After a read, or a call to
    another service, the response is broken off at its end with that error, unless it is a browser's event stream.
    """

    def __init__(self, app: WSGIApplication, entry_points: Iterable[str] = (), *, cookies: bool = True) -> None:
        self._app, self._entry_points, self._cookies = app, EntryPoints(entry_points), cookies

    def __call__(self, environ: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        path = environ.get("SCRIPT_NAME", "") + environ.get("PATH_INFO", "")
        method, sender = environ["REQUEST_METHOD"], environ.get("HTTP_WAYPOINT_SENDER")
        try:
            exchange = Exchange(method, environ.get(_ENVIRON_KEY), self._entry_points.match(method, path), sender)
            if self._cookies:
                exchange.accept_cookies(environ.get("HTTP_COOKIE", ""), environ.get("HTTP_SEC_FETCH_SITE"))
        except WaypointError as error:
            body = f"{error}\n".encode()
            start_response("400 Bad Request", plain_headers(body))
            return [body]
        response = _Response(exchange, environ, start_response)
        try:
            with exchange.session:
                response.body = self._app({**environ, _ENVIRON_KEY: WITHHELD}, response.start)
        except Exception as error:
            return response.begin(response.fail(error))
        return response.begin(response.parts())


class _Response:
    """Holds the header back until the body begins, so that its token covers as much as it can."""

    def __init__(self, exchange: Exchange, environ: WSGIEnvironment, start_response: StartResponse) -> None:
        self._exchange, self._environ, self._start_response = exchange, environ, start_response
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
            for chunk in self._chunks():
                if self._released or (chunk and not self._is_short()):
                    yield self._pass(chunk)
                else:
                    held.append(chunk)
        except Exception as error:
            if self._released and isinstance(error, WaypointError) and error.code == "LATEWRITE":
                reset_wsgi(self._environ)
            yield from self.fail(error)
        if self._released and self._bytes_left > 0:
            try:
                self._exchange.check_end()
            except WaypointError:
                reset_wsgi(self._environ)
                raise
        self._release()
        if any(held):
            yield b"".join(held)

    def close(self) -> None:
        self._exchange.set_streaming(False)
        if hasattr(self.body, "close"):
            with self._exchange.session:
                self.body.close()

    def fail(self, error: Exception) -> Iterator[bytes]:
        """The server's own 500 would lack the token. This answers in its place, and then lets it log the error."""
        if self._released or not self._exchange.owes_token():
            raise error

        def answer() -> Iterator[bytes]:
            body = b"Internal Server Error\n"
            self._head = ("500 Internal Server Error", plain_headers(body))
            self._release()
            yield body
            raise error

        return answer()

    def _chunks(self) -> Iterator[bytes]:
        """The session is left between chunks, when the server's own code runs."""

        def take() -> bytes | None:
            with self._exchange.session:
                return next(chunks, None)

        with self._exchange.session:
            chunks = iter(self.body)
        return iter(take, None)

    def _is_short(self) -> bool:
        length = content_length(self._head[1]) if self._head else None
        return length is not None and length <= _MAX_HELD_BYTES

    def _release(self) -> None:
        if not self._released:
            if self._head is None:
                raise RuntimeError("the application did not call start_response")
            status, headers = self._head
            self._write = self._start_response(status, self._exchange.response_headers(headers))
            self._released = True
            length = 0 if status.startswith(("204", "304")) else content_length(headers)
            self._bytes_left = math.inf if length is None else length

    def _pass(self, chunk: bytes) -> bytes:
        """Comes before each part of a body that is not held."""
        if self._released and 0 < self._bytes_left <= len(chunk):
            self._exchange.check_end()
        self._release()
        self._bytes_left -= len(chunk)
        self._exchange.set_streaming(True)
        return chunk

    def _write_now(self, data: bytes) -> None:
        self._pass(data)
        self._write(data)
