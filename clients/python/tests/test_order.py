import asyncio
import time
from contextlib import suppress
from typing import Any

import pytest
from conftest import Cluster, fails

from waypoint import AsyncClient, Client, Session, WaypointError
from waypoint._clock import Clock
from waypoint._delivery import Delivery


@pytest.mark.usefixtures("session")
def test_write_beats_the_one_that_was_cancelled(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    async def run() -> list[bytes | None]:
        async with AsyncClient(cluster.addrs, timeout=60) as cache:
            for key in keys:
                await cache.set(key, "before")
                with suppress(TimeoutError):
                    async with asyncio.timeout(0):
                        await cache.set(key, "given up")
                await cache.set(key, "acknowledged")
            await cache.sync()
            return await cache.mget(keys)

    keys, now = [f"cancelled {i}" for i in range(30)], Clock.now
    monkeypatch.setattr(Clock, "now", lambda clock: now(clock) - 20)
    assert set(asyncio.run(run())) == {b"acknowledged"}


def test_cancelled_writes_add_one_token_in_all(cluster: Cluster, session: Session) -> None:
    async def run() -> None:
        async with AsyncClient(cluster.addrs, timeout=60) as cache:
            await cache.set("cancelled", "before")
            writes = [asyncio.create_task(cache.set(f"cancelled {i}", "given up")) for i in range(20)]
            await asyncio.sleep(0)  # they leave, and no answer can come
            for write in writes:
                write.cancel()
            await asyncio.wait(writes)

    asyncio.run(run())
    assert session._count() <= 2


@pytest.mark.usefixtures("session")
def test_write_beats_an_unanswered_first_call_through_a_slower_clock(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def lose_reply(words: Any, write: Any, patience: Any) -> None:
        dated.append(await first._commands.backend.now())
        await run(words, write, patience)
        raise TimeoutError

    key, dated = "unanswered first call", list[float]()
    with Client(cluster.addrs, timeout=60) as first, Client(cluster.addrs, timeout=60) as second:
        run = first._commands.run
        monkeypatch.setattr(first._commands, "run", lose_reply)
        with pytest.raises(TimeoutError):
            first.set(key, "given up")
        with monkeypatch.context() as patch:
            patch.setattr(Clock, "now", lambda _: dated[0] - 1)  # it stands still, so no pause lets it catch up
            second.set(key, "acknowledged")
        second.sync()
        assert second.get(key) == b"acknowledged"


def test_write_that_no_server_can_have_leaves_the_token_alone(
    cluster: Cluster, session: Session, monkeypatch: pytest.MonkeyPatch
) -> None:
    """So a stream needs no pin for it, and outlasts the outage."""

    def refuse(delivery: Delivery, server: Any) -> None:
        if not delivery._request.write:
            return send(delivery, server)
        delivery._request.write.lands_by = time.time_ns() // 1000
        raise WaypointError("UNAVAILABLE", "connection refused")

    send = Delivery._send
    with Client(cluster.addrs, timeout=60) as cache:
        cache.set("unsent", "before")
        token = session.export()
        monkeypatch.setattr(Delivery, "_send", refuse)
        with fails("UNAVAILABLE"):
            cache.set("unsent", "after")
    assert session.export() == token
