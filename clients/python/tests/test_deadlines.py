"""One deadline bounds a whole call."""

import asyncio
import socket
import threading
import time
from collections.abc import Sequence
from queue import SimpleQueue
from typing import Any

import pytest
from conftest import Cluster, fails

from waypoint import Client, Session
from waypoint._resolver import Resolver
from waypoint._resp import Word
from waypoint.testing import Fake


def test_parallel_calls_share_their_merges(fake: Fake, monkeypatch: pytest.MonkeyPatch) -> None:
    async def run_slowly(words: Sequence[Word], *args: Any, **kwargs: Any) -> Any:
        sent.append(words[0])
        await asyncio.sleep(0.001)
        return await run(words, *args, **kwargs)

    async def write() -> None:
        await asyncio.gather(*(fake.async_client.set(str(i), "v") for i in range(600)))

    sent: list[Word] = []
    run = fake._model.run
    monkeypatch.setattr(fake._model, "run", run_slowly)
    monkeypatch.setattr(fake._model, "sleep", asyncio.sleep)
    with Session() as session:
        asyncio.run(write())
        assert len(session.export().split(".")) <= 8
        assert sent.count("WP.MERGE") < 100
        monkeypatch.undo()
        assert fake.client.mget([str(i) for i in range(600)]) == [b"v"] * 600


def test_merge_counts_against_the_calls_timeout(monkeypatch: pytest.MonkeyPatch) -> None:
    def poll_in_vain(_: object, until: float) -> float:
        now[0] = max(now[0], until)
        return now[0]

    now, branches = [1000.0], Session.from_token(".".join(f"branch{i}" for i in range(9)))
    with socket.create_server(("127.0.0.1", 0)) as silent, branches, monkeypatch.context() as faked:
        faked.setattr(time, "monotonic", lambda: now[0])
        faked.setattr("waypoint._blocking._poll", poll_in_vain)
        with Client([f"127.0.0.1:{silent.getsockname()[1]}"], timeout=2) as cache, fails("UNAVAILABLE"):
            cache.get("k")
    assert now == [1002]


@pytest.mark.usefixtures("session")
def test_silent_name_server_holds_up_no_call(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    def resolve_or_hang(host: str, *rest: Any) -> Any:
        if host != "cache.test":
            return resolve(host, *rest)
        assert threading.current_thread() is not threading.main_thread()
        ended.wait()
        raise socket.gaierror

    resolve, ended = socket.getaddrinfo, threading.Event()
    monkeypatch.setattr(socket, "getaddrinfo", resolve_or_hang)
    try:
        with Client(["cache.test:1", cluster.addrs[0]]) as cache:
            assert cache.get("never set") is None
        with Client(["cache.test:1"], timeout=0.2) as cache, fails("UNAVAILABLE"):
            cache.get("never set")
    finally:
        ended.set()


def test_only_a_server_that_has_failed_waits_for_its_name(monkeypatch: pytest.MonkeyPatch) -> None:
    def answer_in_turn(*_: object) -> Any:
        return answers.get()

    def awaited(lookup: Any) -> Any:
        lookup.when_done((done := threading.Event()).set)
        assert done.wait(10)
        return lookup.result()

    answers: SimpleQueue[Any] = SimpleQueue()
    monkeypatch.setattr(socket, "getaddrinfo", answer_in_turn)
    resolver: Any = Resolver("cache.test", 1)
    answers.put(["old"])
    assert awaited(resolver.look_up(moved=False)) == ["old"]
    fresh = resolver.look_up(moved=True)
    assert not fresh.done() and resolver.look_up(moved=True).result() == ["old"]
    answers.put(["new"])
    assert awaited(fresh) == resolver.look_up(moved=False).result() == ["new"]
    answers.put(["new"])
