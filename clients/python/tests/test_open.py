"""These show bugs that are still open."""

import ssl
from pathlib import Path
from typing import Any

import pytest
from conftest import Cluster

from waypoint import MESSAGE_HEADER, Client, MessageId, WaypointError
from waypoint.testing import Fake

pytestmark = pytest.mark.usefixtures("session")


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


@pytest.mark.xfail(
    reason="every open cluster must stamp a message and pin a stream, whether the session uses it or not"
)
def test_outage_of_an_unused_cluster_stops_no_message(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    async def refuse(*_: object) -> str:
        raise WaypointError("UNAVAILABLE", "the cluster is down")

    tls = ssl.create_default_context(cafile=Path(cluster.keys, "ca.pem"))
    password = Path(cluster.keys, "client-password").read_text().strip()
    with (
        Client(cluster.addrs, several_clusters=True) as used,
        Client([cluster.secured], several_clusters=True, tls=tls, password=password) as unused,
    ):
        monkeypatch.setattr(unused._commands, "stamp", refuse)
        used.message_headers()


@pytest.mark.xfail(reason='"none" has no time, so it voids every stamp beside it')
def test_message_keeps_its_stamp_beside_one_that_an_earlier_message_lacked(fake: Fake) -> None:
    MessageId([(MESSAGE_HEADER, "none"), *fake.client.message_headers().items()], step=0)
