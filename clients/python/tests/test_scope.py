"""A `with session:` in a generator holds until it ends, whoever resumes the generator."""

import asyncio
from collections.abc import AsyncIterator, Callable, Generator, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from contextvars import copy_context
from itertools import product
from wsgiref.types import StartResponse, WSGIEnvironment

import httpx
import pytest
from fastapi.responses import StreamingResponse

from waypoint import HEADER, Session, _scope, asgi, wsgi
from waypoint.testing import Fake

Body = Callable[[], Iterator[bytes]]


def by_wsgi(body: Body) -> str:
    def app(_: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        start_response("200 OK", [])
        return body()

    caller = httpx.Client(transport=httpx.WSGITransport(wsgi.Middleware(app)))
    return caller.get("http://shop/", headers={HEADER: "new"}).text


def by_starlette(body: Body) -> str:
    caller = httpx.AsyncClient(transport=httpx.ASGITransport(asgi.Middleware(StreamingResponse(body()))))
    return asyncio.run(caller.get("http://shop/", headers={HEADER: "new"})).text


@contextmanager
def wrapped(session: Session) -> Iterator[None]:
    with session:
        yield


@pytest.mark.parametrize("serve", [by_wsgi, by_starlette])
@pytest.mark.parametrize("wrap", [False, True])
def test_streamed_body_keeps_its_session(fake: Fake, serve: Callable[[Body], str], wrap: bool) -> None:
    with Session() as job:
        fake.client.set("report", "new ")

    def body() -> Iterator[bytes]:
        request = Session.current()
        with wrapped(job) if wrap else job:
            for _ in range(2):
                yield fake.client.get("report") or b"stale "
                with Session.current().fork():
                    yield b""
                    fake.client.set("progress", "1 ")
                    yield fake.client.get("progress") or b"stale "
        yield b"left" if Session.current() is request else b"stuck"

    assert serve(body) == "new 1 new 1 left"
    assert _scope.current() is None and not _scope._in_generators


def currents(session: Session) -> Iterator[bool]:
    with session:
        for _ in range(3):
            yield Session.current() is session


def test_interleaved_generators_keep_their_own() -> None:
    with Session() as outer:
        first, second = currents(Session()), currents(Session())
        assert list(zip(first, second, strict=True)) == [(True, True)] * 3
        assert Session.current() is outer


def test_caller_has_its_own_session_between_yields() -> None:
    with Session() as own:
        assert [inside and Session.current() is own for inside in currents(Session())] == [True] * 3


@pytest.mark.parametrize("by_caller", [False, True])
@pytest.mark.parametrize("in_thread", [False, True])
def test_task_beside_a_suspended_generator_shares_its_starters_past(
    fake: Fake, by_caller: bool, in_thread: bool
) -> None:
    def copy() -> None:
        fake.client.set("copy", fake.client.get("fare") or b"stale")

    async def run() -> None:
        await asyncio.to_thread(copy) if in_thread else copy()

    def start() -> asyncio.Task[None]:
        fake.client.set("fare", "455")
        return asyncio.create_task(run())

    async def steps() -> AsyncIterator[asyncio.Task[None] | None]:
        with inner, inner.fork() if by_caller else inner:
            yield None if by_caller else start()

    async def pull() -> None:
        with own:
            async for task in steps():
                await (task or start())
                assert Session.current() is own

    own, inner = Session(), Session()
    asyncio.run(pull())
    with own if by_caller else inner:
        assert fake.client.get("copy") == b"455"


def test_generator_that_ends_elsewhere_leaves_that_context_alone() -> None:
    generator = currents(Session())
    copy_context().run(next, generator)
    with Session() as other:
        assert list(generator) == [True, True]
        assert Session.current() is other


def test_async_generator_keeps_its_session_in_any_task() -> None:
    async def steps() -> AsyncIterator[bool]:
        with Session() as session:
            for _ in range(3):
                yield Session.current() is session

    async def pull() -> list[bool | None]:
        generator = steps()
        return [await asyncio.ensure_future(anext(generator, None)) for _ in range(4)]

    assert asyncio.run(pull()) == [True, True, True, None]


def test_a_session_that_is_entered_again_stays_current() -> None:
    with Session(), Session() as session:
        with session:
            pass
        assert Session.current() is session


@pytest.mark.parametrize("spans_a_yield", [False, True])
def test_generators_inner_with_leaves_a_later_caller_its_session(spans_a_yield: bool) -> None:
    def steps() -> Iterator[bool]:
        with Session() as own:
            for _ in range(3):
                with own.fork() as fork:
                    if spans_a_yield:
                        yield Session.current() is fork
                yield Session.current() is own

    generator = steps()
    for _ in range(3 if spans_a_yield else 2):
        with Session() as caller:
            assert next(generator) and Session.current() is caller
    assert all(generator)
    assert _scope.current() is None


def test_task_after_a_generators_inner_with_has_its_past_and_a_later_callers(fake: Fake) -> None:
    async def steps() -> AsyncIterator[object]:
        with Session() as own:
            yield None
            with own.fork():
                pass
            fake.client.set("own", "1")
            yield None

    async def pull() -> list[object]:
        generator = steps()
        with Session():
            await anext(generator)
        with Session():
            fake.client.set("callers", "2")
            return [await asyncio.to_thread(fake.client.mget, ["own", "callers"]) async for _ in generator]

    assert asyncio.run(pull()) == [[b"1", b"2"]]


def test_generator_keeps_its_session_while_it_reads_another_with_an_inner_with() -> None:
    def pages() -> Iterator[None]:
        with Session():
            for _ in range(3):
                with Session():
                    pass
                yield None

    def body() -> Iterator[bool]:
        with Session() as own:
            for _ in pages():
                yield Session.current() is own

    generator = body()
    for _ in range(4):
        with Session():
            assert next(generator, True)


def test_generator_that_two_threads_resume_leaves_all_its_sessions() -> None:
    def steps() -> Iterator[Session | None]:
        with Session():
            with Session():
                yield None
                for _ in range(2):
                    with Session():
                        yield None
                with Session():
                    pass
            yield None
        yield Session.current()

    with ThreadPoolExecutor(1) as one, ThreadPoolExecutor(1) as other:
        for threads in product((one, other), repeat=4):
            with Session() as request:
                generator, context = steps(), copy_context()
                next(generator)
                assert [thread.submit(context.run, generator.__next__).result() for thread in threads][-1] is request


def test_nested_generators_that_several_threads_resume_keep_their_sessions() -> None:
    def pages() -> Iterator[None]:
        with Session():
            yield None
            for _ in range(2):
                with Session():
                    yield None
                    yield None

    def body() -> Generator[bool, None, None]:
        with Session() as own:
            for _ in pages():
                yield Session.current() is own
            yield Session.current() is own

    with ThreadPoolExecutor(1) as one, ThreadPoolExecutor(1) as other:
        for threads in product((one, other), repeat=5):
            with Session(), closing(body()) as generator:
                context = copy_context()
                assert next(generator)
                assert all(thread.submit(context.run, generator.__next__).result() for thread in threads)


def test_function_in_a_stream_keeps_its_session_while_it_reads_a_generator_with_two() -> None:
    def pages() -> Iterator[None]:
        with Session(), Session():
            yield None

    def line() -> bytes:
        with Session() as own:
            return b"".join([b"own" if Session.current() is own else b"other" for _ in pages()])

    assert by_wsgi(lambda: (line() for _ in range(2))) == "ownown"
