"""What the conformance stories cannot show, since it is particular to Python or to its fake."""

import asyncio
import os
import pickle
import signal
import socket
import ssl
import time
from pathlib import Path

import pytest
from conftest import Cluster, fails

from waypoint import AsyncClient, Change, Client, MessageId, Session, WaypointError
from waypoint.testing import Fake

pytestmark = pytest.mark.usefixtures("session")


def test_fake_makes_a_redelivered_write_once(fake: Fake, session: Session) -> None:
    headers, sent = [(k.title().encode(), v.encode()) for k, v in fake.client.message_headers().items()], time.time()
    write_id = MessageId(headers, sent, 0)
    fake.client.atomic([Change("status", "charging")], write_id=write_id)
    fake.client.set("status", "paid", write_id=MessageId(headers, sent, 1))
    fake.client.atomic([Change("status", "charging")], write_id=write_id)
    assert fake.client.get("status") == b"paid"
    fake.client.set("status", "refunded")
    with fails("STALE"):
        fake.client.atomic([Change("status", "charging")], write_id=write_id)
    assert fake.client.get("status") == b"refunded"


@pytest.mark.parametrize("ttl", [float("inf"), float("nan"), 1e18])
def test_ttl_without_end_is_refused(fake: Fake, session: Session, ttl: float) -> None:
    with fails("INVALID"):
        fake.client.set("k", "v", ttl)


def test_fake_shows_a_dropped_token(fake: Fake) -> None:
    cache = fake.client
    with Session():
        cache.set("fare", "480")
    fake.settle()
    cache.set("fare", "399", ttl=60)
    assert asyncio.run(fake.async_client.get("fare")) == b"399"
    with Session():
        cache.set("other", "a later write hides nothing")
        assert cache.get("fare") == b"480"
    fake.advance(60)
    assert cache.get("fare") is None


def test_fakes_fill_loses_to_a_write_that_its_miss_did_not_see(fake: Fake) -> None:
    def raced() -> str:
        with Session():
            fake.client.set("raced", "new")
        return "row"

    assert fake.client.get_or_load("raced", raced) == fake.client.get_or_load("alone", lambda: "row") == b"row"
    fake.settle()
    assert fake.client.mget(["raced", "alone"]) == [b"new", b"row"]


def test_tasks_keep_their_own_sessions(fake: Fake) -> None:
    async def task(mine: str, other: str) -> list[bytes | None]:
        with Session():
            await fake.async_client.set(mine, "v")
            await asyncio.sleep(0)
            return await fake.async_client.mget([mine, other])

    async def both() -> object:
        return await asyncio.gather(task("a", "b"), task("b", "a"))

    assert asyncio.run(both()) == [[b"v", None], [b"v", None]]


def test_bad_input_is_named(fake: Fake) -> None:
    for addrs in ([], "host:1", ["no port"], ["redis://host:6379"], ["host:99999"]):
        with fails("INVALID"):
            Client(addrs)
    for ttl in (0, float("nan"), float("inf")):
        with fails("INVALID"):
            fake.client.set("k", "v", ttl)
    with fails("INVALID"):
        fake.client.get_or_load("k", lambda: None)  # type: ignore[arg-type,return-value]
    with fails("INVALID"):
        fake.client.mget("key")
    with fails("NOTOKEN"):
        Session.from_token(None)
    assert pickle.loads(pickle.dumps(WaypointError("BUSY", "now"))).retryable


def test_secured_server_takes_tls_and_the_password(cluster: Cluster) -> None:
    tls = ssl.create_default_context(cafile=Path(cluster.keys, "ca.pem"))
    password = Path(cluster.keys, "client-password").read_text().strip()
    large = b"fare" * 100_000
    with Client([cluster.secured], tls=tls, password=password) as cache:
        cache.set("k", large)
        assert cache.get("k") == large

    async def read() -> bytes | None:
        async with AsyncClient([cluster.secured], tls=tls, password=password) as cache:
            return await cache.get("k")

    assert asyncio.run(read()) == large
    for wrong, want in [
        (Client([cluster.secured], tls=tls), "NOAUTH"),
        (Client([cluster.secured], tls=tls, password=password + "x"), "WRONGPASS"),
        (Client([cluster.secured], tls=ssl.create_default_context(), password=password, timeout=1), "certificate"),
        (Client([cluster.secured], password=password), "takes only TLS"),
    ]:
        with pytest.raises(WaypointError, match=want):
            wrong.get("k")


def test_a_user_keeps_to_its_grants(cluster: Cluster) -> None:
    tls = ssl.create_default_context(cafile=Path(cluster.keys, "ca.pem"))
    password = Path(cluster.keys, "shop-password").read_text().strip()
    with Client([cluster.secured], tls=tls, username="shop", password=password) as shop:
        shop.set("cart:1", b"two seats")
        shop.invalidate("cart:all")
        with fails("NOPERM"):
            shop.set("fare:1", b"0")
        with fails("NOPERM"):
            shop.get("k")
        with fails("NOPERM"):
            shop.invalidate("fare:BA")
        assert (shop.get("cart:1"), shop.get("fare:1")) == (b"two seats", None)


def test_forked_workers_do_not_share_connections(cluster: Cluster) -> None:
    def work(name: str) -> bool:
        cache.set(name, name)
        return all(cache.get(name) == name.encode() for _ in range(300))

    with Client(cluster.addrs) as cache:
        assert work("before")
        child = os.fork()
        if child == 0:
            try:
                os._exit(0 if work("child") else 1)
            finally:
                os._exit(2)
        assert work("parent")
        assert os.waitpid(child, 0)[1] == 0


def test_cancelled_calls_leave_no_reply_for_the_next(cluster: Cluster) -> None:
    cache = AsyncClient(cluster.addrs)

    async def story() -> None:
        await asyncio.gather(cache.set("cancelled", "wrong"), cache.set("wanted", "right"))
        for steps in range(20):
            call = asyncio.create_task(cache.get("cancelled"))
            for _ in range(steps):
                await asyncio.sleep(0)
            call.cancel()
            assert await cache.get("wanted") == b"right"

    asyncio.run(story())
    asyncio.run(story())  # the client outlives an event loop


def test_first_call_passes_a_dead_and_a_paused_server(cluster: Cluster) -> None:
    with socket.socket() as dead:
        dead.bind(("127.0.0.1", 0))
        addrs = [f"127.0.0.1:{dead.getsockname()[1]}", *cluster.addrs]
        os.kill(cluster.pid, signal.SIGSTOP)
        try:
            Client(addrs).set("first", "v")
            assert asyncio.run(AsyncClient(addrs).get("first")) == b"v"
            with fails("UNAVAILABLE"):
                Client(addrs[:2], timeout=0.3).get("first")
            with fails("UNAVAILABLE"):
                asyncio.run(AsyncClient(addrs[:2], timeout=0.3).get("first"))
        finally:
            os.kill(cluster.pid, signal.SIGCONT)


def test_suspended_client_asks_the_time_before_it_writes(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monotonic = time.monotonic
    with Client(cluster.addrs) as cache, Client(cluster.addrs) as other:
        cache.set("suspended", "first")
        with Session() as others:
            other.set("suspended", "while it slept")
        time.sleep(0.1)  # more than the two clients' clocks can differ by
        monkeypatch.setattr(time, "monotonic", lambda: monotonic() - 30)  # it left the suspension out
        cache.set("suspended", "last")
        Session.current().merge(others.export())
        assert cache.get("suspended") == b"last"


def test_each_call_has_a_span(cluster: Cluster) -> None:
    pytest.importorskip("opentelemetry.sdk")
    from opentelemetry.sdk.trace import TracerProvider
    from opentelemetry.sdk.trace.export import SimpleSpanProcessor
    from opentelemetry.sdk.trace.export.in_memory_span_exporter import InMemorySpanExporter

    from waypoint.otel import spans

    provider, exporter = TracerProvider(), InMemorySpanExporter()
    provider.add_span_processor(SimpleSpanProcessor(exporter))
    cache = Client(cluster.addrs, trace=spans(provider))
    with provider.get_tracer("test").start_as_current_span("booking") as booking:
        cache.get("k")
        with Session.from_token("junk"), fails("BADTOKEN"):
            cache.delete("k")
    read, failed, _ = exporter.get_finished_spans()
    assert (read.name, read.parent, read.status.is_ok) == ("WP.GET", booking.get_span_context(), True)
    assert read.attributes and isinstance(read.attributes["waypoint.token_wait_ms"], float)
    assert (failed.name, failed.status.is_ok, failed.status.description) == ("WP.DEL", False, "BADTOKEN")
