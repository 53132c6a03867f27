"""This shows a bug that is still open; see test_open.py."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextvars import copy_context

import pytest

from waypoint import Session
from waypoint.testing import Fake


@pytest.mark.xfail(reason="the generator's scope is not in the context that resumes it")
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
