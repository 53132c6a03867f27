"""A call has the session that its code names, or fails. It never has another."""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, ExitStack, asynccontextmanager, contextmanager
from contextvars import copy_context
from itertools import product
from typing import Any
from wsgiref.types import StartResponse, WSGIEnvironment

import fastapi
import httpx
import pytest
from asgiref.sync import async_to_sync, sync_to_async
from conftest import fails
from fastapi.responses import StreamingResponse

from waypoint import HEADER, Session, WaypointError, asgi, wsgi
from waypoint.httpx import Transport
from waypoint.testing import Fake

Body = Callable[[], Iterator[bytes]]


def by_wsgi(body: Body) -> str:
    def app(_: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        start_response("200 OK", [])
        return body()

    caller = httpx.Client(transport=httpx.WSGITransport(wsgi.Middleware(app)))
    return caller.get("http://shop/", headers={HEADER: "new"}).text


def by_asgi(app: asgi.Application) -> str:
    caller = httpx.AsyncClient(transport=httpx.ASGITransport(asgi.Middleware(app)))
    return asyncio.run(caller.get("http://shop/", headers={HEADER: "new"})).text


def by_starlette(body: Body) -> str:
    return by_asgi(StreamingResponse(body()))


@contextmanager
def wrapped(session: Session) -> Iterator[None]:
    with session:
        yield


def refused() -> Any:
    return pytest.raises(WaypointError, match=r"^UNSUPPORTED .*cache\.using\(session\)")


def having_written(fake: Fake, key: str) -> Session:
    with Session() as session:
        fake.client.set(key, key)
    return session


@pytest.mark.parametrize("how", ["with", "context manager", "exit stack"])
def test_generator_may_not_enter_a_session(how: str) -> None:
    def steps() -> Iterator[None]:
        if how == "exit stack":
            ExitStack().enter_context(Session())
            yield
        with wrapped(Session()) if how == "context manager" else Session():
            yield

    with Session() as own:
        with refused():
            next(steps())
        assert Session.current() is own


@pytest.mark.parametrize("manager", [Session, lambda: wrapped(Session())])
@pytest.mark.parametrize("by_hand", [False, True])
def test_function_may_not_leave_a_session_open_for_a_generator(manager: Any, by_hand: bool) -> None:
    def begin(stack: ExitStack) -> None:
        if by_hand:
            stack.push(manager()).__enter__()
        else:
            stack.enter_context(manager())

    def steps() -> Iterator[None]:
        with ExitStack() as stack:
            begin(stack)
            yield

    with Session() as own:
        with refused():
            next(steps())
        assert Session.current() is own
        with ExitStack() as stack:  # with no generator, it may
            begin(stack)
            assert Session.current() is not own


def test_coroutine_may_not_leave_a_session_open_for_a_generator() -> None:
    @asynccontextmanager
    async def entered(session: Session) -> AsyncIterator[None]:
        await asyncio.sleep(0)
        with session:
            yield

    async def begin(stack: AsyncExitStack) -> None:
        async with entered(inner := Session()):
            contained.append(Session.current() is inner)
        with wrapped(inner := Session()):
            contained.append(Session.current() is inner)
        await stack.enter_async_context(entered(Session()))

    async def steps() -> AsyncIterator[None]:
        async with AsyncExitStack() as stack:
            await begin(stack)
            yield

    async def pull() -> None:
        await anext(steps())

    contained: list[bool] = []
    with refused():
        asyncio.run(pull())
    assert contained == [True, True]


def test_event_loop_in_a_generator_may_use_an_exit_stack() -> None:
    async def job() -> bool:
        with ExitStack() as stack:
            return stack.enter_context(Session()) is Session.current()

    assert all(asyncio.run(job()) for _ in range(2))


@pytest.mark.parametrize("as_task", [False, True])
def test_async_generator_may_not_enter_a_session(as_task: bool) -> None:
    async def steps() -> AsyncIterator[None]:
        with Session():
            yield

    async def pull() -> None:
        step = anext(steps())
        await (asyncio.ensure_future(step) if as_task else step)

    with refused():
        asyncio.run(pull())


def test_context_managers_hand_their_session_on() -> None:
    @asynccontextmanager
    async def twice_wrapped(session: Session) -> AsyncIterator[None]:
        with wrapped(session):
            yield
            assert Session.current() is session

    async def run() -> None:
        with Session() as outer:
            async with twice_wrapped(inner := Session()):
                assert Session.current() is inner
            assert Session.current() is outer

    asyncio.run(run())


def test_fixture_hands_its_session_on(session: Session) -> None:
    assert Session.current() is session


def test_async_dependency_hands_its_session_on(fake: Fake) -> None:
    async def job() -> AsyncIterator[None]:
        with having_written(fake, "fare"):
            yield
            seen.append(fake.client.get("fare"))

    seen: list[bytes | None] = []
    app = fastapi.FastAPI(dependencies=[fastapi.Depends(job)])
    app.get("/")(lambda: seen.append(fake.client.get("fare")))
    by_asgi(app)
    assert seen == [b"fare", b"fare"]


def test_dependency_in_a_thread_may_not_enter_a_session() -> None:
    def job() -> Iterator[None]:
        with Session():
            yield

    app = fastapi.FastAPI(dependencies=[fastapi.Depends(job)])
    app.get("/")(lambda: None)
    with refused():
        by_asgi(app)


@pytest.mark.parametrize("serve", [by_wsgi, by_starlette])
def test_streamed_body_keeps_its_session(fake: Fake, serve: Callable[[Body], str]) -> None:
    job = having_written(fake, "new ")

    def body() -> Iterator[bytes]:
        request = Session.current()
        for _ in range(2):
            yield fake.client.using(job).get("new ") or b"stale "
            fork = fake.client.using(job.fork())
            fork.set("progress", "1 ")
            yield b""
            yield fork.get("progress") or b"stale "
        yield b"own" if Session.current() is request else b"other"

    assert serve(body) == "new 1 new 1 own"
    with fails("NOSESSION"):
        Session.current()


@pytest.mark.parametrize("serve", [by_wsgi, by_starlette])
def test_function_that_a_generator_calls_may_enter_a_session(fake: Fake, serve: Callable[[Body], str]) -> None:
    def line(key: str) -> bytes:
        with having_written(fake, key):
            return fake.client.get(key) or b"stale"

    assert serve(lambda: (line(key) for key in "ab")) == "ab"


def test_generators_keep_their_handles_whoever_resumes_them(fake: Fake) -> None:
    def reads(key: str) -> Iterator[list[bytes | None]]:
        cache = fake.client.using(having_written(fake, key))
        while True:
            yield cache.mget(["a", "b"])

    with ThreadPoolExecutor(1) as one, ThreadPoolExecutor(1) as other, Session() as caller:
        for threads in product((one, other), repeat=3):
            both = zip(reads("a"), reads("b"), strict=True)
            for thread in threads:
                assert thread.submit(copy_context().run, both.__next__).result() == ([b"a", None], [None, b"b"])
        assert caller.export() == "new"


def test_handle_keeps_its_session_through_asgiref(fake: Fake) -> None:
    def tasks() -> Iterator[asyncio.Task[bytes | None]]:
        yield asyncio.create_task(sync_to_async(fake.client.using(having_written(fake, "fare")).get)("fare"))

    async def gather() -> list[bytes | None]:
        return await asyncio.gather(*tasks())

    with Session() as own:
        assert async_to_sync(gather)() == [b"fare"]
        assert Session.current() is own


def test_handles_loader_and_transport_have_its_session(fake: Fake) -> None:
    def app(_: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        start_response("200 OK", [])
        return [fake.client.get("fare") or b"stale"]

    cache = fake.client.using(Session()).using(having_written(fake, "fare"))
    assert cache.get_or_load("copy", lambda: fake.client.get("fare") or b"stale") == b"fare"
    caller = httpx.Client(transport=Transport(cache, httpx.WSGITransport(wsgi.Middleware(app))))
    assert caller.get("http://shop/").text == "fare"


def test_handle_is_neither_entered_nor_closed(fake: Fake) -> None:
    with fails("INVALID"), fake.client.using(Session()):
        pass
    with fails("INVALID"):
        fake.client.using(Session()).close()
    with fails("INVALID"):
        fake.client.using(None)  # type: ignore[arg-type]


def test_worker_that_outlives_its_session_has_none(fake: Fake) -> None:
    async def work(jobs: asyncio.Queue[Session]) -> bytes | None:
        job = await jobs.get()
        with pytest.raises(WaypointError, match=r"^NOSESSION .*has ended.*cache\.using\(session\)"):
            await fake.async_client.get("fare")
        return await fake.async_client.using(job).get("fare")

    async def run() -> bytes | None:
        jobs = asyncio.Queue[Session]()
        with Session():  # nor does the worker fall back to this one
            with Session():
                worker = asyncio.create_task(work(jobs))
            jobs.put_nowait(having_written(fake, "fare"))
            return await worker

    assert asyncio.run(run()) == b"fare"


def test_task_has_the_session_that_started_it_while_that_is_open() -> None:
    async def current() -> Session:
        return Session.current()

    async def run() -> None:
        with Session() as starter:
            with starter:
                task = asyncio.create_task(current())
            assert Session.current() is starter
            with Session():
                assert await task is starter

    asyncio.run(run())


def test_worker_has_its_starters_past_and_that_of_each_session_that_it_is_handed(fake: Fake) -> None:
    """No client can tell this worker from a branch of its starter's own work.

    See journal/decisions/clients/python-never-guesses.md.
    """

    async def work(jobs: asyncio.Queue[Session]) -> list[list[bytes | None]]:
        job, cache, keys = await jobs.get(), fake.async_client, ["starter's", "job's"]
        with job:
            entered = await cache.mget(keys)
        return [await cache.mget(keys), entered, await cache.using(job).mget(keys)]

    async def run() -> list[list[bytes | None]]:
        jobs = asyncio.Queue[Session]()
        with having_written(fake, "starter's"):
            worker = asyncio.create_task(work(jobs))
            with having_written(fake, "job's") as job:
                jobs.put_nowait(job)
                return await worker

    assert asyncio.run(run()) == [[b"starter's", None], [None, b"job's"], [None, b"job's"]]
