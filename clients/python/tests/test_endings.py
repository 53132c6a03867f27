"""How responses end in real servers, and behind other middleware."""

import asyncio
import os
import socket
import subprocess
import sys
import threading
import wsgiref.simple_server
from collections.abc import AsyncIterator, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import fastapi
import httpx
import pytest
import werkzeug.serving
from conftest import fails
from django.core.handlers.asgi import ASGIHandler
from django.http import HttpResponse, StreamingHttpResponse
from fastapi.middleware.gzip import GZipMiddleware
from fastapi.responses import FileResponse, StreamingResponse

from waypoint import HEADER, Session, asgi, wsgi
from waypoint.httpx import AsyncTransport
from waypoint.testing import Fake

pytestmark = pytest.mark.usefixtures("session")


def add_layers(app: fastapi.FastAPI, layers: int) -> None:
    for _ in range(layers):
        app.middleware("http")(lambda request, call_next: call_next(request))


def copying_the_scope(app: asgi.Application) -> asgi.Application:
    return lambda scope, receive, send: app(dict(scope), receive, send)


@pytest.mark.parametrize(
    "how", ["override", "partial", "copied scope", "no tasks", "gzip", "large gzip", "file", "large file", "stream"]
)
def test_dependency_comes_back_with_a_whole_response(fake: Fake, how: str, tmp_path: Path) -> None:
    class UnitOfWork:
        async def __call__(self) -> AsyncIterator[None]:
            yield
            await asyncio.sleep(0.02)
            await fake.async_client.set("k", "v")

    def stub() -> None:
        pass

    def with_tasks(_: fastapi.BackgroundTasks) -> fastapi.Response:
        return fastapi.Response(body)

    body = os.urandom(3_000_000 if "large" in how else 200_000)
    (tmp_path / "file").write_bytes(body)
    dependencies: dict[str, Any] = {"override": stub, "partial": partial(UnitOfWork())}
    app = fastapi.FastAPI(dependencies=[fastapi.Depends(dependencies.get(how, UnitOfWork()))])
    app.dependency_overrides[stub] = UnitOfWork()
    handlers: dict[str, Any] = {"no tasks": with_tasks, "file": lambda: FileResponse(tmp_path / "file")}
    handlers["stream"] = lambda: StreamingResponse(iter([body[:1], body[1:]]))
    app.get("/")(handlers.get(how.removeprefix("large "), lambda: fastapi.Response(body)))
    if "gzip" in how:
        add_layers(app, 2)
        app.add_middleware(GZipMiddleware)

    async def call() -> bytes:
        base = httpx.ASGITransport(asgi.Middleware(copying_the_scope(app) if how == "copied scope" else app))
        async with httpx.AsyncClient(transport=AsyncTransport(fake.async_client, base)) as caller:
            return (await caller.get("http://service/")).content

    assert asyncio.run(call()) == body
    assert fake.client.get("k") == b"v"


@pytest.mark.parametrize("scope", ["function", "request"])
def test_dependency_comes_back_with_the_head_of_a_stream_only_if_it_ends_first(scope: Any) -> None:
    async def unit_of_work() -> AsyncIterator[None]:
        yield
        Session.current().merge("later")

    app = fastapi.FastAPI(dependencies=[fastapi.Depends(unit_of_work, scope=scope)])
    app.head("/")(lambda: StreamingResponse(iter(["begun"])))

    async def call() -> httpx.Response:
        async with httpx.AsyncClient(transport=httpx.ASGITransport(asgi.Middleware(app))) as caller:
            return await caller.head("http://service/", headers={HEADER: "new"})

    assert ("later" in asyncio.run(call()).headers[HEADER]) == (scope == "function")


@pytest.mark.parametrize("layers", [1, 2])
def test_http_middleware_further_out_does_not_end_a_stream_that_has_no_client(layers: int) -> None:
    app, begun, sent = fastapi.FastAPI(), asyncio.Event(), list[asgi.Message]()

    async def chunks() -> AsyncIterator[str]:
        yield "begun"
        await begun.wait()
        Session.current().merge("later")

    async def send(message: asgi.Message) -> None:
        sent.append(message)
        begun.set()

    app.get("/")(lambda: StreamingResponse(chunks()))
    app.add_middleware(asgi.Middleware)
    add_layers(app, layers)
    scope = {"type": "http", "method": "GET", "path": "/", "query_string": b"", "headers": [(HEADER.encode(), b"new")]}
    with fails("LATEWRITE"):
        asyncio.run(app(scope, asyncio.Queue[asgi.Message]().get, send))
    assert all(message["more_body"] for message in sent if message["type"] == "http.response.body")


def test_wsgi_header_is_given_before_the_application_returns() -> None:
    def app(_: Any, start_response: Any) -> list[bytes]:
        start_response("402 Payment Required", [])
        return [b"pay"]

    statuses: list[str] = []
    start: Any = lambda status, _: statuses.append(status)  # noqa: E731
    body = wsgi.Middleware(app, ["/*"])({"REQUEST_METHOD": "GET", "PATH_INFO": "/"}, start)
    assert statuses == ["402 Payment Required"] and list(body) == [b"pay"]


# These run in processes with no client, so nothing can tell their callers of a later token.


@wsgi.Middleware
def wsgi_stream(environ: Any, start_response: Any) -> Iterator[bytes]:
    start_response("200 OK", [])
    yield b"begun"
    Session.current().merge(environ["PATH_INFO"][1:])
    yield b", ended"


@asgi.Middleware
async def asgi_stream(scope: asgi.Message, _: asgi.Receive, send: asgi.Send) -> None:
    await send({"type": "http.response.start", "status": 200, "headers": []})
    await send({"type": "http.response.body", "body": b"begun", "more_body": True})
    Session.current().merge(scope["path"][1:])
    await send({"type": "http.response.body", "body": b", ended"})


async def pausing_stream(scope: asgi.Message, receive: asgi.Receive, send: asgi.Send) -> None:
    """Its loop turns after each message, so the server has nothing left to write when it fails."""

    async def send_and_pause(message: asgi.Message) -> None:
        await send(message)
        await asyncio.sleep(0.01)

    await asgi_stream(scope, receive, send_and_pause)


SERVERS = {
    "gunicorn": "gunicorn --no-control-socket --bind fd://{0} test_endings:wsgi_stream",
    "gunicorn, ASGI": "gunicorn --no-control-socket -k asgi --asgi-lifespan off --graceful-timeout 1 "
    "--bind fd://{0} test_endings:asgi_stream",
    "gunicorn, after a pause": "gunicorn --no-control-socket -k asgi --asgi-lifespan off --graceful-timeout 1 "
    "--bind fd://{0} test_endings:pausing_stream",
    "uvicorn": "uvicorn --fd {0} --http h11 --lifespan off test_endings:asgi_stream",
}


@pytest.mark.parametrize("server", SERVERS)
@pytest.mark.parametrize("family", ["tcp", "unix"])
def test_stream_that_is_broken_off_has_no_orderly_end_in_http_1_0(server: str, family: str, tmp_path: Path) -> None:
    def get(path: str) -> tuple[bytes, bool]:
        """The response, and whether it ended."""
        with socket.socket(listener.family) as connection:
            connection.settimeout(120)
            connection.connect(listener.getsockname())
            connection.sendall(f"GET {path} HTTP/1.0\r\n{HEADER}: new\r\n\r\n".encode())
            response = b""
            with suppress(ConnectionResetError, TimeoutError):
                while piece := connection.recv(4096):
                    response += piece
                    connection.settimeout(120 if path == "/new" else 0.5)  # a stall can only hide an end
                return response, True
            return response, False

    with socket.socket(socket.AF_INET if family == "tcp" else socket.AF_UNIX) as listener:
        listener.bind(("127.0.0.1", 0) if family == "tcp" else f"\0{tmp_path}"[:100])
        listener.listen()
        command = [sys.executable, "-B", "-m", *SERVERS[server].format(listener.fileno()).split()]
        with subprocess.Popen(command, cwd=Path(__file__).parent, pass_fds=[listener.fileno()]) as process:
            try:
                for path in ("/later", "/raises!"):
                    response, ended = get(path)
                    assert not ended and b"ended" not in response
                response, ended = get("/new")
                assert ended and response.endswith(b"begun, ended")
            finally:
                process.terminate()


def test_wsgi_server_that_hides_its_socket_begins_no_stream_in_http_1_0() -> None:
    environ = {"REQUEST_METHOD": "GET", "SERVER_PROTOCOL": "HTTP/1.0", "HTTP_WAYPOINT_TOKEN": "new"}
    start: Any = lambda *_: pytest.fail("the header has left")  # noqa: E731
    with fails("UNSUPPORTED"):
        wsgi_stream(environ, start)


@pytest.mark.parametrize("make_server", [wsgiref.simple_server.make_server, werkzeug.serving.make_server])
def test_stream_that_is_broken_off_has_no_orderly_end_under_a_server_without_chunks(make_server: Any) -> None:
    with make_server("127.0.0.1", 0, wsgi_stream) as server, httpx.Client(timeout=120, trust_env=False) as caller:

        def get(path: str) -> bytes:
            (thread := threading.Thread(target=server.handle_request)).start()
            try:
                return caller.get(f"http://127.0.0.1:{server.server_port}{path}", headers={HEADER: "new"}).content
            finally:
                thread.join()

        assert get("/new") == b"begun, ended"
        with pytest.raises(httpx.TransportError):
            get("/later")


@pytest.mark.parametrize(("status", "headers"), [(204, {}), (200, {"content-length": "0"})])
def test_dependency_comes_back_with_a_stream_that_has_no_body(status: int, headers: dict[str, str]) -> None:
    async def unit_of_work() -> AsyncIterator[None]:
        yield
        Session.current().merge("later")

    app = fastapi.FastAPI(dependencies=[fastapi.Depends(unit_of_work)])
    app.post("/")(lambda: StreamingResponse(iter([b""]), status, headers))

    async def call() -> httpx.Response:
        async with httpx.AsyncClient(transport=httpx.ASGITransport(asgi.Middleware(app))) as caller:
            return await caller.post("http://service/", headers={HEADER: "new"})

    assert "later" in asyncio.run(call()).headers[HEADER]


@pytest.mark.parametrize(
    ("size", "streams", "marked"),
    [(70 << 10, False, False), (128 << 10, False, False), (128 << 10, True, True), (5 << 20, False, True)],
)
@pytest.mark.usefixtures("fake")
def test_page_that_django_sends_in_parts_is_no_stream(size: int, streams: bool, marked: bool) -> None:
    async def page(_scope: asgi.Message, _receive: asgi.Receive, send: asgi.Send) -> None:
        headers = {"content-length": size, "content-type": "text/html"}
        response = StreamingHttpResponse(parts(), headers=headers) if streams else HttpResponse(body, headers=headers)
        await object.__new__(ASGIHandler).send_response(response, send)  # a whole handler needs settings

    async def parts() -> AsyncIterator[bytes]:
        yield body

    async def call() -> httpx.Response:
        async with httpx.AsyncClient(transport=httpx.ASGITransport(asgi.Middleware(page, ["/*"]))) as browser:
            return await browser.get("http://shop/")

    body = os.urandom(size)
    response = asyncio.run(call())
    assert response.content == body and ("wp-stream." in response.headers.get("set-cookie", "")) == marked
