"""A Django session engine, on the WaypointCache that SESSION_CACHE_ALIAS names.

A browser carries no token, so this uses plain commands, which see every write acknowledged in the region. Unlike
Django's own cache engine, it reports an outage instead of logging the user out.
"""

from typing import Any

from django.conf import settings
from django.contrib.sessions.backends.base import CreateError, SessionBase, UpdateError
from django.core.cache import caches
from django.core.exceptions import ImproperlyConfigured

from .._io import Word, finish
from .cache import WaypointCache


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
        if self.exists(self.session_key) == must_create:
            raise CreateError if must_create else UpdateError
        key, mark = self._keys(self.session_key)
        age = self.get_expiry_age()
        if age > 0:
            self._run("SET", key, self.encode(data).encode(), "PX", int(age * 1000))
        # Either this sees the mark of a concurrent delete, or that delete comes after the SET.
        deleted = self._run("MGET", mark)[0] is not None
        if deleted or age <= 0:
            self._run("DEL", key)
        if deleted:
            raise UpdateError

    def delete(self, session_key: str | None = None) -> None:
        session_key = session_key or self.session_key
        if session_key and self.exists(session_key):
            key, mark = self._keys(session_key)
            self._run("SET", mark, b"", "PX", int(settings.SESSION_COOKIE_AGE * 1000))
            self._run("DEL", key)

    @classmethod
    def clear_expired(cls) -> None:
        """Sessions expire by themselves."""

    def _validate_session_key(self, key: str | None) -> bool:
        """The key comes from a cookie, and a long one must not become an error from the cache."""
        return bool(super()._validate_session_key(key) and key and len(key) <= 40 and key.isalnum())

    def _read(self, session_key: str) -> bytes | None:
        data: bytes | None
        data, mark = self._run("MGET", *self._keys(session_key))
        return data if mark is None else None

    def _keys(self, session_key: str) -> tuple[str, str]:
        key = self._cache.make_key(f"session:{{{session_key}}}")
        return key, f"{key}:deleted"

    def _run(self, *words: Word) -> Any:
        return finish(self._cache.client._commands.run(words))
