import ssl
from pathlib import Path

import pytest
from conftest import Cluster, fails

from waypoint import MESSAGE_HEADER, Client, Session, WaypointError, _homes
from waypoint._cookie import Browser
from waypoint._io import finish
from waypoint._stream import Outlet, renewer


def test_outage_of_an_unused_cluster_stops_no_message_or_stream(
    cluster: Cluster, session: Session, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def refuse(*_: object) -> str:
        raise WaypointError("UNAVAILABLE", "the cluster is down")

    tls = ssl.create_default_context(cafile=Path(cluster.keys, "ca.pem"))
    password = Path(cluster.keys, "client-password").read_text().strip()
    with (
        Client([cluster.secured], several_clusters=True, tls=tls, password=password, timeout=60) as unused,
        Client(cluster.addrs, several_clusters=True, timeout=60) as used,
    ):
        monkeypatch.setattr(unused._commands, "stamp", refuse)
        monkeypatch.setattr(unused._commands, "pin", refuse)
        finish((outlet := Outlet(session, _homes.blocking)).open())
        assert used.message_headers()[MESSAGE_HEADER].startswith("m")
        with fails("UNAVAILABLE"):
            unused.message_headers()
        used.set("beside an outage", "v")
        finish(outlet.settle())
        unused.get("beside an outage")
        with fails("LATEWRITE"):
            finish(outlet.settle())


@pytest.mark.parametrize("stream", [False, True])
def test_mark_that_one_cluster_has_resolved_is_no_regions(stream: bool) -> None:
    mark = "open-but-38f4f757"
    session = Session.from_token(f"new.{mark}")
    [(_, cookie)] = Browser(session, "GET", "", None, "").cookies([], session.export().split("."), stream)
    assert cookie.startswith(f"wp.{mark}=1; Path=/; Max-Age=60;")
    assert renewer(session, session.export()) is None


def test_only_a_value_in_its_own_cluster_ends_the_fallback(cluster: Cluster, session: Session) -> None:
    tls = ssl.create_default_context(cafile=Path(cluster.keys, "ca.pem"))
    password = Path(cluster.keys, "client-password").read_text().strip()
    with (
        Client([cluster.secured], several_clusters=True, tls=tls, password=password, timeout=60) as rows,
        Client(cluster.addrs, several_clusters=True, timeout=60) as holds,
    ):
        rows.using(Session()).get("a row")
        holds.set("a value in one cluster", "v")
        assert [each._commands.needs_cache(session) for each in (holds, rows)] == [True, False]
