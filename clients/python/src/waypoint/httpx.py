"""Carries the token through httpx.

A transport sends the current session's token, and merges the one that comes back. That includes those of redirects
and errors, and a trailer's once the body has been read. A 2xx response without a token fails with NOTOKEN, so call
third parties with a plain client. The cache merges the tokens of many branches into one.
"""

import re
from collections.abc import AsyncIterator, Iterator
from typing import Any

import httpx

from ._http import Call
from ._io import finish
from .client import AsyncClient, Client
from .errors import WaypointError


class Transport(httpx.BaseTransport):
    def __init__(self, cache: Client, base: httpx.BaseTransport | None = None) -> None:
        self._cache, self._base = cache, base or httpx.HTTPTransport()

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        session = self._cache._session()
        finish(self._cache._commands.compact(session))
        request.extensions = {**request.extensions, "trace": _Tapper(request).trace}
        call = Call(session, str(request.url))
        with call.carrying(request.headers):
            response = self._base.handle_request(request)
        try:
            _receive(call, response)
        except WaypointError:
            response.close()
            raise
        finish(self._cache._commands.compact_after_call(session, quick=True))
        return response

    def close(self) -> None:
        self._base.close()


class AsyncTransport(httpx.AsyncBaseTransport):
    def __init__(self, cache: AsyncClient, base: httpx.AsyncBaseTransport | None = None) -> None:
        self._cache, self._base = cache, base or httpx.AsyncHTTPTransport()

    async def handle_async_request(self, request: httpx.Request) -> httpx.Response:
        session = self._cache._session()
        await self._cache._commands.compact(session)
        request.extensions = {**request.extensions, "trace": _Tapper(request).async_trace}
        call = Call(session, str(request.url))
        with call.carrying(request.headers):
            response = await self._base.handle_async_request(request)
        try:
            _receive(call, response)
        except WaypointError:
            await response.aclose()
            raise
        await self._cache._commands.compact_after_call(session, quick=True)
        return response

    async def aclose(self) -> None:
        await self._base.aclose()


def _receive(call: Call, response: httpx.Response) -> None:
    if response.http_version == "HTTP/2":
        raise WaypointError("UNSUPPORTED", "httpx hides the trailers of HTTP/2, which may hold a token; use HTTP/1.1")
    tail = getattr(response.extensions.get("network_stream"), "waypoint_tail", None)
    chunked = response.headers.get("transfer-encoding", "").lower() == "chunked"
    call.take_header(response.status_code, response.headers, bool(tail and chunked))
    if tail and chunked:
        response.stream = _TrailedBody(response.stream, tail, call)


# httpx discards trailers. So each connection keeps the last bytes that it has read, where they are once a body ends.

_TAIL_BYTES = 16 << 10
_CONNECTED = ("connect_tcp.complete", "connect_unix_socket.complete", "start_tls.complete")
_TRAILER = re.compile(rb"\r\n0\r\n((?:[^\r\n:]+:[^\r\n]*\r\n)+)\r\n\Z")


class _Tail:
    def __init__(self, stream: Any) -> None:
        self._read, self.data = stream.read, b""
        stream.waypoint_tail = self

    def read(self, *args: Any, **kwargs: Any) -> bytes:
        return self._keep(self._read(*args, **kwargs))

    async def async_read(self, *args: Any, **kwargs: Any) -> bytes:
        return self._keep(await self._read(*args, **kwargs))

    def _keep(self, data: bytes) -> bytes:
        self.data = (self.data + data[-_TAIL_BYTES:])[-_TAIL_BYTES:]
        return data


class _Tapper:
    """Gives each new connection a _Tail, through httpx's trace extension, and calls the request's own trace."""

    def __init__(self, request: httpx.Request) -> None:
        self._next: Any = request.extensions.get("trace")
        earlier = getattr(self._next, "__self__", None)
        if isinstance(earlier, _Tapper):  # a redirect inherits its request's extensions
            self._next = earlier._next

    def trace(self, event: str, info: dict[str, Any]) -> None:
        if event.endswith(_CONNECTED):
            info["return_value"].read = _Tail(info["return_value"]).read
        if self._next:
            self._next(event, info)

    async def async_trace(self, event: str, info: dict[str, Any]) -> None:
        if event.endswith(_CONNECTED):
            info["return_value"].read = _Tail(info["return_value"]).async_read
        if self._next:
            await self._next(event, info)


class _TrailedBody(httpx.SyncByteStream, httpx.AsyncByteStream):
    def __init__(self, body: Any, tail: _Tail, call: Call) -> None:
        self._body, self._tail, self._call = body, tail, call

    def __iter__(self) -> Iterator[bytes]:
        yield from self._body
        self._merge()

    async def __aiter__(self) -> AsyncIterator[bytes]:
        async for chunk in self._body:
            yield chunk
        self._merge()

    def close(self) -> None:
        self._body.close()

    async def aclose(self) -> None:
        await self._body.aclose()

    def _merge(self) -> None:
        trailer = _TRAILER.search(self._tail.data)
        for line in trailer[1].splitlines() if trailer else ():
            self._call.take_trailer(line)
        self._call.end()
