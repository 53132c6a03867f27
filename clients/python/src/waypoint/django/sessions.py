"""A Django session engine, on the WaypointCache that SESSION_CACHE_ALIAS names.

A browser carries no token, so this reads with a plain command, which sees every write acknowledged in the region. It
writes with IDs, so that a copy which a paused node makes late undoes nothing. Unlike Django's own cache engine, it
reports an outage instead of logging the user out.
"""

import time
from collections.abc import Callable
from contextvars import copy_context
from functools import partial
from itertools import count
from typing import Any

from django.conf import settings
from django.contrib.sessions.backends.base import CreateError, SessionBase, UpdateError
from django.core.cache import caches
from django.core.exceptions import ImproperlyConfigured

from .._health import backoff
from .._io import finish
from .._words import key_word
from ..errors import WaypointError
from .cache import WaypointCache

_FIRST_PAUSE = 0.002
_LATE_SAVE = 3600  # how long after a logout a region that is cut off may still save the session, in seconds


class SessionStore(SessionBase):
    """Deleting a session also leaves a mark, so that a request that was saving it cannot undo a logout."""

    _session_key: str | None

    def __init__(self, session_key: str | None = None) -> None:
        self._cache = caches[settings.SESSION_CACHE_ALIAS]
        if not isinstance(self._cache, WaypointCache):
            raise ImproperlyConfigured("SESSION_CACHE_ALIAS must name a waypoint.django.cache.WaypointCache")
        super().__init__(session_key)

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
        before = self._read(self.session_key)
        if (before is not None) == must_create:
            raise CreateError if must_create else UpdateError
        key, mark = self._keys(self.session_key)
        age = self.get_expiry_age()
        if age > 0:
            self._replace(key, before, self.encode(data).encode(), age)
        # Either this sees the mark of a concurrent delete, or that delete sees this value.
        deleted = self._latest(mark)[0] is not None
        if deleted or age <= 0:
            self._remove(key)
        if deleted:
            raise UpdateError

    def delete(self, session_key: str | None = None) -> None:
        session_key = session_key or self.session_key
        if session_key and (data := self._read(session_key)) is not None:
            key, mark = self._keys(session_key)
            try:
                self._write(partial(self._cache.client.set, mark, b"", self._life_of_mark(data)))
            except WaypointError as error:
                if error.code != "OOM":  # a full cache still takes deletes, and refuses the saves that the mark is for
                    raise
            finally:
                self._remove(key)

    @classmethod
    def clear_expired(cls) -> None:
        """Sessions expire by themselves."""

    def _validate_session_key(self, key: str | None) -> bool:
        """The key comes from a cookie, and a long one must not become an error from the cache."""
        return bool(super()._validate_session_key(key) and key and len(key) <= 40 and key.isalnum())

    def _life_of_mark(self, data: bytes) -> int:
        """It must outlive a save that races the logout, which gives the session its whole age anew."""
        own: int = self.get_expiry_age(expiry=self.decode(data.decode()).get("_session_expiry"))
        usual: int = self.get_session_cookie_age()
        return max(own, usual) + _LATE_SAVE

    def _read(self, session_key: str) -> bytes | None:
        data, mark = self._latest(*self._keys(session_key))
        return data if mark is None else None

    def _keys(self, session_key: str) -> tuple[str, str]:
        key = self._cache.make_key(f"session:{{{session_key}}}")
        return key, f"{key}:deleted"

    def _latest(self, *keys: str) -> list[bytes | None]:
        values: list[bytes | None] = finish(self._cache.client._commands.run(["MGET", *map(key_word, keys)]))
        return values

    # With no token between them, writes are ordered by their senders' clocks, which differ by a little. So these
    # write again for as long as they lose to the value that was there before, or go to another region.

    def _replace(self, key: str, before: bytes | None, value: bytes, ttl: float) -> None:
        store = partial(self._cache.client.set, key, value, ttl)
        self._write_until(store, lambda: before == value or self._latest(key) != [before])

    def _remove(self, key: str) -> None:
        if self._latest(key) != [None]:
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
