"""These show bugs that are still open."""

import ssl
from pathlib import Path
from typing import Any

import pytest
from conftest import Cluster

from waypoint import Client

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
