"""Resets a connection whose closing would end a body as if that were whole, as in HTTP/1.0 and under uWSGI.

Neither WSGI nor ASGI has a way, so this knows the servers that show their sockets. Only TCP can be reset.
"""

import os
import socket
import struct
import sys
from collections.abc import Mapping
from contextlib import suppress
from typing import Any


def reset_wsgi(environ: Mapping[str, Any]) -> None:
    connection = environ.get("gunicorn.socket") or environ.get("werkzeug.socket")
    if "uwsgi.version" in environ:
        _reset(sys.modules["uwsgi"].connection_fd())
    elif connection and environ.get("SERVER_PROTOCOL") == "HTTP/1.0":
        _reset(connection.fileno())


def reset_asgi(scope: Mapping[str, Any], send: object) -> None:
    transport = getattr(getattr(send, "__self__", None), "transport", None)  # uvicorn's
    if transport and scope.get("http_version") == "1.0" and (connection := transport.get_extra_info("socket")):
        with suppress(OSError):  # the caller has left
            _close_with_reset(connection)
        transport.abort()


def _close_with_reset(connection: socket.socket) -> None:
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


def _reset(fd: int) -> None:
    """The server would shut the socket down before it closed it. So it is left an unconnected one in its place."""
    with suppress(OSError), socket.socket(fileno=os.dup(fd)) as connection, socket.socket() as unconnected:
        _close_with_reset(connection)
        os.dup2(unconnected.fileno(), fd, inheritable=False)
