"""These show bugs that are still open, in how far a session reaches."""

import asyncio
from collections.abc import AsyncIterator, Generator, Iterator
from contextlib import closing
from pathlib import Path
from wsgiref.types import StartResponse, WSGIEnvironment

import fastapi
import httpx
import pytest
import test_started_by_generators as generators
from asgiref.sync import async_to_sync, sync_to_async
from django.utils.text import compress_sequence
from fastapi.responses import FileResponse, StreamingResponse

from waypoint import HEADER, Session, _scope, _yields, asgi, wsgi


@pytest.mark.xfail(reason="nothing tells of a generator's turns")
def test_what_a_generator_starts_has_its_session_with_no_tool_id_left(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_scope._watcher, "_tool", None)
    monkeypatch.setattr(_yields, "_UNASSIGNED_TOOLS", ())
    generators.test_what_a_resumed_generator_starts_has_its_session()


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


@pytest.mark.xfail(reason="its context is like that of a task which the generator started")
def test_earlier_task_keeps_its_session_in_a_loop_that_a_generator_runs() -> None:
    async def read() -> Session:
        return Session.current()

    def body() -> Iterator[Session]:
        with Session():
            yield loop.run_until_complete(task)

    with closing(asyncio.new_event_loop()) as loop:
        with Session() as own:
            task = loop.create_task(read())
        assert list(body()) == [own]


@pytest.mark.xfail(reason="it began outside the loop, and so is taken to be running that")
def test_generator_that_began_in_a_thread_keeps_its_session_as_another_closes_it() -> None:
    def rows() -> Generator[None, None, None]:
        with Session() as own:
            try:
                yield
            finally:
                seen.append(Session.current() is own)

    async def first() -> AsyncIterator[None]:
        with Session(), closing(rows()) as each:
            await asyncio.to_thread(lambda: next(each))
            yield

    async def job() -> list[None]:
        return [row async for row in first()]

    seen: list[bool] = []
    asyncio.run(job())
    assert seen == [True]


@pytest.mark.xfail(reason="its scope is like one that asgiref has left behind")
def test_call_that_asgiref_sends_back_has_the_generators_session_that_its_task_has_outlived() -> None:
    def tasks() -> Iterator[asyncio.Task[Session]]:
        with own:
            yield asyncio.create_task(sync_to_async(Session.current)())

    async def gather() -> list[Session]:
        return await asyncio.gather(*tasks())

    def body() -> Iterator[Session]:
        with Session():
            yield from async_to_sync(gather)()

    own = Session()
    own.merge("later")
    assert "later" in next(body()).export()
