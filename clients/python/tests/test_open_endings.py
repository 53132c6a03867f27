"""These show bugs that are still open, in how streams end."""

import asyncio
import socket
from collections import deque
from collections.abc import Iterator
from contextlib import ExitStack
from typing import Any
from wsgiref.simple_server import make_server

import httpx
import pytest
from conftest import fails
from fastapi.responses import StreamingResponse
from test_endings import wsgi_stream

from waypoint import HEADER, Session, _reset, asgi


@pytest.mark.xfail(reason="this server does not show its socket")
def test_stream_over_http_1_0_is_reset_by_any_server() -> None:
    with make_server("127.0.0.1", 0, wsgi_stream) as server, socket.socket() as caller:
        caller.settimeout(60)
        caller.connect(server.server_address)
        caller.sendall(f"GET /later HTTP/1.0\r\n{HEADER}: new\r\n\r\n".encode())
        server.handle_request()
        with pytest.raises(ConnectionResetError):
            while caller.recv(4096):
                pass


@pytest.mark.xfail(reason="a Unix socket cannot be reset, and each that is kept open takes one of the process's files")
def test_no_stream_on_a_unix_socket_ends_however_many_callers_wait(monkeypatch: pytest.MonkeyPatch) -> None:
    def call() -> socket.socket:
        caller, served = socket.socketpair()
        with served, fails("LATEWRITE"):
            list(wsgi_stream({**environ, "SERVER_PROTOCOL": "HTTP/1.0", "gunicorn.socket": served}, start))
        sockets.enter_context(_reset._kept[-1])
        return sockets.enter_context(caller)

    environ = {"REQUEST_METHOD": "GET", "PATH_INFO": "/later", "QUERY_STRING": "", "HTTP_WAYPOINT_TOKEN": "new"}
    start: Any = lambda *_: None  # noqa: E731
    monkeypatch.setattr(_reset, "_kept", deque())
    with ExitStack() as sockets:
        first, *_ = [call() for _ in range(257)]
        with pytest.raises(BlockingIOError):
            first.recv(1, socket.MSG_DONTWAIT)


@pytest.mark.xfail(reason="its header leaves at once, since its caller may wait for that before it causes an event")
def test_event_stream_may_use_the_cache_before_its_first_event() -> None:
    def events() -> Iterator[str]:
        Session.current().merge("later")
        yield "data: 399"

    app = asgi.Middleware(StreamingResponse(events(), media_type="text/event-stream"))
    caller = httpx.AsyncClient(transport=httpx.ASGITransport(app))
    assert asyncio.run(caller.post("http://shop/", headers={HEADER: "new"})).text == "data: 399"
