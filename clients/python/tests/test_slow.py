"""A call that is always slow gets no PING until its reply is overdue."""

import time
from collections.abc import Sequence

import pytest
import scripted

from waypoint import Client, _blocking, _slow


@pytest.mark.usefixtures("session")
def test_first_ping_waits_for_the_usual_reply(monkeypatch: pytest.MonkeyPatch) -> None:
    now, takes, reading = 1000.0, 0.0, False
    first_pings: list[int] = []
    poll = _blocking._poll

    def poll_later(connections: Sequence[_blocking._Connection], until: float) -> float:
        nonlocal now, reading
        if reading:
            first_pings.append(round((until - now) * 1000))
            now, reading = now + takes, False
        poll(connections, now + 60)
        return 0  # so no timer fires

    monkeypatch.setattr(time, "monotonic", lambda: now)
    monkeypatch.setattr(_blocking, "_poll", poll_later)
    with scripted.node({"WP.GET": lambda *_: [b"token", None]}) as server, Client([server.addr]) as cache:

        def read(key: str, *millis: int) -> list[int]:
            """Makes reads that take so long, and returns when each would have sent its first PING."""
            nonlocal takes, reading
            first_pings.clear()
            for each in millis:
                takes, reading = each / 1000, True
                cache.get(key)
            return first_pings

        cache.get("connect")
        assert read("far", 65, 60, 62, 62) == [5, 5, 65, 65]
        assert read("near", 1, 90, 1, 1) == [5, 5, 5, 5]
        assert read("far", 1, 1) == [67, 5]
        assert read("farthest", 225, 225, 225) == [5, 5, 75]


def test_slow_calls_take_bounded_memory() -> None:
    slow = _slow.SlowCalls()
    for i in range(3 * _slow._REMEMBERED):
        slow.note(["WP.GET", i], 1)
    assert len(slow._last_two) <= _slow._REMEMBERED
