"""Keeps a compare-and-set from starving. From another region it would lose every race to callers in the key's home."""

import time
from contextlib import suppress
from typing import Self

from ..client import Client
from ..errors import WaypointError

_PATIENCE = 0.02  # of a caller that keeps losing
_LONGEST = 0.75  # of a plea, and of a newcomer's wait: a few trips between any two regions
_LONGEST_MS = round(_LONGEST * 1000)
_POLL = 0.005


class Turn:
    """A caller that keeps losing sets a second key, its plea, and newcomers wait while that is there.

    Those already under way go on, and one of them wins each race, so all soon end. No value depends on the plea.
    It says when its caller began, and the earliest keeps it. Otherwise slow callers at home would take turns to end it.
    """

    def __init__(self, client: Client, name: str) -> None:
        self._client, self._name = client, name
        self._plea = name + "\0turn"  # it has the key's prefix, and so its home
        self._began = b"%020d" % time.time_ns()
        self._plead_at = 0.0
        self._pleaded = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        if self._pleaded:
            with suppress(WaypointError):  # it expires
                self._client.do(self._plea, "DELIFEQ", self._began)

    def wait(self) -> bytes | None:
        """Returns the key's value as this region has it."""
        deadline = time.monotonic() + _LONGEST
        while True:
            stored, plea = self._client.mget([self._name, self._plea])
            if plea is None or time.monotonic() > deadline:
                self._plead_at = time.monotonic() + _PATIENCE
                return stored
            time.sleep(_POLL)

    def lost(self) -> None:
        if time.monotonic() > self._plead_at:
            with suppress(WaypointError):
                self._plead()

    def _plead(self) -> None:
        expected = self._began if self._pleaded else None
        found = self._set_plea(b"IFEQ", expected) if expected else self._set_plea(b"NX")
        self._pleaded = found is None or found >= self._began
        if self._pleaded and found != expected:
            self._set_plea()

    def _set_plea(self, *condition: bytes) -> bytes | None:
        """Returns the plea that was there."""
        found: bytes | None = self._client.do(self._plea, "SET", self._began, *condition, "GET", "PX", _LONGEST_MS)
        return found
