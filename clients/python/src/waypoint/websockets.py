"""Carries the token through a client of the websockets package, version 13 or later."""

from collections.abc import AsyncIterable, AsyncIterator, Callable, Iterable, Iterator
from contextlib import asynccontextmanager, contextmanager
from functools import partial
from typing import Any

from websockets.asyncio import client as in_loop
from websockets.datastructures import Headers
from websockets.frames import CloseCode
from websockets.http11 import Response
from websockets.protocol import Event
from websockets.sync import client as blocking

from . import _homes
from ._http import Call
from ._io import finish
from .client import AsyncClient, Client
from .errors import WaypointError
from .session import Session, token_in

_WHOLE = (str, bytes, bytearray, memoryview)


@asynccontextmanager
async def connect(cache: AsyncClient, uri: str, **options: Any) -> AsyncIterator[in_loop.ClientConnection]:
    """`websockets.asyncio.client.connect` in the current session, or in a handle's.

    Each end sees all that the other did before it sent a message. A server that sends no token fails with NOTOKEN.
    """
    carrier = _Carrier(cache, _homes.in_loop)
    async with in_loop.connect(uri, **await carrier.options(options, _AsyncConnection)) as connection:
        carrier.check()
        yield connection


@contextmanager
def connect_blocking(cache: Client, uri: str, **options: Any) -> Iterator[blocking.ClientConnection]:
    """The same for `websockets.sync.client.connect`."""
    carrier = _Carrier(cache, _homes.blocking)
    with blocking.connect(uri, **finish(carrier.options(options, _Connection))) as connection:
        carrier.check()
        yield connection


class _Carrier:
    """The session's side of one WebSocket."""

    def __init__(self, cache: Client | AsyncClient, run: _homes.Runner) -> None:
        self._session = cache._session()
        self._call = Call(self._session, cache._shared, run)
        self._reply: str | None = None
        self._renew: Callable[[], None] | None = None

    async def options(self, given: dict[str, Any], connection: Callable[..., object]) -> dict[str, Any]:
        if "create_connection" in given:
            raise WaypointError("INVALID", "create_connection is taken by the class that carries the token")
        outlet = await self._call.begin(streams=True)
        assert outlet
        self._outlet, self.settle = outlet, outlet.settle
        headers = Headers(given.get("additional_headers") or ())
        with self._call.carrying(headers):
            return {**given, "additional_headers": headers.copy(), "create_connection": partial(connection, self)}

    def receive(self, event: Event) -> None:
        """Comes as each response or frame arrives, before the application can have it."""
        if isinstance(event, Response):
            self._reply = token_in(event.headers.raw_items())
            if self._reply is not None and event.status_code == 101:
                self._renew = self._outlet.hear(self._reply)
            elif self._reply is not None:
                self._session._relay(self._reply)
        elif self._renew:
            self._renew()

    def check(self) -> None:
        Session.from_token(self._reply)

    async def closing(self, code: int, reason: str) -> tuple[int, str]:
        """An orderly end tells the peer that it has seen everything."""
        try:
            await self.settle()
        except WaypointError as error:
            return CloseCode.INTERNAL_ERROR, error.code
        return code, reason


class _AsyncConnection(in_loop.ClientConnection):
    def __init__(self, carrier: _Carrier, *args: Any, **kwargs: Any) -> None:
        self._carrier = carrier
        super().__init__(*args, **kwargs)

    def process_event(self, event: Event) -> None:
        self._carrier.receive(event)
        super().process_event(event)

    async def send(self, message: Any, *args: Any, **kwargs: Any) -> None:
        await self._carrier.settle()
        await super().send(message if isinstance(message, _WHOLE) else self._settling(message), *args, **kwargs)

    async def _settling(self, fragments: Iterable[Any] | AsyncIterable[Any]) -> AsyncIterator[Any]:
        async for fragment in fragments if isinstance(fragments, AsyncIterable) else _each(fragments):
            await self._carrier.settle()
            yield fragment
        await self._carrier.settle()

    async def close(self, code: int = CloseCode.NORMAL_CLOSURE, reason: str = "") -> None:
        await super().close(*await self._carrier.closing(code, reason))


async def _each(items: Iterable[Any]) -> AsyncIterator[Any]:
    for item in items:
        yield item


class _Connection(blocking.ClientConnection):
    def __init__(self, carrier: _Carrier, *args: Any, **kwargs: Any) -> None:
        self._carrier = carrier
        super().__init__(*args, **kwargs)

    def process_event(self, event: Event) -> None:
        self._carrier.receive(event)
        super().process_event(event)

    def send(self, message: Any, *args: Any, **kwargs: Any) -> None:
        finish(self._carrier.settle())
        super().send(message if isinstance(message, _WHOLE) else self._settling(message), *args, **kwargs)

    def _settling(self, fragments: Iterable[Any]) -> Iterator[Any]:
        for fragment in fragments:
            finish(self._carrier.settle())
            yield fragment
        finish(self._carrier.settle())

    def close(self, code: int = CloseCode.NORMAL_CLOSURE, reason: str = "") -> None:
        super().close(*finish(self._carrier.closing(code, reason)))
