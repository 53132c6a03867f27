"""Write IDs that come from a queue's message."""

import math
import re
import time
from dataclasses import dataclass
from datetime import datetime

from ._clock import cluster_now
from .errors import WaypointError
from .session import HEADER, Headers, Session, copies_of, pairs_of

MESSAGE_HEADER = "waypoint-message"
"""The name of the stamp that `message_headers` gives a message."""

_MAX_STEP = 999
_RECOUNT_AFTER = 64  # half of the counts that servers tell apart
_STAMP_REACH = 2.0  # the furthest that a stamp dates a message after the queue's timestamp
_STAMP = re.compile(r"[1-9][0-9]{0,17}-[0-9]{1,18}")


def message_headers(session: Session | None = None) -> dict[str, str]:
    """The headers for an outgoing message: the token, and a stamp that tells it from the session's other messages.

    Call it for each message. The session is by default the current one.
    """
    session = session or Session.current()
    token = session.export()
    with session._lock:
        # The time orders messages, unless their token is ahead of it. The count then does, among those of one token.
        micros, count, last_token = session._stamp
        count = 1 if count >= _RECOUNT_AFTER and token != last_token else count + 1
        micros = max(micros + 1, int(cluster_now() * 1e6))
        session._stamp, session._stamped_at = (micros, count, token), time.monotonic()
    return {HEADER: token, MESSAGE_HEADER: f"{micros}-{count}"}


def last_sent(session: Session) -> tuple[float, float]:
    """What the session's next write must follow, or lose to its last message.

    The stamp may be by another cluster's clock, or by the wall clock before any client has asked a server.
    """
    return (session._stamp[0] + 1) / 1e6, session._stamped_at + _STAMP_REACH


@dataclass(init=False)
class MessageId:
    """A write's ID that comes from a message, so that a redelivery makes the same write and undoes nothing.

    Such a write counts as made when the message was sent. It beats every write that the sender knew of, and loses to
    every later write of its key. The ID is good for 60 s after `sent`, and the write's TTL counts from then. Once
    either has run out, the write fails with BADID.

    It never loses silently to a write that the session knows of: it fails with STALE and changes no value. Only a later
    step of the same message makes it a no-op that succeeds.

    Send the message with `message_headers`. Without its stamp, a time in whole milliseconds may be another message's
    too. A later step that the session knows of then gives STALE as well, and a redelivered delete drops what was
    filled since.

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
        pairs = pairs_of(headers)
        stamps = sorted(stamp for copy in copies_of(MESSAGE_HEADER, pairs) for stamp in copy.split("."))
        if stamps and not _STAMP.fullmatch(stamps[-1]):
            raise WaypointError("INVALID", f"the {MESSAGE_HEADER} header is damaged")
        stamp = f":{stamps[-1]}" if stamps else ""
        self.text = f"{round(seconds * 1e6)}+{step:d}{stamp}@{Session.from_headers(pairs).export()}"
