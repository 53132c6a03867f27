"""Carries the token through httpx.

A transport sends the current session's token, and merges the one that comes back. That includes those of redirects
and errors, and what either side does while a body streams. A 2xx response without a token fails with NOTOKEN, so call
third parties with a plain client. The cache merges the tokens of many branches into one.
"""

from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import contextmanager
from typing import Any

import httpx

from . import _homes
from ._http import Call
from ._io import finish
from ._stream import Outlet
from .client import AsyncClient, Client
from .errors import WaypointError


class Transport(httpx.BaseTransport):
    def __init__(self, cache: Client, base: httpx.BaseTransport | None = None) -> None:
        self._cache, self._base = cache, base or httpx.HTTPTransport()

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        call = Call(self._cache._session(), self._cache._shared, _homes.blocking)
        with _sending(request, finish(call.begin(_streams(request)))), call.carrying(request.headers):
            response = self._base.handle_request(request)
        try:
            renew = finish(call.take_header(response.status_code, response.headers))
        except WaypointError:
            response.close()
            raise
        if renew:
            response.stream = _Received(response.stream, renew)
        return response

    def close(self) -> None:
        self._base.close()


class AsyncTransport(httpx.AsyncBaseTransport):
    def __init__(self, cache: AsyncClient, base: httpx.AsyncBaseTransport | None = None) -> None:
        self._cache, self._base = cache, base or httpx.AsyncHTTPTransport()

    async def handle_async_request(self, request: httpx.Request) -> httpx.Response:
        call = Call(self._cache._session(), self._cache._shared, _homes.in_loop)
        with _sending(request, await call.begin(_streams(request))), call.carrying(request.headers):
            response = await self._base.handle_async_request(request)
        try:
            renew = await call.take_header(response.status_code, response.headers)
        except WaypointError:
            await response.aclose()
            raise
        if renew:
            response.stream = _Received(response.stream, renew)
        return response

    async def aclose(self) -> None:
        await self._base.aclose()


def _streams(request: httpx.Request) -> bool:
    return not isinstance(request.stream, httpx.ByteStream)


@contextmanager
def _sending(request: httpx.Request, outlet: Outlet | None) -> Iterator[None]:
    body = request.stream
    try:
        if outlet:
            request.stream = _Sent(body, outlet)
        yield
    finally:
        if isinstance(request.stream, _Sent):  # else the transport has read it into memory
            request.stream = body


class _Sent(httpx.SyncByteStream, httpx.AsyncByteStream):
    def __init__(self, body: Any, outlet: Outlet) -> None:
        self._body, self._outlet = body, outlet

    def __iter__(self) -> Iterator[bytes]:
        for piece in self._body:
            finish(self._outlet.settle())
            yield piece
        finish(self._outlet.settle())

    async def __aiter__(self) -> AsyncIterator[bytes]:
        async for piece in self._body:
            await self._outlet.settle()
            yield piece
        await self._outlet.settle()


class _Received(httpx.SyncByteStream, httpx.AsyncByteStream):
    def __init__(self, body: Any, renew: Callable[[], None]) -> None:
        self._body, self._renew = body, renew

    def __iter__(self) -> Iterator[bytes]:
        try:
            for piece in self._body:
                self._renew()
                yield piece
        finally:
            self._renew()

    async def __aiter__(self) -> AsyncIterator[bytes]:
        try:
            async for piece in self._body:
                self._renew()
                yield piece
        finally:
            self._renew()

    def close(self) -> None:
        self._body.close()

    async def aclose(self) -> None:
        await self._body.aclose()
