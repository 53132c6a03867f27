"""Resets a connection whose closing would end a body as if that were whole, as in HTTP/1.0 and under uWSGI.

Neither WSGI nor ASGI has a way, so this knows the servers that show their sockets. Only TCP can be reset, so a Unix
socket is kept open until its caller gives up.
"""

import asyncio
import os
import select
import socket
import struct
import sys
import traceback
from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from types import FrameType
from typing import Any

_MAX_KEPT = 256  # a quarter of a process's usual limit of files
_kept: deque[socket.socket] = deque()


def reset_wsgi(environ: Mapping[str, Any]) -> None:
    connection = environ.get("gunicorn.socket") or environ.get("werkzeug.socket")
    if "uwsgi.version" in environ:
        _reset(sys.modules["uwsgi"].connection_fd())
    elif connection and environ.get("SERVER_PROTOCOL") == "HTTP/1.0":
        _reset(connection.fileno())


def reset_asgi(scope: Mapping[str, Any], *channels: object) -> None:
    transport = _transport_of(scope, channels) if scope.get("http_version") == "1.0" else None
    if transport and (connection := transport.get_extra_info("socket")):
        with suppress(OSError), socket.socket(fileno=os.dup(connection.fileno())) as own:  # the caller may have left
            _deny_an_end(own)
        transport.abort()


def _transport_of(scope: Mapping[str, Any], channels: Iterable[object]) -> Any:
    """`receive`, `send` and a request's task are methods of what has it. Other middleware may wrap the first two."""
    owners = [getattr(channel, "__self__", None) for channel in channels]
    owners += [getattr(owner, "protocol", None) for owner in owners]  # in gunicorn
    owners += _owners_of(scope)
    transports = (getattr(owner, "transport", None) for owner in owners)
    return next((transport for transport in transports if hasattr(transport, "get_extra_info")), None)


def _owners_of(scope: Mapping[str, Any]) -> list[object]:
    """A copy of a scope is known by a member that it shares with just one request's."""
    running = list(_running_requests())
    for name in ("client", "asgi"):
        sharing = [owner for owner, its in running if scope.get(name) and its.get(name) is scope[name]]
        if len(sharing) == 1:
            return sharing
    return [owner for owner, its in running if its is scope]


def _running_requests() -> Iterator[tuple[object, Mapping[str, Any]]]:
    """What serves each of uvicorn's and gunicorn's requests, and its scope."""
    with suppress(RuntimeError):  # the server runs on trio
        for task in asyncio.all_tasks():
            call: Any = task.get_coro()
            while frame := getattr(call, "cr_frame", None):
                if frame.f_code.co_name in ("run_asgi", "_handle_http_request"):
                    yield from _request_in(frame)
                call = call.cr_await
    # A running coroutine does not say what it awaits.
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_code.co_name == "_handle_http_request":
            yield from _request_in(frame)


def _request_in(frame: FrameType) -> Iterator[tuple[object, Mapping[str, Any]]]:
    owner = frame.f_locals.get("self")
    scope = frame.f_locals.get("scope") or getattr(owner, "scope", None)
    if isinstance(scope, Mapping):
        yield owner, scope


def _deny_an_end(connection: socket.socket) -> None:
    if connection.family in (socket.AF_INET, socket.AF_INET6):
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        return
    with suppress(IndexError):  # another thread has the rest
        for _ in range(len(_kept)):
            earlier = _kept.popleft()
            if len(_kept) + 1 >= _MAX_KEPT or _has_hung_up(earlier):
                earlier.close()
            else:
                _kept.append(earlier)
    _kept.append(connection.dup())


def _has_hung_up(connection: socket.socket) -> bool:
    poll = select.poll()
    poll.register(connection, select.POLLHUP)
    return bool(poll.poll(0))


def _reset(fd: int) -> None:
    """The server would shut the socket down before it closed it. So it is left an unconnected one in its place."""
    with suppress(OSError), socket.socket(fileno=os.dup(fd)) as connection, socket.socket() as unconnected:
        _deny_an_end(connection)
        os.dup2(unconnected.fileno(), fd, inheritable=False)
