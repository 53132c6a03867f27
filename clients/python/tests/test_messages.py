"""The stamps that tell a session's messages apart."""

import time

import pytest
from conftest import Cluster

from waypoint import MESSAGE_HEADER, Client, MessageId, message_headers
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
