"""Each end of a WebSocket sees what the other did before it sent a message."""

import asyncio
import socket
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from queue import SimpleQueue

import pytest
import uvicorn
import websockets.sync.client
from conftest import Cluster, fails
from test_streams import FARES, PATIENCE, refuse
from websockets.typing import Origin

from waypoint import HEADER, AsyncClient, Session, asgi
from waypoint.session import Past
from waypoint.testing import Fake
from waypoint.websockets import connect, connect_blocking

pytestmark = pytest.mark.usefixtures("session")


@contextmanager
def serving(app: asgi.Application) -> Iterator[str]:
    server = uvicorn.Server(uvicorn.Config(app, lifespan="off", ws="websockets-sansio", log_config=None))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        (thread := threading.Thread(target=server.run, args=[[listener]])).start()
        try:
            yield f"ws://127.0.0.1:{listener.getsockname()[1]}"
        finally:
            server.should_exit = True
            thread.join()


class Chat:
    """Answers each message by copying one key to another."""

    def __init__(self, cache: AsyncClient) -> None:
        self._cache, self.ends = cache, SimpleQueue[tuple[int, bytes | None]]()

    async def __call__(self, _: asgi.Message, receive: asgi.Receive, send: asgi.Send) -> None:
        await receive()
        await send({"type": "websocket.accept"})
        while (message := await receive())["type"] == "websocket.receive":
            await self._cache.set("chat:answer", await self._cache.get("chat:question") or b"")
            await send({"type": "websocket.send", "text": "done"})
        self.ends.put((message["code"], await self._cache.get("chat:question")))


@pytest.mark.parametrize("in_fragments", [False, True])
def test_blocking_client(fake: Fake, in_fragments: bool) -> None:
    def ask(fare: bytes) -> Iterator[str]:
        yield "asked"
        fake.client.set("chat:question", fare)

    with serving(asgi.Middleware(chat := Chat(fake.async_client))) as uri:
        with connect_blocking(fake.client, uri, open_timeout=PATIENCE) as connection:
            for fare in FARES:
                connection.send(ask(fare) if in_fragments else "".join(ask(fare)))
                connection.recv()
                assert fake.client.get("chat:answer") == fare
            fake.client.set("chat:question", "last")
        assert chat.ends.get(timeout=PATIENCE) == (1000, b"last")


@pytest.mark.parametrize("real", [False, True])
def test_asyncio_client(cluster: Cluster, real: bool) -> None:
    async def talk(uri: str) -> None:
        async with connect(west, uri, open_timeout=PATIENCE) as connection:
            for fare in FARES:
                await west.set("chat:question", fare)
                await connection.send("asked" if fare == FARES[0] else ["as", "ked"])
                await connection.recv()
                assert await west.get("chat:answer") == fare

    east = AsyncClient(cluster.addrs, timeout=PATIENCE) if real else Fake().async_client
    west = AsyncClient([cluster.west], timeout=PATIENCE) if real else east
    with serving(asgi.Middleware(Chat(east))) as uri:
        asyncio.run(talk(uri))


def test_client_that_cannot_pin_sends_no_message_and_no_orderly_end(
    fake: Fake, monkeypatch: pytest.MonkeyPatch
) -> None:
    with serving(asgi.Middleware(chat := Chat(fake.async_client))) as uri:
        with fails("LATEWRITE"), connect_blocking(fake.client, uri, open_timeout=PATIENCE) as connection:
            refuse(fake, "WP.PIN", monkeypatch)
            fake.client.set("chat:question", "399")
            connection.send("asked")
        assert chat.ends.get(timeout=PATIENCE) == (1011, None)


def test_server_without_the_middleware_is_refused(fake: Fake) -> None:
    async def app(_: asgi.Message, receive: asgi.Receive, send: asgi.Send) -> None:
        await receive()
        await send({"type": "websocket.accept"})
        await receive()

    with serving(app) as uri, fails("NOTOKEN"), connect_blocking(fake.client, uri, open_timeout=PATIENCE):
        pass


def test_mark_that_the_peer_has_named_is_pinned_only_when_it_comes_from_elsewhere(
    fake: Fake, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def app(_: asgi.Message, receive: asgi.Receive, send: asgi.Send) -> None:
        await receive()
        await send({"type": "websocket.accept", "headers": [(HEADER.encode(), f"new.{far}".encode())]})
        while (await receive())["type"] == "websocket.receive":
            await send({"type": "websocket.send", "text": "done"})

    async def pin(past: Past, _: str) -> None:
        pinned.extend(past.marks)

    far, pinned = "open-0000000102", list[str]()
    monkeypatch.setattr(fake.client._commands, "pin", pin)
    with serving(app) as uri, connect_blocking(fake.client, uri, open_timeout=PATIENCE) as connection:
        for _ in range(2):
            connection.send("asked")
            connection.recv()
        assert not pinned
        Session.current().merge(far)
        connection.send("asked")
        assert pinned == [far]


def test_cookie_comes_back_with_another_sites_post(fake: Fake) -> None:
    with (
        serving(asgi.Middleware(Chat(fake.async_client), ["/*"])) as uri,
        websockets.sync.client.connect(uri, origin=Origin("https://shop.test"), open_timeout=PATIENCE) as browser,
    ):
        assert browser.response
        assert any("SameSite=None" in cookie for cookie in browser.response.headers.get_all("set-cookie"))
