import asyncio
import os
import pickle
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path
from threading import Event
from typing import Any
from uuid import uuid4

import django
import pytest
from conftest import Cluster, fails
from django.conf import settings
from django.contrib.sessions.backends.base import UpdateError
from django.core.cache import caches
from django.test import override_settings

from waypoint import Client, Session, WaypointError
from waypoint._clock import Clock
from waypoint._io import finish
from waypoint._region import Region
from waypoint._resp import Word, encode
from waypoint.django import _turn
from waypoint.django.cache import WaypointCache
from waypoint.django.sessions import SessionStore
from waypoint.testing import Fake

settings.configure(SECRET_KEY="for tests", USE_TZ=True)
django.setup()

BACKEND = "waypoint.django.cache.WaypointCache"


@pytest.fixture(params=["cluster", "fake"])
def cache(request: pytest.FixtureRequest, cluster: Cluster, session: Session) -> Iterator[Any]:
    patient = {"LOCATION": cluster.addrs, "OPTIONS": {"fallback_after": 60}}  # a stall must not pass for a cut
    where = patient if request.param == "cluster" else {"OPTIONS": {"client": Fake().client}}
    with override_settings(CACHES={"default": {"BACKEND": BACKEND, "KEY_PREFIX": request.node.name, **where}}):
        yield caches["default"]


def test_values_come_back_as_they_were(cache: Any) -> None:
    cache.set_many({"seats": 1000, "none": None, "gone": 1, "zero": 1})
    cache.set("zero", 2, timeout=0)
    assert cache.delete("gone") and not cache.delete("gone")
    assert cache.get_many(["seats", "none", "gone", "zero"]) == {"seats": 1000, "none": None}
    assert "none" in cache and cache.get("seats", version=2, default="miss") == "miss"


def test_get_or_set_is_a_safe_fill(cache: Any) -> None:
    updater = Session()

    def load() -> str:
        with updater:
            cache.delete("raced")
        return "old"

    assert cache.get_or_set("raced", load) == "old"
    Session.current().merge(updater.export())
    assert cache.get("raced") is None
    assert cache.get_or_set("alone", lambda: "row") == asyncio.run(cache.aget_or_set("alone", "again")) == "row"


def test_constant_default_replaces_no_write(cache: Any) -> None:
    def load() -> int:
        cache.set("seats", 5)
        return 0

    assert (cache.get_or_set("seats", load), cache.get_or_set("seats", 0), cache.get("seats")) == (0, 5, 5)


def test_what_cannot_be_right_raises_and_changes_nothing(cache: Any) -> None:
    cache.set("seats", 1000)
    for method in ("incr_version", "decr_version", "clear"):
        args = () if method == "clear" else ("seats", 1)
        with fails("UNSUPPORTED"):
            getattr(cache, method)(*args)
        if hasattr(cache, f"a{method}"):  # Django has these from 4.0
            with fails("UNSUPPORTED"):
                asyncio.run(getattr(cache, f"a{method}")(*args))
    assert cache.get("seats") == 1000


def test_add_stores_only_where_get_would_miss(cache: Any) -> None:
    assert cache.add("lock", "none", 0) and cache.add("lock", None) and not cache.add("lock", "second", 0)
    assert not asyncio.run(cache.aadd("lock", "second")) and cache.get("lock", "miss") is None
    cache.client.set(cache.make_key("forged"), pickle.dumps(1))
    with pytest.raises(ValueError, match="not found"):
        cache.incr("forged")
    assert cache.add("forged", 5) and cache.get("forged") == 5


def test_counter_keeps_its_ttl_until_it_is_touched(cache: Any) -> None:
    def hours_left() -> int:
        return round(int(cache.client.read(cache.make_key("seats"), "PTTL")) / 3_600_000)

    with pytest.raises(ValueError, match="not found"):
        cache.incr("seats")
    assert not cache.touch("seats") and not cache.touch("seats", None) and cache.get_or_set("seats", 10, 3600) == 10
    assert (cache.incr("seats"), cache.decr("seats", 4), asyncio.run(cache.adecr("seats")), hours_left()) == (
        11,
        7,
        6,
        1,
    )
    assert cache.touch("seats", 7200) and (cache.get("seats"), hours_left()) == (6, 2)
    assert cache.touch("seats", None) and asyncio.run(cache.atouch("seats", None)) and hours_left() == 0
    assert cache.touch("seats", 0) and cache.get("seats") is None


def test_get_or_set_stores_after_a_counter_has_ended(cache: Any) -> None:
    assert cache.add("seats", 1) and cache.touch("seats", 0)
    assert (cache.get_or_set("seats", 5), cache.incr("seats")) == (5, 6)


def test_parallel_requests_add_once_and_lose_no_increment(cache: Any) -> None:
    def request(_: int) -> tuple[bool, int]:
        with begun.fork():
            return cache.add("hits", 0), cache.incr("hits")

    cache.delete("hits")
    begun = Session.current()
    with ThreadPoolExecutor(4) as threads:
        added, counts = zip(*threads.map(request, range(20)), strict=True)
    assert sum(added) == 1 and sorted(counts) == list(range(1, 21))


def test_an_increment_from_afar_gets_its_turn(cluster: Cluster, session: Session) -> None:
    def at(addrs: list[str]) -> Any:
        return WaypointCache(addrs, {"KEY_PREFIX": "turns", "OPTIONS": {"fallback_after": 60}})

    def count_at_home() -> int:
        with Session():
            made = 0
            while not done.is_set():
                home.incr("hits")
                made += 1
            return made

    home, far, done = at(cluster.addrs), at([cluster.west]), Event()
    home.set("hits", 0)
    with ThreadPoolExecutor(2) as threads:
        counts = [threads.submit(count_at_home) for _ in range(2)]
        try:
            for _ in range(3):
                far.incr("hits")
        finally:
            done.set()
    assert home.incr("hits", 0) == 3 + sum(count.result() for count in counts)


def test_a_later_caller_does_not_end_an_earlier_ones_turn(cache: Any, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_turn, "_LONGEST_MS", 3_600_000)
    name = cache.make_key("queue")
    plea = name + "\0turn"
    with _turn.Turn(cache.client, name) as earlier:
        cache.client.get(plea)  # time passes
        with _turn.Turn(cache.client, name) as later:
            later.lost()
            its_own = cache.client.get(plea)
            earlier.lost()
            held = cache.client.get(plea)
            assert its_own and held and held != its_own
            later.lost()
        with _turn.Turn(cache.client, name) as latest:
            latest.lost()
        assert cache.client.get(plea) == held
    assert cache.client.get(plea) is None


def test_servers_may_be_listed_with_spaces() -> None:
    with override_settings(CACHES={"default": {"BACKEND": BACKEND, "LOCATION": "127.0.0.1:1, 127.0.0.1:2"}}):
        servers = caches["default"].client._commands.backend._servers.home
    assert [server.addr for server in servers] == ["127.0.0.1:1", "127.0.0.1:2"]


def logged_in() -> SessionStore:
    store = SessionStore()
    store["user"] = "ada"
    store.save()
    return store


def test_session_is_seen_without_a_token_until_it_ends(cache: Any) -> None:
    store = logged_in()
    old_key = store.session_key
    store.cycle_key()
    with Session():
        assert SessionStore(store.session_key)["user"] == "ada"
        for unknown in (old_key, "x" * 5000, "neverissued"):
            assert SessionStore(unknown).load() == {}
    store.set_expiry(-1)
    store.save()
    assert SessionStore(store.session_key).load() == {}


def test_new_session_is_written_until_its_region_has_it(cache: Any, monkeypatch: pytest.MonkeyPatch) -> None:
    write = cache.client.set
    writes = iter([lambda *_: None])  # as if another region had taken it
    monkeypatch.setattr(cache.client, "set", lambda *args: next(writes, write)(*args))
    store = SessionStore()
    store.create()
    assert store.exists(store.session_key)


def test_save_cannot_undo_a_logout(cache: Any, monkeypatch: pytest.MonkeyPatch) -> None:
    slow = logged_in()
    key, encode = slow.session_key, slow.encode

    def log_out_between_check_and_write(data: Any) -> Any:
        SessionStore(key).flush()
        return encode(data)

    monkeypatch.setattr(slow, "encode", log_out_between_check_and_write)
    with pytest.raises(UpdateError):
        slow.save()
    assert SessionStore(key).load() == {}


@pytest.mark.parametrize(("age", "delay"), [(10_000_000, 10), (60, 10), (10_000_000, 4000)])
def test_logout_outlives_a_save_from_a_region_that_had_not_heard_of_it(
    age: int, delay: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    fake = Fake()
    with override_settings(CACHES={"default": {"BACKEND": BACKEND, "OPTIONS": {"client": fake.client}}}):
        far = logged_in()
        far.set_expiry(age)
        far.save()
        behind_the_cut = {key: far._latest(key)[0] for key in far._keys(far.session_key)}
        SessionStore(far.session_key).flush()
        fake.advance(delay)
        monkeypatch.setattr(far, "_latest", lambda *keys: [behind_the_cut[key] for key in keys])
        monkeypatch.setattr(far, "_write_until", lambda write, _: far._write(write))
        far.set_expiry(10_000_000)
        with suppress(UpdateError):
            far.save()
        fake.advance(10_000_000 - 5)
        assert SessionStore(far.session_key).load() == {}


@pytest.mark.parametrize("cache", ["cluster"], indirect=True)
@pytest.mark.parametrize("end", ["logout", "eviction"])
def test_session_of_an_earlier_release_lives_on_and_never_goes_back(cache: Any, end: str) -> None:
    store = SessionStore(key := "e" * 32)
    cache.client.set(cache.make_key(f"session:{{{key}}}"), store.encode({"user": "ada"}), 600)
    store["cart"] = 1
    store.save()
    assert SessionStore(key).load() == {"user": "ada", "cart": 1}
    if end == "logout":
        store.flush()
    else:
        store._remove(store._keys(key)[1])
    assert SessionStore(key).load() == {}


def test_late_copy_of_a_save_undoes_nothing(cache: Any, monkeypatch: pytest.MonkeyPatch) -> None:
    if not isinstance(cache.client._commands.backend, Region):
        pytest.skip("the fake sends no copies")
    store = logged_in()
    sent: list[Sequence[Word]] = []

    def record(words: Sequence[Word]) -> bytes:
        if "SET" in str(words[0]):
            sent.append(words)
        return encode(words)

    monkeypatch.setattr("waypoint._shape.encode", record)
    for cart in (1, 2):
        store["cart"] = cart
        store.save()
    finish(cache.client._commands.backend.run(sent[0]))
    assert SessionStore(store.session_key)["cart"] == 2


def test_save_beats_one_from_a_clock_that_is_ahead(cache: Any, monkeypatch: pytest.MonkeyPatch) -> None:
    store, now = logged_in(), Clock.now
    with monkeypatch.context() as ahead:
        ahead.setattr(Clock, "now", lambda clock: now(clock) + 0.05)
        store["cart"] = 1
        store.save()
    store["cart"] = 2
    store.save()
    assert SessionStore(store.session_key)["cart"] == 2


def test_outage_is_an_error_and_no_logout(cluster: Cluster) -> None:
    wrong = {"BACKEND": BACKEND, "LOCATION": cluster.secured, "OPTIONS": {"timeout": 0.2}}
    with override_settings(CACHES={"default": wrong}), pytest.raises(WaypointError):
        SessionStore("a" * 32).load()


def test_save_that_never_shows_here_ends(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    def lose(*_: object) -> None:
        assert time.monotonic() < give_up_at, "the save goes on and on"

    quick = {"BACKEND": BACKEND, "LOCATION": cluster.addrs, "OPTIONS": {"timeout": 2}}
    with override_settings(CACHES={"default": quick}):
        store, give_up_at = logged_in(), time.monotonic() + 15
        monkeypatch.setattr(Client, "set", lose)
        store["cart"] = 1
        with fails("TRYAGAIN"):
            store.save()


def test_session_is_not_saved_as_a_task_that_overload_turns_away(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    def record(words: Sequence[Word]) -> bytes:
        if words[0] in ("WP.SET", "WP.DEL"):
            writes.append(words)
        return encode(words)

    writes: list[Sequence[Word]] = []
    monkeypatch.setattr("waypoint._shape.encode", record)
    with override_settings(CACHES={"default": {"BACKEND": BACKEND, "LOCATION": cluster.addrs}}):
        logged_in().flush()
    assert len(writes) >= 3 and not any("new" in words for words in writes)


def test_full_cache_lets_a_user_log_out(cache: Any, monkeypatch: pytest.MonkeyPatch) -> None:
    def refuse(*_: object) -> None:
        raise WaypointError("OOM", "the cache is full")

    store = logged_in()
    key = store.session_key
    monkeypatch.setattr(Client, "set", refuse)
    store.flush()
    assert not SessionStore().exists(key)


def test_callable_default_replaces_no_write(cache: Any) -> None:
    def load() -> list[str]:
        cache.set("cart", ["12A"])
        return []

    assert (cache.get_or_set("cart", load), cache.get_or_set("cart", list)) == ([], ["12A"])
    Session.current().merge("db-" + "f" * 16)  # as after many fallbacks
    assert cache.get_or_set("cart", list) == cache.get("cart") == ["12A"]


@pytest.mark.parametrize("default", [[], list])
def test_default_stands_in_for_no_value_that_is_out_of_reach(
    cache: Any, default: object, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def refuse(*_: object, **__: object) -> None:
        raise WaypointError("TRYAGAIN", "this region lacks the session's past")

    cache.set("cart", ["12A"])
    monkeypatch.setattr(cache.client._commands.backend, "run", refuse)
    with fails("TRYAGAIN"):
        cache.get_or_set("cart", default)


class Tripwire:
    def __reduce__(self) -> tuple[Any, ...]:
        return pytest.fail, ("a value that the site never stored was unpickled",)


@pytest.mark.parametrize("kind", ["bare", "integer", "empty", "altered", "moved", "another secret's"])
def test_value_that_the_site_did_not_sign_for_its_key_is_a_miss(cache: Any, kind: str) -> None:
    cache.set("k", "signed")
    cache.set("other", Tripwire())
    head = cache.client.get(cache.make_key("k")).removesuffix(pickle.dumps("signed"))
    with override_settings(SECRET_KEY="another"):
        cache.set("k", Tripwire())
    stored = {
        "bare": pickle.dumps(Tripwire()),
        "integer": b"5",
        "empty": b"",
        "altered": head + pickle.dumps(Tripwire()),
        "moved": cache.client.get(cache.make_key("other")),
        "another secret's": cache.client.get(cache.make_key("k")),
    }
    cache.client.set(cache.make_key("k"), stored[kind])
    assert (cache.get("k", "miss"), cache.get_many(["k"]), "k" in cache) == ("miss", {}, False)
    assert (cache.get_or_set("k", 1, timeout=0), cache.get_or_set("k", lambda: 2)) == (1, 2)
    assert cache.get("k") == (None if kind in ("altered", "moved") else 2)


def test_values_outlive_a_rotation_of_the_secret(cache: Any) -> None:
    cache.set("k", 5)
    with override_settings(SECRET_KEY="next", SECRET_KEY_FALLBACKS=[settings.SECRET_KEY]):
        assert cache.get_or_set("k", 0) == cache.get("k") == 5


def test_bare_pickles_and_signed_ones_can_share_a_cache_during_an_upgrade(cache: Any) -> None:
    trusting = type(cache)([], {"OPTIONS": {"client": cache.client}, "TRUST_UNSIGNED": True})
    trusting.key_prefix = cache.key_prefix
    cache.client.set(cache.make_key("old"), pickle.dumps(1))
    trusting.set("new", 2)
    assert trusting.get_many(["old", "new"]) == {"old": 1, "new": 2} and trusting.get_or_set("old", 0) == 1
    assert pickle.loads(cache.client.get(cache.make_key("new"))) == cache.get("new") == 2


def test_bare_pickle_runs_no_code_during_an_upgrade(cache: Any, tmp_path: Path) -> None:
    class Forged:
        def __reduce__(self) -> tuple[Any, ...]:
            return os.mkdir, (str(tmp_path / "made"),)

    trusting = type(cache)([], {"OPTIONS": {"client": cache.client}, "TRUST_UNSIGNED": True})
    plain = {"at": datetime.now(UTC), "fare": Decimal("3.99"), "seats": {"12A"}, "id": uuid4()}
    for key, value in {"forged": Forged(), "plain": plain}.items():
        cache.client.set(trusting.make_key(key), pickle.dumps(value))
    assert trusting.get_many(["forged", "plain"]) == {"plain": plain}
    assert not trusting.add("forged", "a second holder") and trusting.get_or_set("forged", "default") == "default"
    assert not (tmp_path / "made").exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the cache could tell which value is the latest")
def test_writer_cannot_put_back_an_old_signed_value(cache: Any) -> None:
    cache.set("role", "admin")
    old = cache.client.get(cache.make_key("role"))
    cache.set("role", "guest")
    cache.client.set(cache.make_key("role"), old)
    assert cache.get("role") != "admin"


def test_racing_constants_leave_the_first_in_both_regions(cluster: Cluster) -> None:
    regions = {"default": cluster.addrs, "west": [cluster.west]}
    patient = {"BACKEND": BACKEND, "OPTIONS": {"timeout": 60, "fallback_after": 60}}
    with override_settings(CACHES={name: {**patient, "LOCATION": addrs} for name, addrs in regions.items()}):
        for key in (f"racing constant {i}" for i in range(3)):
            given = []
            for name in regions:
                with Session():
                    given.append(caches[name].get_or_set(key, name, None))
            with Session():
                caches["default"].client.sync()
                assert [*given, caches["default"].get(key)] == ["default"] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="racing fills that differ cancel each other")
def test_racing_callables_leave_one_of_their_results(cluster: Cluster) -> None:
    def overtaken() -> str:
        with Session():
            caches["west"].get_or_set(key, lambda: "west", None)
            caches["default"].client.sync()
        return "east"

    key, regions = "racing callables", {"default": cluster.addrs, "west": [cluster.west]}
    patient = {"BACKEND": BACKEND, "OPTIONS": {"timeout": 60, "fallback_after": 60}}
    with override_settings(CACHES={name: {**patient, "LOCATION": addrs} for name, addrs in regions.items()}):
        with Session():
            caches["default"].get_or_set(key, overtaken, None)
        with Session():
            caches["default"].client.sync()
            assert caches["default"].get(key) in ("east", "west")


def test_call_that_finds_a_result_as_it_is_about_to_fill_cancels_none(
    fake: Fake, monkeypatch: pytest.MonkeyPatch
) -> None:
    def overtaken(name: str) -> Any:
        if len(reads := reads_of.setdefault(name, [])) == 1:  # the call's second read, after its miss
            monkeypatch.undo()
            cache.get_or_set("k", lambda: "first")
        reads.append(name)
        return read(name)

    reads_of: dict[str, list[str]] = {}
    with override_settings(CACHES={"default": {"BACKEND": BACKEND, "OPTIONS": {"client": fake.client}}}), Session():
        read = (cache := caches["default"])._get_pickle
        monkeypatch.setattr(cache, "_get_pickle", overtaken)
        assert cache.get_or_set("k", lambda: "second") == cache.get("k") == "first"


@pytest.mark.parametrize("loads", [False, True])
def test_logout_ends_a_session_that_its_region_does_not_see(
    cache: Any, loads: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    key = logged_in().session_key
    behind_the_cut = SessionStore(key)
    monkeypatch.setattr(behind_the_cut, "_latest", lambda *keys: [None] * len(keys))
    if loads:
        assert behind_the_cut.get("user") is None
    behind_the_cut.flush()
    assert SessionStore(key).load() == {}


def test_logout_ends_a_session_that_it_does_not_see_whatever_the_clocks_say(
    cache: Any, monkeypatch: pytest.MonkeyPatch
) -> None:
    key = logged_in().session_key
    behind_the_cut = SessionStore(key)
    monkeypatch.setattr(behind_the_cut, "_latest", lambda *keys: [None] * len(keys))
    monkeypatch.setattr(behind_the_cut, "_remove", lambda _: None)  # as if it lost to a login on a fast clock
    behind_the_cut.flush()
    assert SessionStore(key).load() == {}


@pytest.mark.parametrize("fills", [True, False])
def test_constant_waits_for_its_home_only_if_no_fill_can_store_it(
    fills: bool, fake: Fake, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def slow(key: str, command: Any, write_id: None, quick: bool = False) -> Any:
        if quick:
            raise WaypointError("TRYAGAIN", "the home is slow")
        waited.append(key)
        return await do(key, command, write_id)

    do, waited = fake.client._commands.do, list[str]()
    monkeypatch.setattr(fake.client._commands, "do", slow)
    if not fills:  # as after a counter has ended
        monkeypatch.setattr(fake._model, "_fill", lambda *_: 0)
    with override_settings(CACHES={"default": {"BACKEND": BACKEND, "OPTIONS": {"client": fake.client}}}), Session():
        assert caches["default"].get_or_set("seats", 5) == caches["default"].get("seats") == 5
    assert len(waited) == (not fills)


@pytest.mark.xfail(raises=ValueError, reason="a key takes no fill for a minute after a decided value has ended")
def test_callables_result_is_stored_after_a_counter_has_ended(cluster: Cluster) -> None:
    with override_settings(CACHES={"default": {"BACKEND": BACKEND, "LOCATION": cluster.addrs}}), Session():
        cache = caches["default"]
        assert cache.add("views again", 1) and cache.client.do(cache.make_key("views again"), "DEL")
        assert (cache.get_or_set("views again", lambda: 5), cache.incr("views again")) == (5, 6)


@pytest.mark.xfail(raises=AssertionError, reason="the logout cannot know how long its mark must last")
def test_unseen_logout_on_a_slow_clock_outlasts_a_long_session(fake: Fake, monkeypatch: pytest.MonkeyPatch) -> None:
    with override_settings(CACHES={"default": {"BACKEND": BACKEND, "OPTIONS": {"client": fake.client}}}):
        (login := logged_in()).set_expiry(4 * settings.SESSION_COOKIE_AGE)
        login.save()
        behind_the_cut = SessionStore(login.session_key)
        monkeypatch.setattr(behind_the_cut, "_latest", lambda *keys: [None] * len(keys))
        monkeypatch.setattr(behind_the_cut, "_remove", lambda _: None)  # as if it lost to a login on a fast clock
        behind_the_cut.flush()
        fake.advance(3 * settings.SESSION_COOKIE_AGE)
        assert SessionStore(login.session_key).load() == {}
