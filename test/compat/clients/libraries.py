"""Uses a library that needs decisions, as it comes, on the server at HOST:PORT."""

import sys
import uuid

import django
import redis
from django.conf import settings
from django.contrib.sessions.backends.cache import SessionStore
from django.core.cache import cache

URL = f"redis://{sys.argv[2]}"
KEY = uuid.uuid4().hex


def django_cache() -> None:
    assert [cache.get_or_set(KEY, n, 3600) for n in (1, 2)] == [1, 1]
    assert not cache.add(KEY, 3)
    assert cache.incr(KEY, 4) == 5
    assert cache.touch(KEY, None)


def django_sessions() -> None:
    session = SessionStore()
    session["user"] = "ada"
    session.save()
    key = session.session_key
    assert SessionStore(key)["user"] == "ada"
    session.flush()
    assert "user" not in SessionStore(key)


def redis_py_lock() -> None:
    client = redis.from_url(URL)
    with client.lock(KEY, timeout=3600, blocking=False) as held:
        assert not client.lock(KEY).acquire(blocking=False)
        assert held.extend(60)
    assert client.lock(KEY).acquire(blocking=False)


settings.configure(SECRET_KEY="s", CACHES={"default": {"BACKEND": "django.core.cache.backends.redis.RedisCache", "LOCATION": URL}})
django.setup()
{"django-cache": django_cache, "django-sessions": django_sessions, "redis-py-lock": redis_py_lock}[sys.argv[1]]()
