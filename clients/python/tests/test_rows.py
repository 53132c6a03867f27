"""The fake follows revisions and groups. The stories in clients/conformance try them on real servers."""

import socket
from collections.abc import Callable
from typing import Any

import pytest
from conftest import fails

from waypoint import Client, Session, Source, WaypointError, _homes
from waypoint._io import finish
from waypoint._stream import Outlet
from waypoint.testing import Fake


def load(source: Source) -> tuple[str, int]:
    return ("new", 2) if source == "primary" else ("old", 1)


def test_the_fake_refuses_a_row_below_a_known_revision() -> None:
    cache = Fake().client
    with Session():
        cache.delete("k", revision=2)
        with pytest.raises(WaypointError, match="STALE"):
            cache.get_or_load_row("k", lambda _: ("old", 1))
        assert cache.get_or_load_row("k", load, standby_lag=lambda: 0) == cache.get("k") == b"new"


def test_the_fakes_missing_row_cancels_a_slower_load_and_no_write_or_later_load() -> None:
    fake = Fake()
    cache = fake.client

    def lack(key: str, meanwhile: Callable[[], object] = str) -> str:
        def query(source: Source, _: object) -> dict[str, tuple[str, int]]:
            if source == "primary":
                with Session():
                    meanwhile()
            return {}

        with Session():
            assert cache.get_or_load_rows([key], query) == [None]
        return "held"

    with Session():
        cache.get_or_load("deleted", lambda: lack("deleted"))
        lack("filled", lambda: cache.get_or_load("filled", lambda: "held"))
        lack("set", lambda: cache.set("set", "new"))
        lack("added")
        cache.get_or_load("added", lambda: "row")
        fake.settle()
        assert cache.mget(["deleted", "filled", "set", "added"]) == [None, None, b"new", b"row"]


def test_a_fallback_is_counted_and_logged_once(caplog: pytest.LogCaptureFixture) -> None:
    caplog.set_level("WARNING", logger="waypoint")  # Celery, in another test, raises the root's level
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        with Client([f"127.0.0.1:{closed.getsockname()[1]}"]) as cache, Session():
            assert [cache.get_or_load_row(key, load, standby_lag=lambda: 0) for key in "abc"] == [b"new"] * 3
            assert cache.fallbacks == 3
    assert [record.name for record in caplog.records if "UNAVAILABLE" in record.getMessage()] == ["waypoint"]


def test_text_that_is_no_ttl_or_no_key_is_invalid(fake: Fake) -> None:
    ttl: Any = "2"
    with Session():
        with fails("INVALID"):
            fake.client.get_or_load("k", lambda: "v", ttl)
        with fails("INVALID"):
            fake.client.get("cut:\ud83c")


def test_two_fakes_keep_their_pasts_apart() -> None:
    fares, profiles = Fake().client, Fake().client
    with Session():
        fares.set("fare", "399")
        profiles.set("name", "Ada")
        assert (fares.get("fare"), profiles.get("name")) == (b"399", b"Ada")
    with Session():
        profiles.set("last seen", "today")
        profiles.set("seat", "aisle")
        assert fares.get("fare") is None
    with Session():
        fares.set("fare", "480")
        assert profiles.get("last seen") is None


def test_the_fake_asks_the_primary_when_revisions_leave_a_row_in_doubt(fake: Fake) -> None:
    cache = fake.client
    with Session():
        cache.delete("long ago")
        fake.advance(61)
        cache.set("overtaken", "new", revision=2)
        cache.delete("deleted")
        cache.delete("set late")
        cache.set("trusted", "set")
        for key in ("overtaken", "set late"):
            cache.set(key, "set", revision=1)
        for key in ("overtaken", "deleted", "set late"):
            assert cache.get_or_load_row(key, load, standby_lag=lambda: 0) == cache.get(key) == b"new"
        assert [cache.get_or_load_row(key, load, standby_lag=lambda: 0) for key in ("trusted", "long ago")] == [
            b"set",
            b"old",
        ]


def test_a_standby_whose_lag_is_not_reported_is_not_used() -> None:
    with Session():
        assert Fake().client.get_or_load_row("k", load) == b"new"


def test_the_fake_breaks_off_a_stream_whose_sender_has_since_fallen_back() -> None:
    cache, session = Fake().client, Session()
    outlet = Outlet(session, _homes.blocking, cache._commands)
    finish(outlet.open())
    cache.using(session).set("fare", "399")
    finish(outlet.settle())
    session.merge("db-0000000000000001")
    with pytest.raises(WaypointError, match="LATEWRITE"):
        finish(outlet.settle())


def test_the_fake_caches_an_absence_until_it_expires_or_is_invalidated() -> None:
    fake, loads = Fake(), []
    cache = fake.client.using(Session())

    def no_row(source: Source) -> tuple[str, int]:
        loads.append(source)
        raise WaypointError("NOROW", "no such fare")

    def read() -> int:
        with pytest.raises(WaypointError, match="NOROW"):
            cache.get_or_load_row("fare", no_row, absent_ttl=3600, group="BA")
        assert cache.get("fare") is None
        return len(loads)

    assert read() == 1
    fake.advance(3599)
    assert read() == 1
    fake.advance(60)
    assert read() == 2
    cache.invalidate("BA")
    assert read() == 3
