"""Looks a server's name up in a thread, since getaddrinfo has no timeout."""

import ipaddress
import os
import socket
import threading
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import Any

Addresses = list[tuple[Any, ...]]
"""As getaddrinfo gives them."""


class Lookup:
    """A future with no lock, since a signal's exception could leave that held, and hang every other thread."""

    def __init__(self, outcome: Addresses | Exception | None = None) -> None:
        self._outcome = outcome
        self._callbacks: deque[Callable[[], None]] = deque()

    def done(self) -> bool:
        return self._outcome is not None

    def result(self) -> Addresses:
        if isinstance(self._outcome, Exception):
            raise self._outcome
        assert self._outcome is not None
        return self._outcome

    def when_done(self, callback: Callable[[], None]) -> None:
        self._callbacks.append(callback)
        if self._outcome is not None:
            self.end(self._outcome)

    def end(self, outcome: Addresses | Exception) -> None:
        self._outcome = outcome
        with suppress(IndexError):
            while True:
                self._callbacks.popleft()()


class Resolver:
    """Threads share it without a lock, since a race costs one more lookup."""

    def __init__(self, host: str, port: int) -> None:
        self._host, self._port = host, port
        self._under_way: tuple[int, Lookup] | None = None  # with the process whose thread makes it
        self._last: Lookup | None = None  # the last that succeeded

    def look_up(self, moved: bool) -> Lookup:
        """The last answer stands while a new one is sought, unless the server may have moved.

        It stands then too if an earlier lookup is still under way, since the name server may be silent.
        """
        pid, lookup = self._under_way or (0, None)
        if lookup and pid == os.getpid() and not lookup.done():
            return self._last or lookup
        lookup = Lookup()
        if _is_address(self._host):
            self._resolve(lookup)
        else:
            threading.Thread(target=self._resolve, args=[lookup], name="waypoint-resolver", daemon=True).start()
            self._under_way = (os.getpid(), lookup)
        return lookup if moved else self._last or lookup

    def _resolve(self, lookup: Lookup) -> None:
        try:
            addresses: Addresses = socket.getaddrinfo(self._host, self._port, 0, socket.SOCK_STREAM)
        except (OSError, UnicodeError) as error:  # the second is for a malformed name
            lookup.end(error)
        else:
            self._last = Lookup(addresses)
            lookup.end(addresses)


def _is_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True
