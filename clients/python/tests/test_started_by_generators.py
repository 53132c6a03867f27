"""A task or thread that a generator starts has that generator's session, and no other."""

import asyncio
import sys
from collections.abc import AsyncGenerator, AsyncIterator, Generator, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing, closing, nullcontext, suppress
from contextvars import copy_context
from wsgiref.types import StartResponse, WSGIEnvironment

import httpx
import pytest
from asgiref.sync import async_to_sync, sync_to_async
from fastapi.responses import StreamingResponse

from waypoint import HEADER, Session, _scope, asgi, wsgi
from waypoint.testing import Fake

needs_monitoring = pytest.mark.xfail(sys.version_info < (3, 12), reason="nothing tells of a generator's turns")


@needs_monitoring
def test_what_a_resumed_generator_starts_has_its_session() -> None:
    def body() -> Iterator[object]:
        with Session.current().fork():
            for key in "ab":
                cache.set(key, "v")
                yield pool.submit(copy_context().run, cache.get, key).result()

    cache = Fake().client
    with ThreadPoolExecutor(1) as pool, Session():
        chunks = body()
        seen = [copy_context().run(lambda: next(chunks, "end")) for _ in range(3)]
    assert seen == [b"v", b"v", "end"]


async def started() -> Session:
    def enter_another_first() -> Session:
        with Session() as another:
            assert Session.current() is another
        return Session.current()

    return await asyncio.create_task(asyncio.to_thread(enter_another_first))


@needs_monitoring
def test_nested_generators_pass_on_their_own_from_any_task() -> None:
    async def steps(depth: int) -> AsyncIterator[bool]:
        with Session() as own:
            yield True
            with suppress(ZeroDivisionError), Session():
                await asyncio.to_thread(divmod, 1, 0)
            yield await started() is own
            if depth:
                async for inner in steps(depth - 1):
                    own.merge(token := f"w{len(own.export())}")
                    yield inner and token in (await started()).export().split(".")

    async def pull() -> list[bool | None]:
        with Session():
            generator = steps(1)
            return [await asyncio.ensure_future(anext(generator, None)) for _ in range(5)]

    assert asyncio.run(pull()) == [True] * 4 + [None]


@pytest.mark.parametrize("spans_a_yield", [False, pytest.param(True, marks=needs_monitoring)])
def test_stream_is_whole_if_its_tasks_use_the_cache_in_a_fork(fake: Fake, spans_a_yield: bool) -> None:
    async def row() -> bytes:
        await asyncio.gather(fake.async_client.set("a", "1"), asyncio.to_thread(fake.client.set, "b", "2"))
        return b"".join(value or b"stale" for value in fake.client.mget(["a", "b"]))

    async def rows() -> AsyncIterator[bytes]:
        yield b"0"
        with Session.current().fork():
            first = await row()
        yield first
        if spans_a_yield:
            with Session.current().fork():
                yield b""
                await row()

    caller = httpx.AsyncClient(transport=httpx.ASGITransport(asgi.Middleware(StreamingResponse(rows()))))
    assert asyncio.run(caller.get("http://shop/", headers={HEADER: "new"})).text == "012"


@pytest.mark.parametrize("monitoring", [False, True])
def test_callers_with_leaves_a_generators_tasks_its_session(monitoring: bool, monkeypatch: pytest.MonkeyPatch) -> None:
    async def steps() -> AsyncIterator[bytes | None]:
        with Session():
            for key in "ab":
                cache.set(key, "399")
                yield await asyncio.to_thread(cache.get, key)

    async def pull() -> None:
        with Session() as own:
            async for fare in steps():
                with own.fork():
                    pass
                assert fare == b"399" and Session.current() is own

    cache = Fake().client
    if not monitoring:
        monkeypatch.setattr(_scope._watcher, "watch", lambda _: False)
    asyncio.run(pull())


@pytest.mark.xfail(reason="only the whole process's exceptions can be watched, not one generator's")
def test_what_a_generator_starts_as_it_is_closed_elsewhere_has_its_session() -> None:
    async def steps() -> AsyncGenerator[None, None]:
        with Session() as own:
            try:
                yield None
            finally:
                assert await started() is own

    async def pull() -> None:
        with Session():
            generator = steps()
            await asyncio.ensure_future(anext(generator))
            await generator.aclose()

    asyncio.run(pull())


@pytest.mark.parametrize("monitoring", [False, True])
def test_task_has_its_generators_session_though_another_runs_the_loop(
    fake: Fake, monitoring: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def steps() -> AsyncIterator[bytes | None]:
        with Session(), Session():
            fake.client.set("fare", "399")
            yield await asyncio.create_task(fake.async_client.get("fare"))

    async def pull() -> list[bytes | None]:
        return [fare async for fare in steps()]

    def body() -> Iterator[bytes | None]:
        with Session():
            yield from asyncio.run(pull())

    if not monitoring:
        monkeypatch.setattr(_scope._watcher, "watch", lambda _: False)
    assert list(body()) == [b"399"]


def test_task_of_a_generator_that_another_closes_has_its_past(fake: Fake) -> None:
    async def booking() -> AsyncGenerator[None, None]:
        with Session():
            fake.client.set("fare", "399")
            try:
                yield None
            finally:
                assert await asyncio.shield(fake.async_client.get("fare")) == b"399"

    async def stream() -> AsyncIterator[None]:
        with Session():
            async with aclosing(booking()) as steps:
                await anext(steps)
                yield None

    async def pull() -> list[None]:
        return [step async for step in stream()]

    assert asyncio.run(pull()) == [None]


def test_task_has_the_callers_past_after_a_peek_at_another_generator(
    fake: Fake, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def offers() -> AsyncIterator[Session]:
        with Session():
            yield await started()

    async def booking() -> AsyncIterator[bytes | None]:
        with Session():
            await anext(pages)
        fake.client.set("fare", "399")
        yield await asyncio.to_thread(fake.client.get, "fare")

    async def pull() -> list[bytes | None]:
        with Session():
            return [fare async for fare in booking()]

    pages = offers()
    monkeypatch.setattr(_scope._watcher, "watch", lambda _: False)  # as on Python 3.11
    monkeypatch.setattr(_scope, "may_yield_in_statement", lambda code, _: code is offers.__code__)
    assert asyncio.run(pull()) == [b"399"]


def test_call_that_asgiref_sends_back_to_a_generators_thread_has_its_own_generators_session() -> None:
    async def steps() -> AsyncIterator[bool]:
        with Session() as own:
            right = await sync_to_async(Session.current)() is own
        yield right

    async def collect() -> list[bool]:
        return [step async for step in steps()]

    def body() -> Iterator[bool]:
        with Session():
            yield from async_to_sync(collect)()

    assert list(body()) == [True]


@pytest.mark.xfail(reason="it is in the request's session too, and so breaks the stream off")
def test_task_in_a_wsgi_streams_fork_has_that_alone_after_a_yield() -> None:
    def app(_: WSGIEnvironment, start_response: StartResponse) -> Iterator[bytes]:
        start_response("200 OK", [])
        with Session.current().fork() as own:
            yield b"first"
            yield b" own" if async_to_sync(started)() is own else b" other"

    caller = httpx.Client(transport=httpx.WSGITransport(wsgi.Middleware(app)))
    assert caller.get("http://shop/", headers={HEADER: "new"}).text == "first own"


@needs_monitoring
def test_call_that_asgiref_sends_back_has_the_session_of_a_generator_that_another_task_resumed() -> None:
    async def steps() -> AsyncIterator[bool]:
        with Session() as own:
            for _ in range(2):
                yield await sync_to_async(Session.current)() is own

    async def step(stream: AsyncIterator[bool]) -> bool | None:
        return await anext(stream, None)

    async def keep_alive() -> list[bool | None]:
        stream = steps()
        return [await asyncio.create_task(step(stream)) for _ in range(3)]

    def body() -> Iterator[bool | None]:
        with Session():
            yield from async_to_sync(keep_alive)()

    assert list(body()) == [True, True, None]


def test_call_that_asgiref_sends_back_to_a_generators_thread_has_its_coroutines_session() -> None:
    async def step() -> bool:
        with Session() as own:
            return await sync_to_async(Session.current)() is own

    async def outer_session() -> Session:
        return await sync_to_async(Session.current)()

    def body() -> Iterator[bool]:
        with Session() as own:
            yield async_to_sync(step)()
            yield async_to_sync(outer_session)() is own

    assert list(body()) == [True, True]


def test_call_that_asgiref_sends_back_keeps_its_session_while_it_reads_a_generator() -> None:
    def pages() -> Iterator[None]:
        with Session():
            yield None

    def job() -> list[bool]:
        with Session() as own:
            return [Session.current() is own for _ in pages()]

    async def step() -> list[bool]:
        with Session():
            return await sync_to_async(job)()

    def body() -> Iterator[bool]:
        with Session():
            yield from async_to_sync(step)()

    assert list(body()) == [True]


def test_call_that_asgiref_sends_back_has_the_session_that_its_task_has_outlived() -> None:
    async def gather() -> bool:
        with Session() as own:
            task = asyncio.create_task(sync_to_async(Session.current)())
        return await task is own

    def body() -> Iterator[bool]:
        with Session():
            yield async_to_sync(gather)()

    assert list(body()) == [True]


@pytest.mark.parametrize("inherits", [False, True])
def test_task_keeps_its_session_over_the_chunks_of_a_stream_that_runs_its_loop(inherits: bool) -> None:
    async def read() -> Session:
        with nullcontext() if inherits else own:
            await second_chunk.wait()
            return Session.current()

    def start() -> asyncio.Task[Session]:
        with own if inherits else nullcontext():
            return loop.create_task(read())

    def app(environ: WSGIEnvironment, start_response: StartResponse) -> Iterator[bytes]:
        start_response("200 OK", [])
        task = start()
        yield loop.run_until_complete(asyncio.sleep(0, b"its "))
        second_chunk.set()
        yield b"own" if loop.run_until_complete(task) is own else b"request's"

    own, second_chunk = Session(), asyncio.Event()
    transport = httpx.WSGITransport(wsgi.Middleware(app))
    with closing(asyncio.new_event_loop()) as loop, httpx.Client(transport=transport) as caller:
        assert caller.get("http://service/", headers={HEADER: "new"}).text == "its own"


def test_loop_that_a_closing_generator_runs_has_its_session() -> None:
    async def read() -> Session:
        return Session.current()

    def body() -> Generator[None, None, None]:
        with Session() as own:
            try:
                yield
            finally:
                seen.append(asyncio.run(read()) is own)

    seen: list[bool] = []
    chunks = body()
    with Session():
        next(chunks)
    with Session():
        chunks.close()
    assert seen == [True]


def test_call_that_asgiref_sends_back_has_the_session_of_a_generator_within_a_task() -> None:
    async def read() -> Session:
        return await sync_to_async(Session.current)()

    def body() -> Generator[None, None, None]:
        with Session() as own:
            try:
                seen.append(async_to_sync(read)() is own)
                yield
            finally:
                seen.append(async_to_sync(read)() is own)

    def job() -> None:
        with closing(body()) as chunks:
            next(chunks)

    async def task() -> None:
        with Session():
            await sync_to_async(job)()

    seen: list[bool] = []
    async_to_sync(task)()
    assert seen == [True, True]


def test_generator_that_ended_in_an_earlier_loop_hides_no_later_ones_session() -> None:
    async def offers() -> AsyncIterator[None]:
        with Session():
            yield

    async def take_one() -> None:
        async for _ in offers():
            break
        await asyncio.sleep(0.001)

    def first_request() -> Iterator[None]:
        with Session():
            yield async_to_sync(take_one)()

    async def read() -> Session:
        return await sync_to_async(Session.current)()

    def second_request() -> Generator[None, None, None]:
        with Session() as own:
            try:
                yield
            finally:
                seen.append(async_to_sync(read)() is own)

    seen: list[bool] = []
    worker, chunks = copy_context(), second_request()
    worker.run(lambda: list(first_request()))
    copy_context().run(next, chunks)
    worker.run(chunks.close)
    assert seen == [True]
