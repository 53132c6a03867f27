"""Looks a server's name up for Client, in a thread, since getaddrinfo has no timeout."""

import ipaddress
import os
import socket
import threading
from concurrent.futures import Future
from typing import Any

Addresses = list[tuple[Any, ...]]
"""As getaddrinfo gives them."""


class Resolver:
    """Threads share it without a lock, since a race costs one more lookup."""

    def __init__(self, host: str, port: int) -> None:
        self._host, self._port = host, port
        self._under_way: tuple[int, Future[Addresses]] | None = None  # with the process whose thread makes it
        self._last: Future[Addresses] | None = None  # the last that succeeded

    def look_up(self) -> Future[Addresses]:
        """While an earlier lookup is under way, the name server may be silent, so the last answer stands."""
        pid, lookup = self._under_way or (0, None)
        if lookup and pid == os.getpid() and not lookup.done():
            return self._last or lookup
        lookup = Future()
        if _is_address(self._host):
            self._resolve(lookup)
        else:
            threading.Thread(target=self._resolve, args=[lookup], name="waypoint-resolver", daemon=True).start()
            self._under_way = (os.getpid(), lookup)
        return lookup

    def _resolve(self, lookup: Future[Addresses]) -> None:
        try:
            addresses: Addresses = socket.getaddrinfo(self._host, self._port, 0, socket.SOCK_STREAM)
        except (OSError, UnicodeError) as error:  # the second is for a malformed name
            lookup.set_exception(error)
        else:
            lookup.set_result(addresses)
            self._last = lookup


def _is_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True
