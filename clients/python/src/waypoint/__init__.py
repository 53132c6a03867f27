"""Waypoint's Python client.

Make one Client or AsyncClient for the process, and run each task in a Session. The modules wsgi, asgi,
requests, httpx and celery carry the session from one service to the next.
"""

from ._commands import Call, Change
from ._load import Source
from ._message import MESSAGE_HEADER, MessageId
from ._stamps import message_headers
from ._warm import Row, Warmed
from ._watch import Event
from .client import AsyncClient, Client
from .errors import WaypointError
from .session import HEADER, Session

__all__ = [
    "HEADER",
    "MESSAGE_HEADER",
    "AsyncClient",
    "Call",
    "Change",
    "Client",
    "Event",
    "MessageId",
    "Row",
    "Session",
    "Source",
    "Warmed",
    "WaypointError",
    "message_headers",
]
