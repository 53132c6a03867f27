"""The server's figure for a token's wait, and that its line is never taken for a reply."""

import asyncio
import socketserver
import threading
import time
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager, suppress
from typing import Any

import pytest
from conftest import Cluster
from scripted import node

from waypoint import AsyncClient, Client, Session, WaypointError
from waypoint._commands import Call, Commands
from waypoint._io import finish
from waypoint._resp import Decoder

pytestmark = pytest.mark.usefixtures("session")

Form = type[Client] | type[AsyncClient]
both_forms = pytest.mark.parametrize("form", [Client, AsyncClient])


def play(story: Callable[[Commands], Coroutine[Any, Any, None]], cache: Client | AsyncClient) -> None:
    async def played() -> None:
        try:
            await story(cache._commands)
        finally:
            await cache._commands.backend.close()

    if isinstance(cache, Client):
        finish(played())
    else:
        asyncio.run(played())


@contextmanager
def scripted(answers: list[bytes], sent: list[bytes]) -> Iterator[str]:
    """Gives each WP.GET the next answer, and notes the commands' names. It hangs up after a wait with no reply."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            commands = Decoder()
            with suppress(ConnectionError):
                while data := self.request.recv(4096):
                    for name, *_ in commands.feed(data):
                        sent.append(name)
                        now = b"*2\r\n$10\r\n%d\r\n$1\r\n0\r\n" % time.time()
                        fixed = {b"CLUSTER": b"*0\r\n", b"TIME": now}.get(name, b"+OK\r\n")
                        answer = answers.pop(0) if name == b"WP.GET" else fixed
                        self.request.sendall(answer)
                        if answer.startswith(b"+WAITED") and answer.count(b"\n") == 1:
                            return

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield f"127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


@both_forms
def test_server_tells_the_wait(cluster: Cluster, form: Form) -> None:
    calls: list[Call] = []

    async def story(west: Commands) -> None:
        deadline = time.monotonic() + 30
        while not any(call.token_wait for call in calls):
            assert time.monotonic() < deadline, "no read overtook its write"
            east.set("waits", "WAITED 5")
            assert await west.get("waits") == b"WAITED 5"
        assert 0 < calls[-1].token_wait < (time.time_ns() - calls[-1].start_ns) / 1e9

        with Session():
            assert await west.get("waits:absent") is None
        assert calls[-1].token_wait == 0

        while await west.run(["GET", "waits"]) != b"WAITED 5":  # a plain read carries no token, so it may lag
            assert time.monotonic() < deadline, "a value was taken for a wait"
        assert calls[-1].token_wait == 0

        for i in range(5):
            east.set("waits", str(i))
            read = ["WP.GET", "waits", Session.current().export()]
            first, refused, last = await west.backend.run_all([read, ["WP.GET", "waits", "junk"], read])
            assert (first[1], refused.code, last[1]) == (b"%d" % i, "BADTOKEN", b"%d" % i)

    with Client(cluster.addrs) as east:
        play(story, form([cluster.west], trace=calls.append))


@both_forms
@pytest.mark.usefixtures("no_hedging")
def test_failed_attempts_shift_no_reply(form: Form) -> None:
    calls: list[Call] = []
    sent: list[bytes] = []
    value = b"*2\r\n$3\r\nnew\r\n$1\r\nv\r\n"
    answers = [
        b"+WAITED 7000\r\n-TRYAGAIN not yet\r\n",
        value,
        b"+WAITED 8000\r\n",
        b"+WAITED 1500\r\n" + value,
    ]

    async def story(cache: Commands) -> None:
        assert await cache.get("k") == b"v"
        assert await cache.get("k") == b"v"

    with scripted(answers, sent) as addr:
        play(story, form([addr], trace=calls.append))
    assert [(call.token_wait, call.attempts) for call in calls] == [(0.007, 2), (0.0015, 2)]
    assert all(call.waited >= call.token_wait for call in calls)
    assert sent.count(b"WP.WAITS") >= 2  # once for each connection


@both_forms
@pytest.mark.usefixtures("no_hedging")
def test_no_trace_asks_for_no_waits(form: Form) -> None:
    sent: list[bytes] = []

    async def story(cache: Commands) -> None:
        assert await cache.get("k") is None

    with scripted([b"*2\r\n$3\r\nnew\r\n$-1\r\n"], sent) as addr:
        play(story, form([addr]))
    assert b"WP.WAITS" not in sent


@both_forms
@pytest.mark.usefixtures("no_hedging")
def test_refused_pipeline_moves_to_a_server_that_answers(form: Form, monkeypatch: pytest.MonkeyPatch) -> None:
    async def story(cache: Commands) -> None:
        replies = await cache.backend.run_all([["WP.GET", key, "new"] for key in keys])
        assert [value.decode() for _, value in replies] == keys

    monkeypatch.setattr("waypoint._lags.Lags.in_doubt", lambda *_: False)
    keys = [f"piped:{i}" for i in range(20)]
    with (
        node({"WP.GET": lambda *_: WaypointError("TRYAGAIN", "cut off")}) as cut_off,
        node({"WP.GET": lambda key, token: [token, key]}) as sound,
    ):
        play(story, form([cut_off.addr, sound.addr], timeout=60))
    assert len(keys) <= cut_off.count(b"WP.GET") < 2 * len(keys)
