"""The stamps that tell a session's messages apart."""

import time

import pytest
from conftest import Cluster, fails

from waypoint import MESSAGE_HEADER, Client, MessageId, Session, message_headers
from waypoint._clock import Clock
from waypoint.testing import Fake

pytestmark = pytest.mark.usefixtures("session")


def stamp_of(headers: dict[str, str]) -> list[int]:
    return [int(number) for number in headers[MESSAGE_HEADER].split("-")]


def test_two_messages_of_one_timestamp_are_two_writes_in_order(fake: Fake) -> None:
    first, second, sent = message_headers(), message_headers(), time.time() + 60
    assert all(a < b for a, b in zip(stamp_of(first), stamp_of(second), strict=True))
    fake.client.set("seat", "held", write_id=MessageId(first, sent, 0))
    fake.client.delete("seat")
    fake.client.set("seat", "held", write_id=MessageId(iter(second.items()), sent, 0))
    assert fake.client.get("seat") == b"held"


def test_a_message_is_stamped_by_the_clusters_clock(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Clock, "latest", None)
    server = time.time() + 3600
    Clock().follow(server, time.monotonic())
    assert stamp_of(message_headers())[0] >= (server - 1) * 1e6


def test_a_client_that_has_only_read_stamps_by_the_clusters_clock(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Clock, "latest", None)
    with Client(cluster.addrs) as client:
        client.get("seat")
    right = time.time
    monkeypatch.setattr(time, "time", lambda: right() + 3600)
    assert stamp_of(message_headers())[0] < (right() + 60) * 1e6


def test_fake_dates_a_message_by_its_sending_and_not_its_delivery(fake: Fake, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Clock, "latest", None)
    fake.client.set("seat", "free")
    sender = Session()
    held, paid = (MessageId(message_headers(sender), time.time() - 0.001, 0) for _ in range(2))
    fake.client.set("seat", "held", write_id=held)
    fake.client.set("seat", "paid", write_id=paid)
    with fails("STALE"):
        fake.client.set("seat", "held", write_id=held)


def test_write_beats_the_message_before_it_whose_stamp_is_by_a_clock_that_is_ahead(cluster: Cluster) -> None:
    Clock().follow(time.time() + 0.2, time.monotonic())
    held = MessageId(message_headers(), time.time(), 0)
    with Client(cluster.addrs) as client:
        client.set("message:seat", "cancelled")
        with fails("STALE"):
            client.set("message:seat", "held", write_id=held)


def test_late_message_loses_in_the_fake_to_later_writes_and_steps(fake: Fake, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Clock, "latest", None)
    with Session():
        headers, sent = message_headers(), time.time()
        fake.client.set("hold", "cancelled")
    for key, value, step in (("hold", "held", 0), ("steps", "1", 1), ("steps", "0", 0)):
        fake.client.set(key, value, write_id=MessageId(headers, sent, step))
    assert fake.client.get("hold") == b"held"
    fake.settle()
    assert fake.client.mget(["hold", "steps"]) == [b"cancelled", b"1"]


def test_write_after_a_message_is_not_held_up_by_a_cluster_that_its_session_never_used(cluster: Cluster) -> None:
    with Client(cluster.addrs, timeout=0.5) as client:
        client.set("message:fare", "399")
        Clock().follow(time.time() + 1.5, time.monotonic())
        message_headers()
        Clock.latest = None
        client.set("message:fare", "455")


def test_forks_write_beats_the_message_before_it_though_another_clusters_clock_is_ahead(cluster: Cluster) -> None:
    with Client(cluster.addrs) as client:
        client.set("message:berth", "free")
        Clock().follow(time.time() + 0.2, time.monotonic())
        held = MessageId(message_headers(), time.time(), 0)
        with Session.current().fork():
            client.set("message:berth", "cancelled")
            with fails("STALE"):
                client.set("message:berth", "held", write_id=held)
