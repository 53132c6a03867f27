"""Middleware for ASGI applications, such as FastAPI's and Django's."""

import math
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, MutableMapping
from contextlib import asynccontextmanager, nullcontext, suppress
from typing import Any

from . import _background, _fastapi, _scope
from ._http import SENDER_HEADER, WITHHELD, EntryPoints, Exchange, content_length, is_event_stream, plain_headers
from ._reset import reset_asgi
from .errors import WaypointError
from .session import HEADER, copies_of, token_in

Message = MutableMapping[str, Any]
Receive = Callable[[], Awaitable[Message]]
Send = Callable[[Message], Awaitable[None]]
Application = Callable[[Message, Receive, Send], Awaitable[None]]


class Middleware:
    """Runs each request or WebSocket in its caller's session, and answers with the session's token.

    A request with a bad token, or with none, gets 400 Bad Request. Only one that matches an entry point, such as
    "POST /search" or "/shop/*", may come without. Its caller is taken for a browser, which carries the token in
    cookies for a minute, unless `cookies` is false. With none of those either, it starts a new session.

    The token leaves with the first chunk, or as an event stream starts. A cache write after that fails with LATEWRITE.
    After a read, or a call to another service, the response is broken off at its end with that error, unless it is a
    browser's event stream.
    """

    def __init__(self, app: Application, entry_points: Iterable[str] = (), *, cookies: bool = True) -> None:
        self._app, self._entry_points, self._cookies = app, EntryPoints(entry_points), cookies

    async def __call__(self, scope: Message, receive: Receive, send: Send) -> None:
        if scope["type"] not in ("http", "websocket"):
            await self._app(scope, receive, send)
            return
        headers = _decode(scope["headers"])
        method, fields = scope.get("method", "GET"), {name.lower(): value for name, value in headers}
        entry_point = self._entry_points.match(method, scope["path"])
        try:
            exchange = Exchange(method, token_in(headers), entry_point, fields.get(SENDER_HEADER))
            if self._cookies:
                exchange.accept_cookies(";".join(copies_of("cookie", headers)), fields.get("sec-fetch-site"))
        except WaypointError as error:
            if scope["type"] == "websocket":
                await send({"type": "websocket.close", "code": 1008, "reason": error.code})
            else:
                await _answer(send, 400, f"{error}\n".encode())
            return
        # In place, since outer middleware reads what the application adds to the scope, such as its route.
        scope["headers"] = _encode([*(h for h in headers if h[0].lower() != HEADER), (HEADER, WITHHELD)])
        response = _Response(exchange, scope, receive, send)
        try:
            with exchange.session, _background.run_inside(response.background):
                await self._app(scope, receive, response.send)
        except Exception:
            # A 500 from further out would lack the token.
            if scope["type"] == "http" and not response.begun and exchange.owes_token():
                await _answer(response.send, 500, b"Internal Server Error\n")
            await response.finish()
            raise
        else:
            await response.finish()
        finally:
            scope["headers"] = _encode(headers)
            exchange.set_streaming(False)


class _Response:
    """Holds the header back until the body begins, so that its token covers as much as it can."""

    def __init__(self, exchange: Exchange, scope: Message, receive: Receive, send: Send) -> None:
        self._exchange, self._scope, self._receive, self._send = exchange, scope, receive, send
        self._route = _fastapi.Route(scope)
        self._inside_starlette = "app" in scope
        self._held: Message | None = None
        self._parts = bytearray()  # the start of a body that waits with it
        self._end: list[Message] = []  # the end of the body, while it waits for the application to return
        self._bytes_left = math.inf
        self._complete = False
        self._finishing = False
        self._ended = False
        self._in_background = False
        self.begun = False

    async def send(self, message: Message) -> None:
        if self._end:
            self._end.append(message)
        elif message["type"] == "http.response.start":
            headers, self._parts = _decode(message.get("headers", ())), bytearray()
            self._held, self._bytes_left = {**message, "headers": _encode(headers)}, content_length(headers) or math.inf
            # The client of an event stream waits for the header, and the first event may be long in coming.
            if is_event_stream(headers):
                await self._release(streaming=True)
        elif message["type"] in ("websocket.accept", "websocket.http.response.start"):
            await self._send(self._with_token(message))
        elif message["type"] not in ("http.response.body", "http.response.pathsend") or self._complete:
            await self._release(streaming=False)
            await self._send(message)
        else:
            self._bytes_left -= len(message.get("body", b""))
            if message.get("more_body", False) and self._bytes_left > 0:
                await self._send_part(message)
                return
            self._exchange.set_streaming(False)
            self._end, self._complete, self.begun = [message], True, True
            if self._in_background or not self._route.is_unfinished():
                await self.finish()

    async def _send_part(self, message: Message) -> None:
        part = message.get("body", b"")
        fits = len(self._parts) + len(part) < self._route.whole_bytes
        if self._held and fits and not self._in_background and self._route.is_unfinished():
            self._parts += part
        else:
            await self._release(streaming=True)
            await self._send(message)

    async def finish(self) -> None:
        """Sends the end of the body, with any messages that another asyncio task adds to it meanwhile."""
        if self._finishing or not self._end:
            return
        self._finishing = True
        try:
            if not self._held:
                await self._check_end()
            self._ended = True
            for message in self._end:
                await self._release(streaming=False)
                await self._send(message)
        finally:
            self._end, self._finishing = [], False

    async def _check_end(self) -> None:
        try:
            self._exchange.check_end()
        except WaypointError:
            reset_asgi(self._scope, self._receive, self._send)
            if self._inside_starlette:
                # An HTTP middleware further out ends the body when we raise, unless its last message was of this kind.
                with suppress(Exception):  # the server refuses it
                    await self._send({"type": "http.response.pathsend", "path": ""})
            raise

    @asynccontextmanager
    async def background(self) -> AsyncIterator[None]:
        """Surrounds background tasks. The response does not wait for them, and their calls do not fail it."""
        ours = _scope.current() is self._exchange.session  # else it is another request, served in this process
        if ours:
            self._in_background = True
            self._exchange.set_streaming(False)
            await self.finish()
        with self._exchange.afterwards() if ours and not self._ended else nullcontext():
            yield

    async def _release(self, streaming: bool) -> None:
        start, self._held = self._held and self._with_token(self._held), None
        # A dependency that has committed must get to delete its keys. The body's end is then checked, as ever.
        self._exchange.set_streaming(streaming and not self._in_background and not self._route.is_unfinished())
        if start:
            self.begun = True
            parts, self._parts = bytes(self._parts), bytearray()
            await self._send(start)
            if parts:
                await self._send({"type": "http.response.body", "body": parts, "more_body": True})

    def _with_token(self, message: Message) -> Message:
        return {**message, "headers": _encode(self._exchange.response_headers(_decode(message.get("headers") or ())))}


async def _answer(send: Send, status: int, body: bytes) -> None:
    await send({"type": "http.response.start", "status": status, "headers": _encode(plain_headers(body))})
    await send({"type": "http.response.body", "body": body})


def _decode(headers: Iterable[tuple[bytes, bytes]]) -> list[tuple[str, str]]:
    return [(name.decode("latin-1"), value.decode("latin-1")) for name, value in headers]


def _encode(headers: Iterable[tuple[str, str]]) -> list[tuple[bytes, bytes]]:
    return [(name.encode("latin-1"), value.encode("latin-1")) for name, value in headers]
