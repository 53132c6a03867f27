"""Middleware for ASGI applications, such as FastAPI's and Django's."""

import math
from collections.abc import Awaitable, Callable, Iterable, MutableMapping
from typing import Any

from ._http import WITHHELD, EntryPoints, Exchange, content_length, plain_headers
from .errors import WaypointError
from .session import HEADER, token_in

Message = MutableMapping[str, Any]
Receive = Callable[[], Awaitable[Message]]
Send = Callable[[Message], Awaitable[None]]
Application = Callable[[Message, Receive, Send], Awaitable[None]]


class Middleware:
    """Runs each request or WebSocket in its caller's session, and answers with the session's token.

    A request with a bad token, or with none, gets 400 Bad Request. Only one that matches an entry point, such as
    "POST /search" or "/shop/*", may come without. Its caller is taken for a browser, which carries the token in
    cookies for a minute, unless `cookies` is false. With none of those either, it starts a new session.
    """

    def __init__(self, app: Application, entry_points: Iterable[str] = (), *, cookies: bool = True) -> None:
        self._app, self._entry_points, self._cookies = app, EntryPoints(entry_points), cookies

    async def __call__(self, scope: Message, receive: Receive, send: Send) -> None:
        if scope["type"] not in ("http", "websocket"):
            await self._app(scope, receive, send)
            return
        headers = _decode(scope["headers"])
        entry_point = self._entry_points.match(scope.get("method", "GET"), scope["path"])
        try:
            exchange = Exchange(token_in(headers), entry_point)
            if self._cookies:
                exchange.accept_cookies(";".join(value for name, value in headers if name.lower() == "cookie"))
        except WaypointError as error:
            if scope["type"] == "websocket":
                await send({"type": "websocket.close", "code": 1008, "reason": error.code})
            else:
                await _answer(send, 400, f"{error}\n".encode())
            return
        # In place, since outer middleware reads what the application adds to the scope, such as its route.
        scope["headers"] = _encode([*(h for h in headers if h[0].lower() != HEADER), (HEADER, WITHHELD)])
        response = _Response(exchange, send)
        try:
            with exchange.session:
                await self._app(scope, receive, response.send)
        except Exception:
            # A 500 from further out would lack the token.
            if scope["type"] == "http" and not response.begun and exchange.owes_token():
                await _answer(response.send, 500, b"Internal Server Error\n")
            raise
        finally:
            scope["headers"] = _encode(headers)
            exchange.set_streaming(False)


class _Response:
    """Holds the header back until the body begins, so that its token covers as much as it can."""

    def __init__(self, exchange: Exchange, send: Send) -> None:
        self._exchange, self._send = exchange, send
        self._held: Message | None = None
        self._bytes_left = math.inf
        self.begun = False

    async def send(self, message: Message) -> None:
        if message["type"] == "http.response.start":
            headers = _decode(message.get("headers", ()))
            self._held, self._bytes_left = {**message, "headers": _encode(headers)}, content_length(headers) or math.inf
            # The client of an event stream waits for the header, and the first event may be long in coming.
            if any(name.lower() == "content-type" and "text/event-stream" in value for name, value in headers):
                await self._release(streaming=True)
        elif message["type"] in ("websocket.accept", "websocket.http.response.start"):
            await self._send(self._with_token(message))
        elif message["type"] == "http.response.body":
            self._bytes_left -= len(message.get("body", b""))
            await self._release(streaming=message.get("more_body", False) and self._bytes_left > 0)
            await self._send(message)
        else:
            await self._release(streaming=False)
            await self._send(message)

    async def _release(self, streaming: bool) -> None:
        self._exchange.set_streaming(streaming)
        if self._held:
            start, self._held, self.begun = self._held, None, True
            await self._send(self._with_token(start))

    def _with_token(self, message: Message) -> Message:
        return {**message, "headers": _encode(self._exchange.response_headers(_decode(message.get("headers") or ())))}


async def _answer(send: Send, status: int, body: bytes) -> None:
    await send({"type": "http.response.start", "status": status, "headers": _encode(plain_headers(body))})
    await send({"type": "http.response.body", "body": body})


def _decode(headers: Iterable[tuple[bytes, bytes]]) -> list[tuple[str, str]]:
    return [(name.decode("latin-1"), value.decode("latin-1")) for name, value in headers]


def _encode(headers: Iterable[tuple[str, str]]) -> list[tuple[bytes, bytes]]:
    return [(name.encode("latin-1"), value.encode("latin-1")) for name, value in headers]
