"""A generator that is dropped unfinished keeps its session while it can run, and leaves it to no other."""

import asyncio
import gc
import sys
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import ExitStack

import pytest

from waypoint import Session, _scope

Stream = Callable[[list[object]], AsyncIterator[str]]


async def forked(_held: list[object]) -> AsyncIterator[str]:
    with Session.current().fork():
        yield Session.current().export()


async def stacked(_held: list[object]) -> AsyncIterator[str]:
    with ExitStack() as stack:
        stack.enter_context(Session.current().fork())
        yield Session.current().export()


def first_part(stream: Stream, in_cycle: bool) -> str:
    """Closes the loop first, so that nothing closes the generator."""

    async def begin() -> str:
        return await anext(parts)

    held: list[object] = []
    parts, loop = stream(held), asyncio.new_event_loop()
    if in_cycle:
        held.append(parts)
    try:
        return loop.run_until_complete(begin())
    finally:
        loop.close()


UNTOLD = pytest.mark.xfail(sys.version_info < (3, 12), reason="nothing tells of its start or end", strict=False)


@pytest.mark.parametrize("in_cycle", [False, True])
@pytest.mark.parametrize("stream", [forked, pytest.param(stacked, marks=UNTOLD)])
def test_later_generator_has_its_own_session(stream: Stream, in_cycle: bool, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_scope, "_in_generators", {})
    for request in range(100):
        with Session.from_token(f"t{request}"):
            assert first_part(stream, in_cycle) == f"t{request}"
        gc.collect(1)
    gc.collect()
    assert all(code is not forked.__code__ for _, code in _scope._in_generators)


def test_generator_that_the_collector_closes_has_its_session() -> None:
    def parts(_held: list[object]) -> Iterator[None]:
        with own:
            try:
                yield
            finally:
                seen.append(Session.current())

    async def begin() -> None:
        held: list[object] = []
        held.append(stream := parts(held))
        next(stream)

    own = Session()
    seen: list[Session] = []
    asyncio.run(begin())
    with Session():
        gc.collect()
    assert seen == [own]


def test_collected_generator_that_its_loop_closes_has_its_session() -> None:
    async def parts(_held: list[object]) -> AsyncIterator[None]:
        with own:
            try:
                yield
            finally:
                await asyncio.sleep(0)
                seen.put_nowait(_scope.current())

    async def begin() -> None:
        held: list[object] = []
        held.append(stream := parts(held))
        await anext(stream)

    async def main() -> Session | None:
        await asyncio.create_task(begin())
        with Session():
            gc.collect()
        return await asyncio.wait_for(seen.get(), 30)

    own, seen = Session(), asyncio.Queue[Session | None]()
    assert asyncio.run(main()) is own
