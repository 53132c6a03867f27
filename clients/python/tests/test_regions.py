"""Which region is a client's own, when the servers that it lists first are down."""

import os
import signal
import socket
from collections.abc import Iterator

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


def test_second_server_stands_for_an_unknown_first(cluster: Cluster, dead: list[str]) -> None:
    with Client([dead[0], cluster.addrs[1], cluster.west]) as cache:
        assert read_plainly(cache) == [None]


def test_far_server_stands_for_no_first_that_the_cluster_knows(cluster: Cluster) -> None:
    os.kill(cluster.pid, signal.SIGSTOP)
    try:
        with Client([cluster.addrs[0], cluster.west], timeout=1) as cache, fails("UNAVAILABLE"):
            read_plainly(cache)
        with Client([cluster.addrs[0], cluster.west, cluster.addrs[1]]) as cache:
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
