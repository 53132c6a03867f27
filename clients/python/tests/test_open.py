"""These show bugs that are still open. Some depend on timing, and so may pass."""

import ssl
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from conftest import Cluster, fails

from waypoint import Client, MessageId, Session, message_headers, wsgi
from waypoint._clock import Clock

pytestmark = pytest.mark.usefixtures("session")


@pytest.mark.xfail(reason="the token of the second read is later, though its value is the same")
def test_stream_may_reread_a_key_that_has_lately_changed(cluster: Cluster) -> None:
    def app(_: Any, start_response: Any) -> Iterator[bytes]:
        start_response("200 OK", [])
        for _ in range(2):
            yield cache.get("open:fare") or b"none"
            time.sleep(0.3)

    with Client(cluster.addrs) as cache:
        cache.set("open:fare", "399")
        environ = {"REQUEST_METHOD": "GET", "HTTP_WAYPOINT_TOKEN": Session.current().export()}
        start: Any = lambda *_: None  # noqa: E731
        assert list(wsgi.Middleware(app)(environ, start)) == [b"399", b"399"]


@pytest.mark.xfail(reason="the token does not carry the stamp")
def test_forks_write_beats_a_message_whose_stamp_is_by_a_clock_that_is_ahead(cluster: Cluster) -> None:
    Clock().follow(time.time() + 0.2, time.monotonic())
    held = MessageId(message_headers(), time.time(), 0)
    with Client(cluster.addrs) as cache, Session.current().fork():
        cache.set("open:seat", "cancelled")
        with fails("STALE"):
            cache.set("open:seat", "held", write_id=held)


@pytest.mark.xfail(reason="the cache cannot be told of the missing rows, and a token has only 64 marks")
def test_missing_rows_cost_a_user_that_may_only_read_no_hits(cluster: Cluster) -> None:
    def connect(user: str, **options: Any) -> Client:
        tls = ssl.create_default_context(cafile=Path(cluster.keys, "ca.pem"))
        password = Path(cluster.keys, f"{user}-password").read_text().strip()
        return Client([cluster.secured], tls=tls, password=password, **options)

    def load(_: str, keys: list[str]) -> dict[str, tuple[str, int]]:
        loaded.extend(key for key in keys if key in cached)
        return {key: ("399", 1) for key in keys if key in cached}

    cached, loaded = [f"fare:open:{i}" for i in range(10)], list[str]()
    with connect("client") as writer, connect("shop", username="shop") as reader:
        writer.get_or_load_rows(cached, load)
        loaded.clear()
        reader.get_or_load_rows([f"fare:open:missing:{i}" for i in range(100)], load)
        reader.get_or_load_rows(cached, load)
    assert not loaded


@pytest.mark.xfail(reason="until a client has called, stamps go by the wall clock")
def test_forks_write_beats_a_message_from_before_the_first_call(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    right = time.time
    with monkeypatch.context() as fast:
        fast.setattr(Clock, "latest", None)
        fast.setattr(time, "time", lambda: right() + 0.2)
        headers = message_headers()
    held = MessageId(headers, time.time(), 0)
    with Client(cluster.addrs) as cache, Session.current().fork():
        cache.set("open:berth", "cancelled")
        with fails("STALE"):
            cache.set("open:berth", "held", write_id=held)


@pytest.mark.xfail(reason="a clock that is so far behind the wall clock does not date messages")
def test_write_after_a_message_is_prompt_though_its_cluster_is_over_10_s_slow(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    slow = time.time
    monkeypatch.setattr(time, "time", lambda: slow() + 20)
    monkeypatch.setattr(Clock, "latest", None)
    monkeypatch.setattr(Clock, "followed", {})
    with Client(cluster.addrs, timeout=1) as cache:
        cache.set("open:cabin", "free")
        Clock().follow(time.time(), time.monotonic())
        message_headers()
        cache.set("open:cabin", "held")
