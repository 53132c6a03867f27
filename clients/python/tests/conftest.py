import json
import os
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

import pytest

from waypoint import Session, WaypointError, _scope
from waypoint._clock import Clock
from waypoint.testing import Fake


@dataclass
class Cluster:
    addrs: list[str]
    pid: int
    """The first server's process."""
    west: str
    """A server of the other region."""
    secured: str
    """A server of another cluster, which uses the keys in the directory `keys`."""
    keys: str


@pytest.fixture
def cluster() -> Cluster:
    assert "WAYPOINT_TEST" in os.environ, "run these tests with: go test ./clients/python"
    return Cluster(**json.loads(os.environ["WAYPOINT_TEST"]))


@pytest.fixture
def session() -> Iterator[Session]:
    with Session() as session:
        yield session


@pytest.fixture(autouse=True)
def no_clocks_of_other_tests() -> None:
    Clock.followed.clear()


@pytest.fixture(autouse=True)
def leaves_no_session_behind() -> Iterator[None]:
    """The test that leaks one fails, and not a later test."""
    before = _scope._top.set(None)
    yield
    left = _scope._top.get()
    _scope._top.reset(before)
    assert left is None


@pytest.fixture
def no_hedging(monkeypatch: pytest.MonkeyPatch) -> None:
    """A client sends no copy of a command, however late its answer is."""
    monkeypatch.setattr("waypoint._connection._SILENT_AFTER", 3600)


@pytest.fixture
def fake() -> Fake:
    return Fake()


@contextmanager
def fails(code: str) -> Iterator[None]:
    with pytest.raises(WaypointError) as caught:
        yield
    assert caught.value.code == code, caught.value
