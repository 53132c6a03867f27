"""Write IDs that come from a queue's message."""

import base64
import math
import re
from dataclasses import dataclass
from datetime import datetime

from .errors import WaypointError
from .session import Headers, copies_of, pairs_of

MESSAGE_HEADER = "waypoint-message"
"""The name of the stamp that `message_headers` gives a message."""

NO_STAMP = "none"
"""Stands in for a stamp that could not be had, and voids any that was copied from another message.

With "-" and a time in microseconds, it voids only those up to that time.
"""

_MAX_STEP = 999
_FIRST_STAMP = re.compile(r"m([A-Za-z0-9_-]{32})(\.|$)")
_VOID = re.compile(rf"{NO_STAMP}(?:-([0-9]{{1,18}}))?")
_STAMP = re.compile(r"[A-Za-z0-9_.-]{1,200}")


@dataclass(init=False)
class MessageId:
    """A write's ID that comes from a message, so that a redelivery makes the same write and undoes nothing.

    Such a write counts as made when a server stamped the message for `message_headers`. It beats every write that the
    sender knew of, and loses to every later write of its key. The ID is good for 60 s from the stamp, and the write's
    TTL counts from then. Once either has run out, or if the message has no stamp, the error is BADID.

    It never loses silently to a write that the session knows of: it fails with STALE and changes no value. Only a later
    step of the same message makes it a no-op that succeeds.

    Args:
        sent: The queue's timestamp. It may be left out, since only the stamp dates a message.
        step: From 0 to 999, and required. Of the writes that one message makes to a key, the highest wins.
    """

    text: str

    def __init__(self, headers: Headers, sent: datetime | float | None = None, step: int | None = None) -> None:
        if not isinstance(step, int) or not 0 <= step <= _MAX_STEP:
            raise WaypointError("INVALID", f"write MessageId(headers, step=N) with N from 0 to {_MAX_STEP}; got {step}")
        fields = [(name, each) for name, value in pairs_of(headers) for each in _listed(value)]
        stamp = own_stamp(copies_of(MESSAGE_HEADER, fields))
        if stamp is None:
            raise WaypointError(
                "BADID",
                "the message has no stamp; send it with `cache.message_headers()`, and drain older messages first",
            )
        if not _STAMP.fullmatch(stamp):
            raise WaypointError("INVALID", f"the {MESSAGE_HEADER} header is damaged")
        self.text = f"{stamp}+{step:d}"


def own_stamp(copies: list[str]) -> str | None:
    """A message whose headers were copied may have an earlier one's stamp beside its own."""
    latest = max(reversed(copies), key=_time_of, default=NO_STAMP)
    return None if _VOID.fullmatch(latest) else latest


def _listed(value: object) -> list[object]:
    return list(value) if isinstance(value, list | tuple) else [value]


def _time_of(stamps: str) -> float:
    """That of the first stamp, after its cluster."""
    if void := _VOID.fullmatch(stamps):
        return int(void[1]) + 0.5 if void[1] else math.inf
    first = _FIRST_STAMP.match(stamps)
    return int.from_bytes(base64.urlsafe_b64decode(first[1])[4:12], "little") if first else 0
