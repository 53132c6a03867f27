"""Gives the same seeded calls to Waypoint's Django back ends and to Django's own, and compares the outcomes."""

import os
import random
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import pytest
import test_django
from django.contrib.sessions.middleware import SessionMiddleware
from django.core.cache import caches
from django.http import HttpResponse
from django.test import RequestFactory, override_settings

from waypoint import Session
from waypoint.testing import Fake

SEEDS = range(int(os.environ.get("SEEDS", "10")))
PAUSE = 70  # no multiple of it is a timeout, so nothing ends just as it is asked for
KEYS, TIMEOUTS = ["a", "b", "é"], [None, 0, -1, 100, 500]
VALUES = [0, 7, -2.5, None, "", "text", [1], {"k": b"\xff"}]
STOCK = {"BACKEND": "django.core.cache.backends.locmem.LocMemCache"}


@pytest.fixture
def pause(fake: Fake, monkeypatch: pytest.MonkeyPatch) -> Callable[[], None]:
    def advance() -> None:
        now[0] += PAUSE
        fake.advance(PAUSE)

    now = [time.time()]
    monkeypatch.setattr(time, "time", lambda: now[0])
    return advance


def outcome(call: Callable[[], Any]) -> Any:
    try:
        return call()
    except (ValueError, TypeError, KeyError) as error:
        return type(error)


@pytest.mark.parametrize("seed", SEEDS)
def test_cache_answers_as_djangos_own(seed: int, fake: Fake, pause: Callable[[], None]) -> None:
    pick, story = random.Random(seed).choice, list[object]()
    own = {"BACKEND": test_django.BACKEND, "OPTIONS": {"client": fake.client}}
    with override_settings(CACHES={"default": own, "stock": {**STOCK, "LOCATION": f"cache {seed}"}}), Session():
        for _ in range(300):
            key, value, timeout = pick(KEYS), pick(VALUES), pick([(), *zip(TIMEOUTS)])
            calls: list[tuple[Any, ...]] = [
                *((name, key, value, *timeout) for name in ("set", "add", "get_or_set")),
                ("get_or_set", key, partial(lambda made: made, value), *timeout),
                ("set_many", {key: value, pick(KEYS): 1}, *timeout),
                ("touch", key, *timeout),
                ("get", key, "miss"),
                *((name, key) for name in ("has_key", "delete", "incr", "decr")),
                *((name, [key, pick(KEYS)]) for name in ("get_many", "delete_many")),
                ("pause",),
            ]
            (name, *args), version = pick(calls), pick([None, None, 2])
            story.append((name, *args, version))
            if name == "pause":
                pause()
                continue
            if name == "delete":
                caches["stock"].has_key(key, version)  # it would count a key that has expired
            got, want = (
                outcome(partial(getattr(caches[c], name), *args, version=version)) for c in ("default", "stock")
            )
            assert got == want, story


STEPS: dict[str, Callable[[Any, int], object]] = {
    "login": lambda session, n: session.update({"user": n}),
    "add": lambda session, n: session.update({"cart": [*session.get("cart", []), f"{n} é"]}),
    "forget": lambda session, _: session.pop("user", None),
    "remember": lambda session, _: session.set_expiry(1000),
    "until the browser closes": lambda session, _: session.set_expiry(0),
    "usual age": lambda session, _: session.set_expiry(None),
    # Django's own fails to save under a key that has ended, unless it has tried to load that.
    "save": lambda session, _: (session.get("user"), session.save()),
    "clear": lambda session, _: (session.get("user"), session.clear()),
    "cycle": lambda session, _: session.cycle_key(),
    "logout": lambda session, _: session.flush(),
}


def visit(engine: str, jars: dict[str, str], steps: list[str], n: int) -> tuple[object, ...]:
    """The browser keeps its cookie past its age, as a thief would."""

    def view(request: Any) -> Any:
        before = repr(dict(request.session)) if n % 4 else "unread"
        for step in steps:
            STEPS[step](request.session, n)
        return HttpResponse(before)

    alias = "default" if engine.startswith("waypoint") else "stock"
    with override_settings(SESSION_ENGINE=engine, SESSION_CACHE_ALIAS=alias):
        sent = jars.get(engine, "")
        response = SessionMiddleware(view)(RequestFactory().get("/", HTTP_COOKIE=f"sessionid={sent}"))
    if (cookie := response.cookies.get("sessionid")) is None:
        return (response.content,)
    jars[engine] = cookie.value
    return response.content, cookie.value == sent, cookie["max-age"]


@pytest.mark.parametrize("seed", SEEDS)
def test_sessions_answer_as_djangos_own(seed: int, fake: Fake, pause: Callable[[], None]) -> None:
    rng, story, browsers = random.Random(seed), list[object](), [dict[str, str](), dict[str, str]()]
    own = {"BACKEND": test_django.BACKEND, "OPTIONS": {"client": fake.client}}
    both = {"default": own, "stock": {**STOCK, "LOCATION": f"sessions {seed}"}}
    with override_settings(CACHES=both, SESSION_COOKIE_AGE=200, SESSION_SAVE_EVERY_REQUEST=seed % 2 == 1):
        for n in range(100):
            browser, steps = rng.randrange(2), rng.choices([*STEPS], k=rng.randrange(3))
            copies, pauses = rng.random() < 0.1, rng.choice([0, 0, 0, 1, 2])
            story.append((browser, steps, copies, pauses))
            if copies:
                browsers[browser] = dict(browsers[1 - browser])
            for _ in range(pauses):
                pause()
            engines = ("waypoint.django.sessions", "django.contrib.sessions.backends.cache")
            got, want = (visit(engine, browsers[browser], steps, n) for engine in engines)
            assert got == want, story
