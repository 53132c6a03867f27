import json
import os
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

import pytest

from waypoint import Session, WaypointError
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


@pytest.fixture
def fake() -> Fake:
    return Fake()


@contextmanager
def fails(code: str) -> Iterator[None]:
    with pytest.raises(WaypointError) as caught:
        yield
    assert caught.value.code == code, caught.value
