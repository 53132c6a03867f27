"""Starlette's background tasks are work after the response, however many layers the response has yet to pass."""

import asyncio
import gc
from collections.abc import AsyncIterator, Iterator
from contextvars import copy_context
from typing import Any
from weakref import WeakSet

import fastapi
import pytest
from fastapi.responses import StreamingResponse
from starlette.background import BackgroundTask

from waypoint import HEADER, Session, asgi
from waypoint.testing import Fake


class Site:
    def __init__(self, layers: int, **options: Any) -> None:
        self.app, self.begun, self.ended = fastapi.FastAPI(**options), asyncio.Event(), asyncio.Event()
        self.body, self.may_read = b"", asyncio.Event()
        self.may_read.set()
        for _ in range(layers):
            self.app.middleware("http")(lambda request, call_next: call_next(request))

    async def _send(self, message: asgi.Message) -> None:
        assert not self.ended.is_set()
        await asyncio.sleep(0)
        if message["type"] == "http.response.body":
            self.begun.set()
            await asyncio.wait_for(self.may_read.wait(), 10)
            self.body += message["body"]
            if not message.get("more_body"):
                self.ended.set()

    def get(self, nested: bool = False) -> bytes:
        scope = {"type": "http", "method": "GET", "path": "/", "query_string": b""}
        app = asgi.Middleware(asgi.Middleware(self.app) if nested else self.app)
        asyncio.run(app({**scope, "headers": [(HEADER.encode(), b"new")]}, asyncio.Queue[Any]().get, self._send))
        assert self.ended.is_set()
        return self.body


@pytest.mark.parametrize("nested", [False, True])
@pytest.mark.parametrize("by_middleware", [False, True])
@pytest.mark.parametrize("layers", [1, 3])
def test_response_behind_middleware_waits_for_no_task(layers: int, by_middleware: bool, nested: bool) -> None:
    def database() -> Iterator[None]:
        yield

    site = Site(layers, dependencies=[fastapi.Depends(database)])
    task = BackgroundTask(asyncio.wait_for, site.ended.wait(), 10)
    site.app.get("/")(lambda: fastapi.Response("ok", background=None if by_middleware else task))

    @site.app.middleware("http")
    async def audit(request: fastapi.Request, call_next: Any) -> Any:
        response = await call_next(request)
        response.background = task if by_middleware else None
        return response

    assert site.get(nested) == b"ok"


@pytest.mark.parametrize("stream_reads", [False, True])
def test_task_may_write_while_the_body_is_on_its_way(fake: Fake, stream_reads: bool) -> None:
    seen = []

    async def database() -> AsyncIterator[None]:
        yield
        with Session.current().fork():
            seen.append(await fake.async_client.get("k"))

    site = Site(3, dependencies=[fastapi.Depends(database)])
    site.may_read.clear()

    async def chunks() -> AsyncIterator[str]:
        yield "a"
        await site.begun.wait()
        if stream_reads:
            await fake.async_client.using(callee := Session()).set("other", "v")
            Session.current().merge(callee.export())
        yield "b"

    async def afterwards() -> None:
        try:
            await fake.async_client.set("k", "v")
        finally:
            site.may_read.set()

    site.app.get("/")(lambda: StreamingResponse(chunks(), background=BackgroundTask(afterwards)))
    assert site.get() == b"ab" and seen == [b"v"]


def test_requests_that_inherit_each_others_contexts_do_not_pile_up() -> None:
    """So they do on one of uvicorn's connections, if their bodies are large."""

    async def app(*_: object) -> None:
        sessions.add(Session.current())
        contexts[:] = [copy_context()]

    async def serve() -> None:
        scope = {"type": "http", "method": "GET", "path": "/", "headers": [(HEADER.encode(), b"new")]}
        messages = asyncio.Queue[asgi.Message]()
        for _ in range(50):
            await asyncio.create_task(asgi.Middleware(app)(scope, messages.get, messages.put), context=contexts[0])

    sessions, contexts = WeakSet[Session](), [copy_context()]
    asyncio.run(serve())
    gc.collect()
    assert len(sessions) <= 2
