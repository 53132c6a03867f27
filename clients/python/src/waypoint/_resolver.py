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

    def look_up(self, moved: bool) -> Future[Addresses]:
        """The last answer stands while a new one is sought, unless the server may have moved.

        It stands then too if an earlier lookup is still under way, since the name server may be silent.
        """
        pid, lookup = self._under_way or (0, None)
        if lookup and pid == os.getpid() and not lookup.done():
            return self._last or lookup
        lookup = Future()
        if _is_address(self._host):
            self._resolve(lookup)
        else:
            threading.Thread(target=self._resolve, args=[lookup], name="waypoint-resolver", daemon=True).start()
            self._under_way = (os.getpid(), lookup)
        return lookup if moved else self._last or lookup

    def _resolve(self, lookup: Future[Addresses]) -> None:
        try:
            addresses: Addresses = socket.getaddrinfo(self._host, self._port, 0, socket.SOCK_STREAM)
        except (OSError, UnicodeError) as error:  # the second is for a malformed name
            lookup.set_exception(error)
        else:
            last: Future[Addresses] = Future()
            last.set_result(addresses)
            self._last = last
            lookup.set_result(addresses)


def _is_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True
