"""The wire format, and the life of connections."""

import asyncio
import gc
import os
import socket
import ssl
import threading
import time
import weakref
from contextlib import closing
from pathlib import Path
from typing import Any
from unittest import mock

import pytest
from conftest import Cluster, fails

from waypoint import AsyncClient, Client, MessageId, WaypointError, _asyncio
from waypoint._connection import Connection
from waypoint._health import Health
from waypoint._resp import Decoder, Status
from waypoint._shape import command

pytestmark = pytest.mark.usefixtures("session")


def test_replies_are_the_same_however_the_stream_is_cut() -> None:
    stream = b"+OK\r\n*4\r\n$4\r\na\r\nb\r\n$-1\r\n*1\r\n:-7\r\n*0\r\n-OOM is full\r\n$0\r\n\r\n*-1\r\n"
    for size in range(1, len(stream) + 1):
        decoder = Decoder()
        status, array, refusal, *rest = (
            reply for at in range(0, len(stream), size) for reply in decoder.feed(stream[at : at + size])
        )
        assert (type(status), status, array, rest) == (Status, b"OK", [b"a\r\nb", None, [-7], []], [b"", None])
        assert isinstance(refusal, WaypointError) and (refusal.code, refusal.detail) == ("OOM", "is full")


MALFORMED = [
    *(b"HTTP/1.1 400 Bad Request\r\n", b"\r\n", b"+" * (3 << 20), b"*1\r\n" * 100_000),
    *(b"$many\r\n", b"$\r\n", b"$0x1\r\na\r\n", b"$0_1\r\na\r\n", b"$-2\r\n", b"*-2\r\n", b":1.5\r\n"),
    *(b"$1\r\n399\r\n", b"$99999999999\r\n", b"*99999999999\r\n"),
]


@pytest.mark.parametrize("text", MALFORMED, ids=lambda text: text[:20])
def test_what_is_not_resp_is_refused_before_any_reply(text: bytes) -> None:
    with pytest.raises(ValueError):
        next(Decoder().feed(text), None)


class Unplugged(Connection):
    def _write(self, data: bytes) -> None: ...

    def _hang_up(self) -> None: ...


def greeted() -> Connection:
    connection = Unplugged(Health("cache:1"), [["WP.UNORDERED"]])
    connection.opened()
    connection.received(b"+OK\r\n")
    return connection


def test_pings_slow_down_only_while_every_command_has_been_passed(monkeypatch: pytest.MonkeyPatch) -> None:
    now = 0.0
    monkeypatch.setattr(time, "monotonic", lambda: now)
    connection = greeted()
    connection.send([command(["WP.GET", "far", "new"])], bulk=False)
    connection.received(b"+PONG\r\n")  # to the PING that rode with it
    now = connection.next_look
    assert now == pytest.approx(0.005)
    connection.look(now)
    connection.received(b"+LATER\r\n+PONG\r\n")
    assert connection.next_look == pytest.approx(now + 0.04)
    connection.send([command(["WP.GET", "near", "new"])], bulk=False)
    assert connection.next_look == pytest.approx(now + 0.005)


def test_largest_values_pass_through_tls(cluster: Cluster) -> None:
    options: dict[str, Any] = {
        "tls": ssl.create_default_context(cafile=Path(cluster.keys, "ca.pem")),
        "password": Path(cluster.keys, "client-password").read_text().strip(),
        "timeout": 30,
    }
    value, keys = os.urandom(4 << 20), ["largest"] * 8

    async def read() -> list[bytes | None]:
        async with AsyncClient([cluster.secured], **options) as cache:
            return await cache.mget(keys)

    with Client([cluster.secured], **options) as cache:
        cache.set("largest", value)
        assert cache.mget(keys) == asyncio.run(read()) == [value] * len(keys)


def test_name_whose_first_address_is_silent(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    with socket.create_server(("127.0.0.1", 0)) as silent:
        addresses = [silent.getsockname(), ("127.0.0.1", int(cluster.addrs[0].split(":")[1]))]
        found = [(socket.AF_INET, socket.SOCK_STREAM, 0, "", address) for address in addresses]
        resolve = socket.getaddrinfo
        monkeypatch.setattr(
            socket, "getaddrinfo", lambda host, *rest: [*found] if host == "cache" else resolve(host, *rest)
        )
        with Client(["cache:1"]) as cache:
            assert cache.get("never set") is None


@pytest.mark.filterwarnings("error")  # such as that of a socket left open
def test_async_client_keeps_no_closed_loop(cluster: Cluster) -> None:
    cache = AsyncClient(cluster.addrs)
    loops: weakref.WeakSet[asyncio.AbstractEventLoop] = weakref.WeakSet()

    async def read() -> list[bytes | None]:
        loops.add(asyncio.get_running_loop())
        return await asyncio.gather(*(cache.get("never set") for _ in range(50)))

    for _ in range(20):
        assert asyncio.run(read()) == [None] * 50
    gc.collect()
    assert not loops


def test_nothing_follows_a_refused_password_to_a_server_without_users(cluster: Cluster) -> None:
    with Client(cluster.addrs, username="nobody", password="wrong") as stranger, fails("WRONGPASS"):
        stranger.set("stranger", "v", write_id=MessageId({"waypoint-message": "m0"}, step=0))
    time.sleep(0.3)
    with Client(cluster.addrs) as cache:
        assert cache.get("stranger") is None


@pytest.mark.filterwarnings("ignore::DeprecationWarning")  # of a fork beside threads
def test_forked_async_client_leaves_its_parents_connection_alone(cluster: Cluster) -> None:
    async def local_ports() -> set[int]:
        assert await cache.get("never set") is None
        return {port for port, connection in made.items() if connection.sound}

    def note(connection: _asyncio._Connection, transport: asyncio.BaseTransport) -> None:
        made[transport.get_extra_info("sockname")[1]] = connection
        opened(connection, transport)

    made: dict[int, _asyncio._Connection] = {}
    cache, opened = AsyncClient(cluster.addrs), _asyncio._Connection.connection_made
    with closing(asyncio.new_event_loop()) as loop, mock.patch.object(_asyncio._Connection, "connection_made", note):
        parents = loop.run_until_complete(local_ports())
        if not (child := os.fork()):
            status = 2
            try:
                own = loop.run_until_complete(local_ports())
                status = 0 if own and own.isdisjoint(parents) else 1
            finally:
                os._exit(status)
        assert os.waitpid(child, 0)[1] == 0
        loop.run_until_complete(local_ports())
        loop.run_until_complete(cache.close())


def test_socket_that_takes_nothing_is_not_spun_on(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    def take_nothing(sock: socket.socket, data: bytes) -> int:
        assert time.monotonic() < give_up_at, "the call outlasted its timeout"
        return 0

    give_up_at = time.monotonic() + 10
    monkeypatch.setattr(socket.socket, "send", take_nothing)
    with Client(cluster.addrs, timeout=0.2) as cache, fails("UNAVAILABLE"):
        cache.get("never set")


def test_silence_adds_up_over_callers_who_leave(monkeypatch: pytest.MonkeyPatch) -> None:
    now = 0.0
    monkeypatch.setattr(time, "monotonic", lambda: now)
    connection = greeted()
    for _ in range(100):
        attempts = connection.send([command(["WP.GET", "k", "new"])], bulk=False)
        now += 0.003
        connection.look(now)
        connection.waiting.difference_update(attempts)
    assert connection.silent


@pytest.mark.parametrize("slow", [False, True])
def test_async_client_outlasts_a_silent_address_and_a_slow_lookup(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, slow: bool
) -> None:
    """If the name server is slow, its only answer comes after the first call has given up."""

    def look_up(host: str, *rest: Any) -> Any:
        if host != "cache.test":
            return resolve(host, *rest)
        if slow:
            answers.acquire()
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", address) for address in addresses]

    async def read() -> bytes | None:
        async with AsyncClient(["cache.test:1"], timeout=60) as cache:
            if slow:
                with pytest.raises(TimeoutError):
                    await asyncio.wait_for(cache.get("never set"), 0.2)
                answers.release()
            return await cache.get("never set")

    resolve, answers = socket.getaddrinfo, threading.Semaphore(0)
    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    with socket.create_server(("127.0.0.1", 0)) as silent:
        addresses = [silent.getsockname(), ("127.0.0.1", int(cluster.addrs[0].split(":")[1]))]
        try:
            assert asyncio.run(read()) is None
        finally:
            answers.release(100)
