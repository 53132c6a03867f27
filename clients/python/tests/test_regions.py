"""Which region is a client's own, when the servers that it lists first are down."""

import socket
import ssl
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from conftest import Cluster, fails
from scripted import Node, node

from waypoint import Client
from waypoint._io import finish


@pytest.fixture
def dead() -> Iterator[list[str]]:
    with socket.socket() as first, socket.socket() as second:
        first.bind(("127.0.0.1", 0))
        second.bind(("127.0.0.1", 0))
        yield [f"127.0.0.1:{sock.getsockname()[1]}" for sock in (first, second)]


@contextmanager
def node_in(region: bytes, advertised: dict[bytes, bytes]) -> Iterator[Node]:
    """A plain read there gives the region's name. `advertised` has the region of each of the cluster's addresses."""
    with node({"WP.REGION": lambda addr: [region, advertised.get(addr)], "MGET": lambda _: [region]}) as server:
        advertised[server.addr.encode()] = region
        server.answers["WP.GET"] = lambda _, token: [token, region]
        server.answers["CLUSTER"] = lambda _: [
            [0, 16383, *([b"127.0.0.1", int(addr.split(b":")[1])] for addr, its in advertised.items() if its == region)]
        ]
        yield server


def read_plainly(cache: Client, timeout: float = 60) -> object:
    """As Django's session engine does."""
    return finish(cache._commands.backend.run(["MGET", "regions:absent"], deadline=time.monotonic() + timeout))


@pytest.mark.usefixtures("session")
def test_far_region_answers_only_calls_with_a_token(dead: list[str]) -> None:
    with node_in(b"west", {}) as west, Client([*dead, west.addr], timeout=60) as cache:
        assert cache.get("regions:absent") == b"west"
        with fails("UNAVAILABLE"):
            read_plainly(cache, timeout=1)


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_no_server_stands_for_a_first_of_unknown_region(dead: list[str], host: str) -> None:
    """The first is a balancer, say, whose address no node advertises."""
    with node_in(b"west", {}) as west, Client([dead[0], f"{host}:{west.port}"]) as cache:
        while not west.count(b"WP.REGION"):
            with fails("UNAVAILABLE"):
                read_plainly(cache, timeout=1)


def test_any_server_stands_for_the_first_in_a_cluster_of_one_region(cluster: Cluster, dead: list[str]) -> None:
    keys = Path(cluster.keys)
    password, tls = (keys / "client-password").read_text().strip(), ssl.create_default_context(cafile=keys / "ca.pem")
    with Client([dead[0], cluster.secured], password=password, tls=tls) as cache:
        assert read_plainly(cache) == [None]


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_far_server_stands_for_no_first_that_the_cluster_knows(host: str) -> None:
    advertised: dict[bytes, bytes] = {}
    with node_in(b"east", advertised) as one, node_in(b"east", advertised) as two, node_in(b"west", advertised) as far:
        first, second, west = (f"{host}:{each.port}" for each in (one, two, far))
        one.paused = True
        while not far.count(b"WP.REGION"):
            with Client([first, west]) as cache, fails("UNAVAILABLE"):
                read_plainly(cache, timeout=1)
        with Client([first, west, second]) as cache:
            assert read_plainly(cache) == [b"east"]


def test_servers_tell_regions_as_the_scripted_ones_do(cluster: Cluster, dead: list[str]) -> None:
    with Client([cluster.west], timeout=60) as cache:
        assert finish(cache._commands.run(["WP.REGION", cluster.addrs[0]])) == [b"us-west", b"us-east"]
        assert finish(cache._commands.run(["WP.REGION", dead[0]])) == [b"us-west", None]


def test_servers_under_other_names_stand_in_for_each_other(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("waypoint._route._FALLBACKS", 0)  # as if the addresses in the map were out of reach
    advertised: dict[bytes, bytes] = {}
    with (
        node_in(b"east", advertised) as one,
        node_in(b"east", advertised) as two,
        Client([f"localhost:{one.port}", f"localhost:{two.port}"]) as cache,
    ):
        assert read_plainly(cache) == [b"east"]
        one.paused = True
        assert read_plainly(cache) == [b"east"]
