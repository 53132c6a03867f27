"""A Django session engine, on the WaypointCache that SESSION_CACHE_ALIAS names.

A browser carries no token, so this reads with a plain command, which sees every write acknowledged in the region. It
writes with IDs, so that a copy which a paused node makes late undoes nothing. Unlike Django's own cache engine, it
reports an outage instead of logging the user out.
"""

import math
import time
from collections.abc import Callable
from contextlib import suppress
from contextvars import copy_context
from functools import partial
from itertools import count
from typing import Any

from django.conf import settings
from django.contrib.sessions.backends.base import CreateError, SessionBase, UpdateError
from django.core.cache import caches
from django.core.exceptions import ImproperlyConfigured

from .._health import backoff
from .._io import Word, finish
from .._words import key_word
from ..errors import WaypointError
from .cache import WaypointCache

_FIRST_PAUSE = 0.002
_SPARE_LIFE = 3600  # seconds by which a session's live key outlives its data, so that racing saves end neither
_HOUR_MS = 3_600_000


class SessionStore(SessionBase):
    """A login creates a "live" key, saves only extend it, and a logout deletes it. A delete beats every extension.

    Sessions of earlier releases have their data in that key, and a mark if they were ended. Replacing that data could
    undo a logout. So a save moves the key's deadline to a whole hour, which says that its data is out of date. No
    eviction can part that sign from the data.
    """

    _session_key: str | None

    def __init__(self, session_key: str | None = None) -> None:
        self._cache = caches[settings.SESSION_CACHE_ALIAS]
        if not isinstance(self._cache, WaypointCache):
            raise ImproperlyConfigured("SESSION_CACHE_ALIAS must name a waypoint.django.cache.WaypointCache")
        super().__init__(session_key)
        self._given_key = (
            self.session_key
        )  # `load` forgets one that it does not find, though another region may have it

    def load(self) -> dict[str, Any]:
        data = self._read(self.session_key) if self.session_key else None
        if data is None:
            self._session_key = None
            return {}
        session: dict[str, Any] = self.decode(data.decode())
        return session

    def exists(self, session_key: str | None) -> bool:
        return bool(session_key and self._read(session_key) is not None)

    def create(self) -> None:
        self._session_key = self._get_new_session_key()  # 165 random bits, so no lock is needed to keep it unique
        self.save(must_create=True)
        self.modified = True

    def save(self, must_create: bool = False) -> None:
        data = self._get_session(no_load=must_create)  # first, since loading forgets a key that is unknown
        if self.session_key is None:
            self.create()
            return
        live_key, data_key, _ = keys = self._keys(self.session_key)
        live, before, ended = self._latest(*keys)
        if (_data_of(live, before, ended) is not None) == must_create:
            raise CreateError if must_create else UpdateError
        if (age := self.get_expiry_age()) <= 0:
            self.delete()
            return
        longer = max(age, self.get_session_cookie_age()) + _SPARE_LIFE
        self._replace(data_key, before, self.encode(data).encode(), age)
        if must_create:
            self._replace(live_key, live, b"", longer)
        elif not self._extend(live_key, longer, outdate=bool(live)):
            self._remove(data_key)
            raise UpdateError

    def delete(self, session_key: str | None = None) -> None:
        """It writes whether or not it sees the session, which may live on behind a cut."""
        for each in {session_key} if session_key else {self.session_key, self._given_key}:
            if each:
                self._end(*self._keys(each))

    def _end(self, live_key: str, data_key: str, ended_key: str) -> None:
        """Only clocks order a delete against a login that it does not see, so it then leaves a mark too."""
        unseen = True
        with suppress(WaypointError):  # the deletes may still reach another region
            unseen = self._latest(live_key) == [None]
        self._remove(live_key)
        self._remove(data_key)
        if unseen:
            with suppress(WaypointError):  # a full cache takes only deletes
                self._write(partial(self._cache.client.set, ended_key, b"", 2 * self.get_session_cookie_age()))

    @classmethod
    def clear_expired(cls) -> None:
        """Sessions expire by themselves."""

    def _validate_session_key(self, key: str | None) -> bool:
        """The key comes from a cookie, and a long one must not become an error from the cache."""
        return bool(super()._validate_session_key(key) and key and len(key) <= 40 and key.isalnum())

    def _read(self, session_key: str) -> bytes | None:
        keys = self._keys(session_key)
        live, data, ended = self._latest(*keys)
        if live and not data and self._is_outdated(keys[0]):
            live, data, ended = self._latest(*keys)  # the save may have come after the first read
            live = live and b""
        return _data_of(live, data, ended)

    def _is_outdated(self, live_key: str) -> bool:
        deadline_ms: int = self._run("PEXPIRETIME", key_word(live_key))
        return deadline_ms < 0 or deadline_ms % _HOUR_MS == 0

    def _extend(self, live_key: str, ttl: float, outdate: bool) -> bool:
        if not outdate:
            return bool(self._run("EXPIRE", key_word(live_key), math.ceil(ttl)))
        hours = math.ceil((time.time() + ttl) * 1000 / _HOUR_MS)
        return bool(self._run("PEXPIREAT", key_word(live_key), hours * _HOUR_MS))

    def _run(self, *words: Word) -> Any:
        return finish(self._cache.client._commands.run(words))

    def _keys(self, session_key: str) -> tuple[str, str, str]:
        key = self._cache.make_key(f"session:{{{session_key}}}")
        return key, f"{key}:data", f"{key}:deleted"

    def _latest(self, *keys: str) -> list[bytes | None]:
        values: list[bytes | None] = self._run("MGET", *map(key_word, keys))
        return values

    # With no token between them, writes are ordered by their senders' clocks, which differ by a little. So these
    # write again for as long as they lose to the value that was there before, or go to another region.

    def _replace(self, key: str, before: bytes | None, value: bytes, ttl: float) -> None:
        store = partial(self._cache.client.set, key, value, ttl)
        self._write_until(store, lambda: before == value or self._latest(key) != [before])

    def _remove(self, key: str) -> None:
        self._write_until(partial(self._cache.client.delete, key), lambda: self._latest(key) == [None])

    def _write_until(self, write: Callable[[], None], shows: Callable[[], bool]) -> None:
        backend = self._cache.client._commands.backend
        deadline = backend.deadline(quick=False)
        for tries in count():
            self._write(write)
            if shows():
                return
            pause = backoff(_FIRST_PAUSE, tries)
            if time.monotonic() + pause >= deadline:
                raise WaypointError("TRYAGAIN", "the session's change has yet to show in this region")
            finish(backend.sleep(pause))

    def _write(self, write: Callable[[], None]) -> None:
        """Each write has a session of its own, since one that had gone to another region would keep the next there.

        That is entered in a copy of the context, so that no exception can leave it in place of the request's.
        """

        def entered() -> None:
            with finish(self._cache.client._commands.begin()):
                write()

        copy_context().run(entered)


def _data_of(live: bytes | None, data: bytes | None, ended: bytes | None) -> bytes | None:
    return (data or live or None) if live is not None and ended is None else None
