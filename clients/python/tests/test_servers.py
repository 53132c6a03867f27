"""Servers that CI lacks, by stand-ins that show the middleware what those do."""

import asyncio
import sys
from functools import partial
from itertools import islice
from types import SimpleNamespace
from typing import Any

import pytest
from conftest import fails
from test_endings import asgi_stream, wsgi_stream

from waypoint import HEADER, Session, asgi, wsgi


@pytest.mark.parametrize(("server", "version"), [("daphne.server", {}), ("granian.asgi", {"spec_version": "2.3"})])
def test_websocket_whose_headers_are_dropped_sends_nothing_once_its_session_has_moved(
    server: str, version: dict[str, str], monkeypatch: pytest.MonkeyPatch
) -> None:
    async def app(_: asgi.Message, __: asgi.Receive, send: asgi.Send) -> None:
        await send({"type": "websocket.accept"})
        await send({"type": "websocket.send", "text": "before"})
        Session.current().merge("later")
        await send({"type": "websocket.send", "text": "after"})

    async def send(message: asgi.Message) -> None:
        sent.append(message.get("text"))

    sent: list[str | None] = []
    monkeypatch.setitem(sys.modules, server, SimpleNamespace())
    scope = {"type": "websocket", "asgi": {"version": "3.0", **version}, "path": "/", "headers": []}
    with pytest.raises(Exception, match="drops the headers"):
        asyncio.run(asgi.Middleware(app, ["/*"])(scope, asyncio.Queue[asgi.Message]().get, send))
    assert sent == [None, "before"]


@pytest.mark.parametrize("outer", ["nothing", "a wrapper", "a task", "a task on a Unix socket"])
def test_stream_that_is_broken_off_aborts_daphnes_connection(outer: str, monkeypatch: pytest.MonkeyPatch) -> None:
    async def handle_reply(*_: object) -> None:
        pass

    async def serve(send: asgi.Send) -> None:
        wrapped = send if outer == "nothing" else lambda sent: send(sent)
        call = asgi_stream(dict(scope), asyncio.Queue[asgi.Message]().get, wrapped)
        await (asyncio.create_task(call) if "task" in outer else call)

    def request_of(name: str) -> Any:
        address = None if "Unix" in outer else ["127.0.0.1", 8000]
        transport = SimpleNamespace(abortConnection=lambda: aborted.append(name))
        fields = {"channel": True, "transport": transport, "server_addr": address, "path": bytearray(b"/later")}
        return type("WebRequest", (), {"__module__": "daphne.http_protocol", **fields})()

    aborted: list[str] = []
    other, own = request_of("other"), request_of("own")
    server = type("Server", (), {"connections": {other: {}, own: {}}})()
    monkeypatch.setitem(sys.modules, "daphne.server", SimpleNamespace(Server=type(server)))
    reactor = SimpleNamespace(running=True, getDelayedCalls=lambda: [SimpleNamespace(func=server.__repr__)])
    monkeypatch.setitem(sys.modules, "twisted.internet.reactor", reactor)
    scope = {"type": "http", "method": "GET", "path": "/later", "headers": [(HEADER.encode(), b"new")]}
    scope |= {"server": own.server_addr, "raw_path": own.path}
    with fails("LATEWRITE"):
        asyncio.run(serve(partial(handle_reply, own)))
    assert set(aborted) == {"own"}


def test_stream_that_is_broken_off_gets_no_end_under_granian(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("waypoint._reset._CALLER_CHECK", 0)
    start: Any = lambda *_: None  # noqa: E731
    request = {"REQUEST_METHOD": "GET", "PATH_INFO": "/later", "HTTP_WAYPOINT_TOKEN": "new"}
    first, *rest = islice(wsgi_stream({**request, "SERVER_SOFTWARE": "Granian"}, start), 10)
    assert first and rest == [b""] * 9


def test_no_stream_begins_behind_uwsgis_router(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setitem(sys.modules, "uwsgi", SimpleNamespace(opt={"http": b":8000"}, connection_fd=lambda: -1))
    start: Any = lambda *_: pytest.fail("the header has left")  # noqa: E731
    with fails("UNSUPPORTED"):
        wsgi_stream({"REQUEST_METHOD": "GET", "uwsgi.version": b"2", "HTTP_WAYPOINT_TOKEN": "new"}, start)


def test_empty_chunk_is_passed_on_for_hypercorn() -> None:
    def app(_: Any, start_response: Any) -> list[bytes]:
        start_response("302 Found", [("location", "/booked")])
        return [b""]

    start: Any = lambda *_: None  # noqa: E731
    assert list(wsgi.Middleware(app, ["/*"])({"REQUEST_METHOD": "POST", "PATH_INFO": "/"}, start)) == [b""]
