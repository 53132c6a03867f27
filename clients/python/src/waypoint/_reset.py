"""Breaks off a response whose body ends where its connection does, as in HTTP/1.0 and under servers without chunks.

If the application only raised, the server would close the connection, and the caller would take the body for whole.
Neither WSGI nor ASGI has a name for the connection, so such a stream begins only under a server that shows it.
"""

import asyncio
import logging
import os
import select
import socket
import struct
import sys
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from functools import partial
from typing import Any

from .errors import WaypointError

Reset = Callable[[], None]

_CALLER_CHECK = 0.2  # seconds


def reset_in_wsgi(environ: Mapping[str, Any], start_response: object) -> Reset | None:
    """What breaks off a stream that has no length, unless raising is enough."""
    if "uwsgi.version" in environ:
        uwsgi = sys.modules["uwsgi"]
        if {"http", "https"} & uwsgi.opt.keys():
            raise WaypointError(
                "UNSUPPORTED",
                "uWSGI's router would make this stream look complete if it were broken off; "
                "use --http-socket or --https-socket in place of --http or --https, or set Content-Length",
            )
        return partial(_take_away, uwsgi.connection_fd())
    if "werkzeug.socket" in environ and not (environ["wsgi.multithread"] or environ["wsgi.multiprocess"]):
        return partial(_take_away, environ["werkzeug.socket"].fileno())  # only with those does it use chunks
    if str(environ.get("SERVER_SOFTWARE")).startswith(
        "WSGIServer/"
    ):  # wsgiref, as in Django's runserver, has no chunks
        if output := getattr(getattr(start_response, "__self__", None), "stdout", None):
            return partial(_take_away, output.fileno())
        raise _hidden()
    if environ.get("SERVER_PROTOCOL") != "HTTP/1.0":
        return None
    if connection := environ.get("gunicorn.socket") or environ.get("werkzeug.socket"):
        return partial(_take_away, connection.fileno())
    raise _hidden()


def unended_in_granian(parts: Iterator[bytes], lacks_length: Callable[[], bool]) -> Iterator[bytes]:
    """Granian ends a body properly after an exception, and hides the connection. So this outwaits the caller.

    Granian sends nothing for an empty part, but finds out by it that the caller has left.
    """
    try:
        yield from parts
    except WaypointError as error:
        if error.code != "LATEWRITE" or not lacks_length():
            raise
        logging.getLogger("waypoint").error("a stream is left unended: %s", error)
        while True:
            yield b""
            time.sleep(_CALLER_CHECK)


def _daphnes(reactor: Any, server_class: type) -> set[Any]:
    """Nothing leads from a request to its server, but that always has a timer."""
    owners = (getattr(call.func, "__self__", None) for call in reactor.getDelayedCalls())
    return {owner for owner in owners if isinstance(owner, server_class)}


def _request_in_daphne(scope: Mapping[str, Any], send: Any) -> Any:
    """Middleware further out may have wrapped `send`. Each request's scope still has objects that no other's has."""
    if _is_daphnes(send):
        return send.args[0]
    reactor, module = sys.modules.get("twisted.internet.reactor"), sys.modules.get("daphne.server")
    if not (module and getattr(reactor, "running", False)):
        return None
    address = scope.get("server")  # there is none on a Unix socket
    name, own = ("server_addr", address) if address else ("path", scope.get("raw_path"))
    requests = [request for server in _daphnes(reactor, module.Server) for request in server.connections]
    found = [each for each in requests if getattr(each, name, None) is own and getattr(each, "channel", None)]
    if len(found) > 1:
        raise WaypointError(
            "UNSUPPORTED",
            "Daphne would make this stream look complete if it were broken off, since outer middleware hides the "
            "connection; put Waypoint's middleware outermost, or set Content-Length",
        )
    return found[0] if found else None


def _is_daphnes(send: Any) -> bool:
    return type(send) is partial and bool(send.args) and type(send.args[0]).__module__.startswith("daphne.")


def reset_in_asgi(scope: Mapping[str, Any], receive: object, send: Any) -> Reset | None:
    """The same. In uvicorn `receive` is a method of what has the transport, and in gunicorn of that one's helper."""
    if request := _request_in_daphne(scope, send):
        return partial(_abort_in_daphne, request)  # after an exception it would wait, and then end the body
    if scope["type"] != "http" or scope.get("http_version") != "1.0":
        return None
    owner = getattr(receive, "__self__", None)
    transport: Any = getattr(getattr(owner, "protocol", owner), "transport", None)
    if hasattr(transport, "get_extra_info"):
        return partial(_abort, transport)
    raise _hidden()


def _hidden() -> WaypointError:
    return WaypointError(
        "UNSUPPORTED",
        "without chunks, a caller could not tell if this stream were broken off, since the server or outer middleware "
        "hides the connection; use HTTP/1.1 (in nginx, `proxy_http_version 1.1`), or set Content-Length",
    )


def _take_away(fd: int) -> None:
    """The server would shut the socket down before it closed it. So it is left an unconnected one in its place."""
    _deny_an_end(fd)
    with socket.socket() as unconnected:
        os.dup2(unconnected.fileno(), fd, inheritable=False)


def _abort(transport: asyncio.Transport) -> None:
    if not transport.is_closing():
        _deny_an_end(transport.get_extra_info("socket").fileno())
        transport.abort()


def _abort_in_daphne(request: Any) -> None:
    if request.channel:  # else the caller has left
        request.transport.abortConnection()


def _deny_an_end(fd: int) -> None:
    with suppress(OSError), socket.socket(fileno=os.dup(fd)) as connection:  # the caller may have left
        if connection.family in (socket.AF_INET, socket.AF_INET6):
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        else:  # only TCP has resets
            threading.Thread(target=_keep_until_caller_leaves, args=[connection.dup()], daemon=True).start()


def _keep_until_caller_leaves(connection: socket.socket) -> None:
    with connection:
        poll = select.poll()
        poll.register(connection, select.POLLHUP)
        poll.poll()
