import json
import os
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any
from wsgiref.types import WSGIApplication

import httpx
import pytest

from waypoint import Session, WaypointError, _homes, _scope
from waypoint.httpx import Transport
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
def no_clients_of_other_tests() -> None:
    _homes._open.clear()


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


Serve = Callable[[WSGIApplication], str]


@pytest.fixture
def serve() -> Iterator[Serve]:
    from werkzeug.serving import make_server  # test_scope.py also runs where this is not installed

    servers = []

    def start(app: WSGIApplication) -> str:
        servers.append(make_server("127.0.0.1", 0, app, threaded=True))
        threading.Thread(target=servers[-1].serve_forever, args=[0.01]).start()
        return f"http://127.0.0.1:{servers[-1].server_port}"

    yield start
    for server in servers:
        server.shutdown()


@pytest.fixture(params=["requests", "httpx"])
def caller(request: pytest.FixtureRequest, fake: Fake) -> Any:
    if request.param == "requests":
        import waypoint.requests  # likewise

        return waypoint.requests.session(fake.client)
    return httpx.Client(transport=Transport(fake.client), follow_redirects=True, timeout=60)
