"""Which region is a client's own, when the servers that it lists first are down."""

import os
import signal
import socket
import ssl
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import Cluster, fails

from waypoint import Client
from waypoint._io import finish


@pytest.fixture
def dead() -> Iterator[list[str]]:
    with socket.socket() as first, socket.socket() as second:
        first.bind(("127.0.0.1", 0))
        second.bind(("127.0.0.1", 0))
        yield [f"127.0.0.1:{sock.getsockname()[1]}" for sock in (first, second)]


def read_plainly(cache: Client) -> object:
    """As Django's session engine does."""
    return finish(cache._commands.run(["MGET", "regions:absent"]))


@pytest.mark.usefixtures("session")
def test_far_region_answers_only_calls_with_a_token(cluster: Cluster, dead: list[str]) -> None:
    with Client([*dead, cluster.west], timeout=1) as cache:
        assert cache.get("regions:absent") is None
        with fails("UNAVAILABLE"):
            read_plainly(cache)


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_no_server_stands_for_a_first_of_unknown_region(cluster: Cluster, dead: list[str], host: str) -> None:
    """The first is a balancer, say, whose address no node advertises."""
    with Client([dead[0], cluster.west.replace("127.0.0.1", host)], timeout=1) as cache, fails("UNAVAILABLE"):
        read_plainly(cache)


def test_any_server_stands_for_the_first_in_a_cluster_of_one_region(cluster: Cluster, dead: list[str]) -> None:
    keys = Path(cluster.keys)
    password, tls = (keys / "client-password").read_text().strip(), ssl.create_default_context(cafile=keys / "ca.pem")
    with Client([dead[0], cluster.secured], password=password, tls=tls) as cache:
        assert read_plainly(cache) == [None]


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_far_server_stands_for_no_first_that_the_cluster_knows(cluster: Cluster, host: str) -> None:
    first, second, west = (addr.replace("127.0.0.1", host) for addr in [*cluster.addrs[:2], cluster.west])
    os.kill(cluster.pid, signal.SIGSTOP)
    try:
        # The signal takes a moment on a busy machine, and one answer would tell the client of the server's neighbours.
        while any(
            task.read_text().rpartition(") ")[2][0] != "T" for task in Path(f"/proc/{cluster.pid}/task").glob("*/stat")
        ):
            time.sleep(0.001)
        with Client([first, west], timeout=1) as cache, fails("UNAVAILABLE"):
            read_plainly(cache)
        with Client([first, west, second]) as cache:
            assert read_plainly(cache) == [None]
    finally:
        os.kill(cluster.pid, signal.SIGCONT)


def test_servers_under_other_names_stand_in_for_each_other(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("waypoint._route._FALLBACKS", 0)  # as if the addresses in the map were out of reach
    with Client([addr.replace("127.0.0.1", "localhost") for addr in cluster.addrs[:2]]) as cache:
        assert read_plainly(cache) == [None]
        os.kill(cluster.pid, signal.SIGSTOP)
        try:
            assert read_plainly(cache) == [None]
        finally:
            os.kill(cluster.pid, signal.SIGCONT)
