"""Warming the fake. The stories in clients/conformance try it on real servers."""

from typing import Any

import pytest

from waypoint import Row, Session, Source, Warmed, WaypointError
from waypoint.testing import Fake


def test_warming_loads_the_missing_keys_and_loses_to_a_delete_during_the_load() -> None:
    cache, keys = Fake().client, ["kept", "before", "during", "revised", "no row"]

    def load(source: Source, missing: list[str]) -> dict[str, tuple[str, int]]:
        assert (source, missing) == ("primary", keys[1:])
        cache.delete("during")
        return dict.fromkeys(missing[:-1], ("row", 1))

    with Session():
        cache.set("kept", "kept")
        cache.delete("before")
        cache.delete("revised", revision=2)
        assert cache.warm(iter(keys), load) == Warmed(cached=3, skipped=2)
        assert [cache.get(key) for key in keys] == [b"kept", b"row", None, None, None]


def test_a_warmed_row_loses_to_invalidations_during_its_load_and_after() -> None:
    cache = Fake().client

    def load(_: Source, missing: list[str]) -> dict[str, tuple[str, int]]:
        cache.invalidate("during")
        return dict.fromkeys(missing, ("warm", 1))

    def read(key: str) -> bytes:
        return cache.get_or_load_row(key, lambda _: ("new", 2), group=key)

    with Session():
        cache.warm(["during", "after"], load, group=lambda key: key)
        assert (read("during"), read("after")) == (b"new", b"warm")
        cache.invalidate("after")
        assert read("after") == b"new"


@pytest.mark.parametrize("options", [{}, {"ttl": 60, "age": 0}])
def test_warming_with_rows_names_the_upgrade_step(options: dict[str, Any]) -> None:
    rows: Any = (Row(key, "399") for key in ["fare"])
    with Session(), pytest.raises(WaypointError, match=r"warm\(keys, load\)"):
        Fake().client.warm(rows, **options)
