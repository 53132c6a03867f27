"""Resets a connection whose closing would end a body as if that were whole, as in HTTP/1.0 and under uWSGI.

Neither WSGI nor ASGI has a way, so this knows the servers that show their sockets. Only TCP can be reset.
"""

import asyncio
import os
import socket
import struct
import sys
from collections.abc import Iterable, Mapping
from contextlib import suppress
from typing import Any


def reset_wsgi(environ: Mapping[str, Any]) -> None:
    connection = environ.get("gunicorn.socket") or environ.get("werkzeug.socket")
    if "uwsgi.version" in environ:
        _reset(sys.modules["uwsgi"].connection_fd())
    elif connection and environ.get("SERVER_PROTOCOL") == "HTTP/1.0":
        _reset(connection.fileno())


def reset_asgi(scope: Mapping[str, Any], *channels: object) -> None:
    transport = _transport_of(scope, channels) if scope.get("http_version") == "1.0" else None
    if transport and (connection := transport.get_extra_info("socket")):
        with suppress(OSError):  # the caller has left
            _close_with_reset(connection)
        transport.abort()


def _transport_of(scope: Mapping[str, Any], channels: Iterable[object]) -> Any:
    """`receive`, `send` and a request's task are methods of what has it. Other middleware may wrap the first two."""
    owners = [getattr(channel, "__self__", None) for channel in channels]
    owners += [getattr(owner, "protocol", None) for owner in owners]  # in gunicorn
    owners += _uvicorns_request(scope)
    transports = (getattr(owner, "transport", None) for owner in owners)
    return next((transport for transport in transports if hasattr(transport, "get_extra_info")), None)


def _uvicorns_request(scope: Mapping[str, Any]) -> list[object]:
    """The one whose scope this is. A copy of a scope is known by a member that it shares with no other request's."""
    running: list[Any] = []
    with suppress(RuntimeError):  # the server runs on trio
        for task in asyncio.all_tasks():
            frame = getattr(task.get_coro(), "cr_frame", None)
            owner = frame.f_locals.get("self") if frame and frame.f_code.co_name == "run_asgi" else None
            if isinstance(getattr(owner, "scope", None), Mapping):
                running.append(owner)
    for name in ("client", "asgi"):
        sharing = [owner for owner in running if scope.get(name) and owner.scope.get(name) is scope[name]]
        if len(sharing) == 1:
            return sharing
    return [owner for owner in running if owner.scope is scope]


def _close_with_reset(connection: socket.socket) -> None:
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


def _reset(fd: int) -> None:
    """The server would shut the socket down before it closed it. So it is left an unconnected one in its place."""
    with suppress(OSError), socket.socket(fileno=os.dup(fd)) as connection, socket.socket() as unconnected:
        _close_with_reset(connection)
        os.dup2(unconnected.fileno(), fd, inheritable=False)
