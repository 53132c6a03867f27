"""Middleware for ASGI applications, such as FastAPI's and Django's."""

import asyncio
import inspect
import math
import sys
from collections.abc import Awaitable, Callable, Iterable, MutableMapping
from contextlib import suppress
from functools import partial
from typing import Any

from . import _background, _fastapi, _homes, _scope
from ._cookie import domain_attribute
from ._http import (
    SENDER_HEADER,
    WITHHELD,
    Admission,
    Exchange,
    content_length,
    is_event_stream,
    is_inner_layer,
    plain_headers,
)
from ._reset import Reset, reset_in_asgi
from .errors import WaypointError
from .session import HEADER, copies_of, token_in

Message = MutableMapping[str, Any]
Receive = Callable[[], Awaitable[Message]]
Send = Callable[[Message], Awaitable[None]]
Application = Callable[[Message, Receive, Send], Awaitable[None]]

_MAX_PAGE_BYTES = 4 << 20  # how much of a Django page is held, and so copied


class Middleware:
    """Runs each request or WebSocket in its caller's session, and answers with the session's token.

    A request with a bad token, or with none, gets 400 Bad Request. Only one that matches an entry point, such as
    "POST /search" or "/shop/*", may come without. Its caller is taken for a browser, which carries the token in
    cookies for a minute, unless `cookies` is false. With none of those either, it starts a new session.

    The token leaves with the first chunk, or as an event stream or a WebSocket starts. The caller still sees the calls
    made after that. If the cache cannot arrange it, the rest of the body is withheld, and the server gets LATEWRITE.

    `webhooks` are entry points whose callers keep no cookies, but may know of recent writes. With no token, such a
    request sees every write acknowledged so far. Its first cache call takes a round trip to the furthest region, and
    fails while any is cut off. `allow_tokenless` treats so every request that would be refused for having no token. It
    is off because it hides a dropped token behind that cost. Turn it on while callers are being upgraded. See
    journal/decisions/clients/finding-a-dropped-token.md.

    `cookie_domain`, such as "example.com", shares the cookies between that domain's hosts.
    """

    def __init__(
        self,
        app: Application,
        entry_points: Iterable[str] = (),
        *,
        webhooks: Iterable[str] = (),
        allow_tokenless: bool = False,
        cookies: bool = True,
        cookie_domain: str | None = None,
    ) -> None:
        self._app, self._admission, self._cookies = app, Admission(entry_points, webhooks, allow_tokenless), cookies
        self._domain = domain_attribute(cookie_domain)

    async def __call__(self, scope: Message, receive: Receive, send: Send) -> None:
        if scope["type"] not in ("http", "websocket"):
            await self._app(scope, receive, send)
            return
        headers = _decode(scope["headers"])
        method, fields = scope.get("method", "GET"), {name.lower(): value for name, value in headers}
        token, sender = token_in(headers), fields.get(SENDER_HEADER)
        tokenless = self._admission.of(method, scope["path"])
        try:
            exchange = None if is_inner_layer(token, tokenless) else Exchange(method, token, tokenless, sender)
            if exchange and self._cookies:
                cookies = ";".join(copies_of("cookie", headers))
                # A browser's handshake may lack Sec-Fetch-Site even on HTTPS.
                unsaid = "unknown" if scope["type"] == "websocket" and "origin" in fields else None
                exchange.accept_cookies(cookies, fields.get("sec-fetch-site", unsaid), self._domain)
        except WaypointError as error:
            if scope["type"] == "websocket":
                await send({"type": "websocket.close", "code": 1008, "reason": error.code})
            else:
                await _answer(send, 400, f"{error}\n".encode())
            return
        if not exchange:
            await self._app(scope, receive, send)
            return
        # In place, since outer middleware reads what the application adds to the scope, such as its route.
        scope["headers"] = _encode([*(h for h in headers if h[0].lower() != HEADER), (HEADER, WITHHELD)])
        response = _Response(exchange, scope, receive, send)
        try:
            with exchange.session, _background.announced_to(response.before_background):
                await self._app(scope, _renewing(receive, exchange.renew) if exchange.renew else receive, response.send)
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
            if response.break_off():
                await asyncio.sleep(0)  # uvloop closes the socket only then, and the server would first end the body


def _in_django_page() -> bool:
    """Django sends a whole body in parts of 64 KiB. Taken for a stream, it would leave a browser a lasting mark."""
    frame = inspect.currentframe()
    while frame and frame.f_code.co_qualname != "ASGIHandler.send_response":
        frame = frame.f_back
    return frame is not None and getattr(frame.f_locals.get("response"), "streaming", None) is False


def _renewing(receive: Receive, renew: Callable[[], None]) -> Receive:
    ended = False

    async def receive_and_renew() -> Message:
        nonlocal ended
        if ended:
            return await receive()
        try:
            message = await receive()
        finally:
            renew()
        ended = message["type"] == "http.request" and not message.get("more_body")
        return message

    return receive_and_renew


class _Response:
    """Holds the header back until the body begins, so that its token covers as much as it can."""

    def __init__(self, exchange: Exchange, scope: Message, receive: Receive, send: Send) -> None:
        self._exchange, self._send = exchange, send
        self._settling = asyncio.Lock()  # keeps several tasks' messages in order
        self._route = _fastapi.Route(scope)
        self._inside_starlette = "app" in scope
        self._find_reset = partial(reset_in_asgi, scope, receive, send)
        # A handshake's headers came with version 2.1, which Daphne lacks. Test clients name no server's version at all.
        self._drops_headers = "asgi" in scope and (
            scope["asgi"].get("spec_version", "2.0") == "2.0" or "granian.asgi" in sys.modules  # it only claims 2.3
        )
        self._reset: Reset | None = None
        self._held: Message | None = None
        self._parts = bytearray()  # the start of a body that waits with it
        self._end: list[Message] = []  # the end of the body, while it waits for the application to return
        self._bytes_left = math.inf
        self._complete = False
        self._finishing = False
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
        elif message["type"] == "websocket.accept" and self._drops_headers:
            self._exchange.header_is_dropped = True
            await self._stream(message)
        elif message["type"] in ("websocket.accept", "websocket.http.response.start"):
            await self._send(await self._with_token(message, streaming=True))
        elif self._complete:
            await self._send(message)
        elif message["type"] not in ("http.response.body", "http.response.pathsend"):
            await self._stream(message)
        else:
            self._bytes_left -= len(message.get("body", b""))
            if message.get("more_body", False) and self._bytes_left > 0:
                await self._send_part(message)
                return
            self._end, self._complete, self.begun = [message], True, True
            if self._in_background or not self._route.is_unfinished():
                await self.finish()

    async def _send_part(self, message: Message) -> None:
        part = message.get("body", b"")
        if self._held and not part and self._is_bodiless(self._held):
            return  # the header would be the whole response
        fits = len(self._parts) + len(part) < self._route.whole_bytes
        is_page = (
            self._held and len(self._parts) + len(part) + self._bytes_left <= _MAX_PAGE_BYTES and _in_django_page()
        )
        if self._held and not self._in_background and (is_page or (fits and self._route.is_unfinished())):
            self._parts += part
        else:
            await self._stream(message)

    @staticmethod
    def _is_bodiless(start: Message) -> bool:
        return start["status"] in (204, 304) or content_length(_decode(start["headers"])) == 0

    async def _stream(self, message: Message) -> None:
        await self._release(streaming=True)
        await self._settle()
        await self._send(message)

    async def finish(self) -> None:
        """Sends the end of the body, with any messages that another asyncio task adds to it meanwhile."""
        if self._finishing or not self._end:
            return
        self._finishing = True
        try:
            await self._settle()
            for message in self._end:
                await self._release(streaming=False)
                await self._send(message)
            self._reset = None
        finally:
            self._end, self._finishing = [], False

    def break_off(self) -> bool:
        """Keeps a stream that has not ended from looking whole. Returns whether that took a reset."""
        if self._reset:
            self._reset()
        return self._reset is not None

    async def _settle(self) -> None:
        try:
            async with self._settling:
                await self._exchange.settle()
        except WaypointError:
            self.break_off()
            if self._inside_starlette:
                # An HTTP middleware further out ends the body when we raise, unless its last message was of this kind.
                with suppress(Exception):  # the server refuses it
                    await self._send({"type": "http.response.pathsend", "path": ""})
            raise

    async def before_background(self) -> None:
        """The response does not wait for background tasks."""
        if _scope.current() is self._exchange.session:  # else it is another request, served in this process
            self._in_background = True
            await self.finish()

    async def _release(self, streaming: bool) -> None:
        start, self._held = self._held, None
        if start:
            self.begun = True
            parts, self._parts = bytes(self._parts), bytearray()
            start = await self._with_token(start, streaming)
            if self._exchange.streams and self._bytes_left == math.inf:
                self.begun = False  # so that a refusal is answered with the token
                self._reset, self.begun = self._find_reset(), True
            await self._send(start)
            if parts:
                await self._send({"type": "http.response.body", "body": parts, "more_body": True})

    async def _with_token(self, message: Message, streaming: bool) -> Message:
        status, headers = message.get("status", 101), _decode(message.get("headers") or ())
        headers = await self._exchange.response_headers(status, headers, _homes.in_loop if streaming else None)
        return {**message, "headers": _encode(headers)}


async def _answer(send: Send, status: int, body: bytes) -> None:
    await send({"type": "http.response.start", "status": status, "headers": _encode(plain_headers(body))})
    await send({"type": "http.response.body", "body": body})


def _decode(headers: Iterable[tuple[bytes, bytes]]) -> list[tuple[str, str]]:
    return [(name.decode("latin-1"), value.decode("latin-1")) for name, value in headers]


def _encode(headers: Iterable[tuple[str, str]]) -> list[tuple[bytes, bytes]]:
    return [(name.encode("latin-1"), value.encode("latin-1")) for name, value in headers]
