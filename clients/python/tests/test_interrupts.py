"""A signal's handler may raise between any two lines. These tests raise at each line of a call in turn."""

import asyncio
import itertools
import linecache
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from types import FrameType
from typing import Any

import pytest
from conftest import Cluster

from waypoint import AsyncClient, Client, Session, _asyncio, _blocking, _connection, _lease, _resolver, _resp, _scope
from waypoint import session as sessions
from waypoint._io import finish
from waypoint.testing import Fake

pytestmark = pytest.mark.filterwarnings("ignore")  # of coroutines that never began

KEYS = [f"interrupted:{i}" for i in range(3)]
VALUES = [key.encode() for key in KEYS]


class TimeIsUp(Exception):
    pass


class Limit:
    """Raises at the nth line that some modules run."""

    def __init__(self, line: int, *modules: Any) -> None:
        self._left, self._names = line, {module.__name__ for module in modules}

    @property
    def reached(self) -> bool:
        return self._left < 0

    @contextmanager
    def set(self) -> Iterator[None]:
        sys.settrace(self._trace)
        try:
            with suppress(TimeIsUp):
                yield
        finally:
            sys.settrace(None)

    def _trace(self, frame: FrameType, event: str, _: object) -> Callable[..., Any] | None:
        if frame.f_globals.get("__name__") not in self._names:
            return None
        # The interpreter runs no handler between a `with` statement's body and the release of its lock.
        if event == "line" and not _is_at_a_lock(frame):
            self._left -= 1
            if self.reached:
                raise TimeIsUp
        return self._trace


def _is_at_a_lock(frame: FrameType) -> bool:
    return "with self._lock" in linecache.getline(frame.f_code.co_filename, frame.f_lineno)


def limits(*modules: Any) -> Iterator[Limit]:
    for line in itertools.count():
        yield (limit := Limit(line, *modules))
        if not limit.reached:
            assert line > 10
            return


def store_keys(cluster: Cluster) -> Session:
    with Client(cluster.addrs) as cache, Session() as session:
        for key in KEYS:
            cache.set(key, key)
    return session


def test_session_keeps_its_past_and_its_place() -> None:
    def fail() -> str:
        raise LookupError

    for limit in limits(sessions, _scope):
        cache = Fake().client
        with Session() as session:
            cache.set("fare", "399")
            with limit.set(), suppress(LookupError):
                cache.get("seats")
                cache.get_or_load("seat", fail)
            assert Session.current() is session
            assert cache.get("fare") == b"399"


def test_client_stays_in_step(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_connection, "_PING_AFTER", 0)  # so that a PONG follows each reply
    with Client(cluster.addrs) as cache, store_keys(cluster):
        for limit in limits(_blocking, _connection, _resp):
            cache.get(KEYS[0])
            with limit.set():
                cache.get(KEYS[0])
            assert [cache.get(key) for key in KEYS] == VALUES


def test_async_client_stays_in_step(cluster: Cluster) -> None:
    async def read() -> list[Any]:
        return await asyncio.gather(*map(cache.get, KEYS), return_exceptions=True)

    cache = AsyncClient(cluster.addrs)
    with closing(asyncio.new_event_loop()) as loop, store_keys(cluster):
        loop.set_exception_handler(lambda *_: None)
        for limit in limits(_asyncio, _connection):
            with limit.set():
                got = loop.run_until_complete(read())
            assert all(value == own or isinstance(value, TimeIsUp) for value, own in zip(got, VALUES, strict=True))
            assert loop.run_until_complete(read()) == VALUES
        loop.run_until_complete(cache.close())


def test_async_client_notices_a_read_that_the_loop_dropped(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    async def read() -> None:
        async with AsyncClient(cluster.addrs) as cache:
            await cache.get(KEYS[0])
            take = _asyncio._Connection.buffer_updated

            def drop_first_reply(connection: _asyncio._Connection, nbytes: int) -> None:
                if VALUES[0] in bytes(connection._buffer[:nbytes]):
                    monkeypatch.undo()
                    dropped.set()
                else:
                    take(connection, nbytes)

            dropped = asyncio.Event()
            monkeypatch.setattr(_asyncio._Connection, "buffer_updated", drop_first_reply)
            first = asyncio.create_task(cache.get(KEYS[0]))
            await dropped.wait()
            assert [await cache.get(KEYS[1]), await first] == [VALUES[1], VALUES[0]]

    with store_keys(cluster):
        asyncio.run(read())


def test_inner_session_ends_though_its_with_is_interrupted() -> None:
    with Session() as outer:
        for limit in limits(_scope):
            inner = Session()
            with limit.set(), inner:
                pass
            assert Session.current() is outer


def test_inner_session_ends_though_its_exit_never_begins() -> None:
    with Session() as outer:
        inner, limit = Session(), Limit(0, sessions)
        with ExitStack() as limited, inner:
            limited.enter_context(limit.set())
        assert Session.current() is outer


def test_interrupted_lookup_holds_up_no_other_thread() -> None:
    for line in range(20):
        lookup = _resolver.Resolver("127.0.0.1", 1).look_up(moved=False)  # threads share the last answer
        with Limit(line, _resolver, threading).set():
            lookup.done()
        (other := threading.Thread(target=lookup.result, daemon=True)).start()
        other.join(30)
        assert not other.is_alive()


def test_lease_is_not_renewed_once_the_start_of_its_renewals_is_interrupted() -> None:
    def start(renew: _lease.Renew) -> Callable[[], object]:
        renewals.append(renew)
        raise TimeIsUp

    renewals, commands = list[_lease.Renew](), Fake().client._commands
    with Session(), pytest.raises(TimeIsUp):
        finish(commands.get_or_load("fare", pytest.fail, None, start))
    assert finish(renewals[0]()) is False


def test_session_is_not_left_locked_by_a_handler_that_runs_just_after_it_is_taken() -> None:
    class Interrupted:
        """As in Python 3.14."""

        def acquire(self) -> None:
            lock.acquire()
            raise TimeIsUp

        def release(self, *_: object) -> None:
            lock.release()

        __enter__, __exit__ = acquire, release

    session, lock, stand_in = Session(), threading.Lock(), Interrupted()
    vars(session)["_lock"] = stand_in
    for call in (session.export, session._branches, lambda: session.merge("new"), lambda: session._advance((), "new")):
        with pytest.raises(TimeIsUp):
            call()
        assert not lock.locked()
