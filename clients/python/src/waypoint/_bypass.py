"""A session that has the database's word on a key, which the cache lacks, must not get an older row from the cache.

That word may be a row that the cache did not take, or an absence that it did not. So the token gains a part, "db-" and
16 hex digits, with a bit for each such key. A server takes that into the token, and answers read-through calls for
those keys with a miss until it has a newer row.
"""

import hashlib
import logging
import math
import threading
import time

from ._group import GROUP_PREFIX
from ._locks import locked
from ._token import BYPASS
from .errors import WaypointError
from .session import Session

_WARN_EVERY = 10.0  # an outage makes a fallback of every read


class Fallbacks:
    """Counts the rows that callers were given and that the cache did not take."""

    def __init__(self) -> None:
        self.count = 0
        self._warn_at = -math.inf
        self._lock = threading.RLock()

    def note(self, key: bytes, cause: WaypointError) -> None:
        """Tells the operator, and the current session."""
        if key.startswith(GROUP_PREFIX.encode()):
            return
        mark(key)
        if not self._count_one():
            return
        told = cause.code if cause.code == "NOPERM" else cause  # that text quotes the key
        logging.getLogger("waypoint").warning(
            "rows are coming from the database without being cached (%d so far): %s", self.count, told
        )

    @locked
    def _count_one(self) -> bool:
        """Returns whether a warning is due."""
        self.count += 1
        if due := time.monotonic() >= self._warn_at:
            self._warn_at = time.monotonic() + _WARN_EVERY
        return due


def bypassed_keys(tokens: list[str]) -> int:
    """The bits of those parts that no server has yet taken in."""
    keys = 0
    for found in filter(None, map(BYPASS.fullmatch, tokens)):
        keys |= int(found[1], 16)
    return keys


def mark(key: bytes) -> None:
    if key.startswith(GROUP_PREFIX.encode()):
        return
    session = Session.current()
    session._bypasses += 1
    parts = list(filter(BYPASS.fullmatch, session._branches()))
    keys = bypassed_keys(parts) | 1 << hashlib.sha256(key).digest()[0] % 64
    session._advance(parts, f"db-{keys:016x}")


def is_marked(session: Session) -> bool:
    return any(token.startswith("d") or ".d" in token for token in session._branches())
