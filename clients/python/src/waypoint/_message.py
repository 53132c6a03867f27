"""Write IDs that come from a queue's message."""

import math
from dataclasses import dataclass
from datetime import datetime

from .errors import WaypointError
from .session import Headers, Session

_MAX_STEP = 999


@dataclass(init=False)
class MessageId:
    """A write's ID that comes from a message, so that a redelivery makes the same write and undoes nothing.

    Such a write counts as made when the message was sent. It beats every write that the sender knew of, and loses to
    every later write of its key. The ID is good for 60 s after `sent`, and the write's TTL counts from then. Once
    either has run out, the write fails with BADID.

    It never loses silently to a write that the session knows of: it fails with STALE and writes nothing. Only a later
    step of the same message makes it a no-op that succeeds.

    Args:
        sent: The message's own timestamp, the same in every delivery. A number is in Unix seconds.
        step: From 0 to 999. Of the writes that one message makes to a key, the highest wins.
    """

    text: str

    def __init__(self, headers: Headers, sent: datetime | float, step: int) -> None:
        seconds = sent.timestamp() if isinstance(sent, datetime) else sent
        if not 0 < seconds < math.inf or not isinstance(step, int) or not 0 <= step <= _MAX_STEP:
            raise WaypointError(
                "INVALID", f"a message's ID needs its time, and a step from 0 to {_MAX_STEP}; got {sent} and {step}"
            )
        self.text = f"{round(seconds * 1e6)}+{step:d}@{Session.from_headers(headers).export()}"
