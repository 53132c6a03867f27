"""The fake gives no older rows than servers would, and refuses the messages that they do."""

import pytest
from conftest import fails

from waypoint import MessageId, Session, WaypointError, message_headers
from waypoint.testing import Fake

pytestmark = pytest.mark.usefixtures("session")


@pytest.mark.parametrize(("revision", "shown"), [(None, b"set"), (4, b"row")])
def test_fake_keeps_a_set_that_races_a_fill_unless_it_is_a_hint(revision: int | None, shown: bytes) -> None:
    def load() -> str:
        cache.set("fare", "set", revision=revision)
        return "row"

    cache = Fake().client
    cache.get_or_load("fare", load)
    assert cache.get_or_load("fare", lambda: "row") == shown


def test_fake_refuses_a_message_whose_worker_has_read_a_later_write() -> None:
    fake, write_id = Fake(), MessageId(message_headers(), step=0)
    fake.client.set("hold", "cancelled")
    fake.settle()
    with Session():
        assert fake.client.get("hold") == b"cancelled"
        with pytest.raises(WaypointError, match="after the message was sent"):
            fake.client.set("hold", "held", write_id=write_id)
    with Session():
        fake.client.set("hold", "held", write_id=write_id)
        assert fake.client.get("hold") == b"cancelled"


def test_fake_counts_a_ttl_from_the_sending() -> None:
    fake = Fake()
    fake.advance(10)
    write_id = MessageId(message_headers(), step=0)
    fake.advance(2)
    with pytest.raises(WaypointError, match="already expired"):
        fake.client.set("hold", "held", 2, write_id=write_id)
    fake.client.set("hold", "held", 3, write_id=write_id)
    assert fake.client.get("hold") == b"held"
    fake.advance(1)
    assert fake.client.get("hold") is None


def test_scripts_earlier_writes_stand_after_its_error(fake: Fake) -> None:
    fake.define("fails", lambda call, _: (call("SET", "held"), call("INCRBY", 1), call("DEL")))
    with Session():
        with fails("ERR"):
            fake.client.eval("k", "fails")
        assert fake.client.get("k") == b"held"


def test_message_beats_its_own_earlier_decision_and_is_stale_after_anothers(fake: Fake) -> None:
    with Session():
        headers = message_headers()
        fake.client.incr("later")
    fake.settle()
    with Session.from_headers(headers), fails("STALE"):
        fake.client.delete("later", write_id=MessageId(headers, step=0))
    with Session.from_headers(headers):
        fake.client.set_if_absent("hold", "ada", write_id=MessageId(headers, step=0))
        fake.client.delete("hold", write_id=MessageId(headers, step=1))
        assert fake.client.get("hold") is None


def test_in_the_fake_a_watchs_session_alone_sees_what_it_hears() -> None:
    fake = Fake()
    cache = fake.client
    events = (event for event in cache.watch(prefix="fare:") if event.kind != "progress")
    assert next(events).kind == "reset"
    with Session():
        cache.set("other", "1")
        cache.set("fare:1", "455", ttl=60)
    assert (next(events).key, cache.get("fare:1"), cache.get("other")) == ("fare:1", b"455", b"1")
    with Session():
        assert cache.get("fare:1") is None
    fake.advance(60)
    ended = next(events)
    cache.delete("fare:2")
    resumed = next(e for e in cache.watch(["fare:1", "fare:2"], cursor=ended.cursor) if e.kind != "progress")
    assert (ended.kind, resumed.kind, resumed.key) == ("expired", "del", "fare:2")
