"""A server's stamp dates a message, whatever the clock of its sender says."""

import asyncio
import time
from collections.abc import Iterator

import pytest
from conftest import Cluster, fails

from waypoint import HEADER, MESSAGE_HEADER, AsyncClient, Client, MessageId, Session, WaypointError, message_headers
from waypoint._clock import Clock
from waypoint._message import _time_of
from waypoint.testing import Fake

pytestmark = pytest.mark.usefixtures("session")


@pytest.fixture(params=["cluster", "fake"])
def cache(request: pytest.FixtureRequest, cluster: Cluster) -> Iterator[Client]:
    with Client(cluster.addrs, timeout=60) if request.param == "cluster" else Fake().client as client:
        yield client


@pytest.fixture
def key(request: pytest.FixtureRequest) -> str:
    return str(request.node.name)


def test_each_message_beats_the_one_before(cache: Client, key: str, monkeypatch: pytest.MonkeyPatch) -> None:
    now = Clock.now
    with monkeypatch.context() as fast:
        fast.setattr(Clock, "now", lambda clock: now(clock) + 0.2)
        cache.set(key, "by a fast clock")
    messages = [message_headers()]
    for _ in range(70):  # each is sent by a callee of the last sender
        messages.append(message_headers(Session.from_headers(messages[-1])))
    for i, headers in enumerate(messages):
        cache.set(key, str(i), write_id=MessageId(iter(headers.items()), step=0))
        assert cache.get(key) == b"%d" % i


@pytest.mark.parametrize(("senders_lead", "writers_lag"), [(0.2, 0), (3600, 0), (0, 0.016), (0, 30)])
def test_callees_write_beats_the_message_before_it(
    cache: Client, key: str, senders_lead: float, writers_lag: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    right, now = time.time, Clock.now
    with monkeypatch.context() as fast:
        fast.setattr(time, "time", lambda: right() + senders_lead)
        held = MessageId(message_headers(), time.time(), 0)  # before the client's first call
    monkeypatch.setattr(Clock, "now", lambda clock: now(clock) - writers_lag)
    with Session.from_token(Session.current().export()):
        cache.set(key, "cancelled")
        with fails("STALE"):
            cache.set(key, "held", write_id=held)
        assert cache.get(key) == b"cancelled"


def test_async_client_stamps_with_and_without_await(cluster: Cluster, key: str) -> None:
    async def run() -> None:
        async with AsyncClient(cluster.addrs, timeout=60) as cache:
            first, second = message_headers(), await cache.message_headers()
            await cache.set(key, "paid", write_id=MessageId(second, step=0))
            with fails("STALE"):
                await cache.set(key, "held", write_id=MessageId(first, step=0))

    asyncio.run(run())


def test_message_without_a_servers_stamp_makes_no_write(cache: Client, key: str) -> None:
    for headers in ({HEADER: "new"}, {HEADER: "new", MESSAGE_HEADER: f"{time.time_ns() // 1000}-1"}):
        with fails("BADID"):
            cache.set(key, "held", write_id=MessageId(headers, step=0))
    assert cache.get(key) is None


def test_bad_id_is_refused(fake: Fake) -> None:
    headers = fake.client.message_headers()
    for args in ((headers, 0), (headers, None, 1000), ({MESSAGE_HEADER: "m 1"}, None, 0)):
        with fails("INVALID"):
            MessageId(*args)


def test_message_still_carries_the_token_if_nothing_can_stamp_it(fake: Fake, caplog: pytest.LogCaptureFixture) -> None:
    fake.client.set("seat", "held")
    fake.client.close()
    caplog.set_level("WARNING", "waypoint")
    assert message_headers() == {HEADER: Session.current().export(), MESSAGE_HEADER: "none"}
    assert "without a stamp" in caplog.text


def test_late_message_loses_in_the_fake_to_later_writes_and_steps(fake: Fake) -> None:
    with Session():
        headers = message_headers()
        fake.client.set("hold", "cancelled")
    for key, value, step in (("hold", "held", 0), ("steps", "1", 1), ("steps", "0", 0)):
        fake.client.set(key, value, write_id=MessageId(headers, step=step))
    assert fake.client.get("hold") == b"held"
    fake.settle()
    assert fake.client.mget(["hold", "steps"]) == [b"cancelled", b"1"]
    fake.advance(61)
    with fails("BADID"):
        fake.client.delete("steps", write_id=MessageId(headers, step=2))


def test_missing_stamp_voids_earlier_stamps_and_no_later_one(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    async def refuse(*_: object) -> str:
        raise WaypointError("UNAVAILABLE", "the cluster is down")

    monkeypatch.setattr("waypoint._clock.Clock.jumped", lambda _: False)
    with Client(cluster.addrs, timeout=60) as cache:
        earlier = list(cache.message_headers().items())
        cache.delete("voided")  # it reads the time, if a stall has put that off
        with monkeypatch.context() as outage:
            outage.setattr(cache._commands, "stamp", refuse)
            copied = [*earlier, *message_headers().items()]
        with fails("BADID"):
            MessageId(copied, step=0)
        voided_until = int(copied[-1][1].removeprefix("none-"))
        while _time_of((fresh := cache.message_headers())[MESSAGE_HEADER]) <= voided_until:
            time.sleep(0.05)
        assert MessageId([*fresh.items(), *copied], step=0) == MessageId(fresh, step=0)
