"""These show bugs that are still open, in how far a session reaches."""

import asyncio
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from wsgiref.types import StartResponse, WSGIEnvironment

import fastapi
import httpx
import pytest
from django.utils.text import compress_sequence
from fastapi.responses import FileResponse, StreamingResponse

from waypoint import HEADER, Session, asgi, wsgi


@pytest.mark.xfail(reason="only the handshake has headers")
def test_websocket_tells_of_a_write_after_its_handshake() -> None:
    async def app(_: asgi.Message, __: asgi.Receive, send: asgi.Send) -> None:
        await send({"type": "websocket.accept"})
        Session.current().merge("later")
        await send({"type": "websocket.send", "text": "held"})

    async def send(message: asgi.Message) -> None:
        sent.append(message)

    sent: list[asgi.Message] = []
    scope = {"type": "websocket", "path": "/", "headers": [(HEADER.encode(), b"new")]}
    asyncio.run(asgi.Middleware(app)(scope, asyncio.Queue[asgi.Message]().get, send))
    assert "later" in str(sent)


@pytest.mark.xfail(reason="it is not held back, so its header has left when the dependency ends")
@pytest.mark.parametrize("path", ["stream", "file"])
def test_long_response_arrives_though_a_dependency_then_uses_the_cache(path: str, tmp_path: Path) -> None:
    async def unit_of_work() -> AsyncIterator[None]:
        yield
        Session.current().merge("later")

    body = bytes(2 << 20)
    (tmp_path / "file").write_bytes(body)
    app = fastapi.FastAPI(dependencies=[fastapi.Depends(unit_of_work)])
    app.get("/stream")(lambda: StreamingResponse(iter([body[:1], body[1:]])))
    app.get("/file")(lambda: FileResponse(tmp_path / "file"))
    caller = httpx.AsyncClient(transport=httpx.ASGITransport(asgi.Middleware(app)))
    assert asyncio.run(caller.get(f"http://shop/{path}", headers={HEADER: "new"})).content == body


@pytest.mark.xfail(reason="Django yields gzip's own header before it starts the body")
def test_stream_behind_djangos_gzip_may_use_the_cache_before_its_first_chunk() -> None:
    def chunks() -> Iterator[bytes]:
        Session.current().merge("later")
        yield b"399"

    def app(_: WSGIEnvironment, start: StartResponse) -> Iterator[bytes]:
        start("200 OK", [("Content-Encoding", "gzip")])
        return iter(compress_sequence(chunks()))

    caller = httpx.Client(transport=httpx.WSGITransport(wsgi.Middleware(app)))
    assert caller.get("http://shop/", headers={HEADER: "new"}).text == "399"
