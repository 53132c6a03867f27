"""What warm sends."""

from collections.abc import Iterator, Sequence
from typing import Any

import pytest

from waypoint import Row, Session, Warmed
from waypoint.testing import Fake


def test_the_highest_revision_of_a_key_is_cached() -> None:
    cache = Fake().client
    with Session():
        assert cache.warm([Row("fare", str(n), revision=n) for n in (1, 3, 2)]) == Warmed(cached=1, skipped=2)
        assert cache.get("fare") == b"3"


def test_deletes_are_kept_before_a_standby_is_read(monkeypatch: pytest.MonkeyPatch) -> None:
    fake = Fake()
    sent: list[Sequence[Any]] = []
    answer = fake._model._answer

    def record(words: Sequence[Any]) -> Any:
        sent.append(words)
        return answer(words)

    def rows() -> Iterator[Row]:
        assert sent == [["WP.RETAIN", "STANDBY"]]
        yield Row("fare", "399")

    monkeypatch.setattr(fake._model, "_answer", record)
    with Session():
        assert fake.client.warm(rows()) == Warmed(cached=1)
