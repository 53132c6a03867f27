"""A Django cache back end. What Waypoint cannot do right fails with UNSUPPORTED, and is never approximated."""

import pickle
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import cache
from itertools import islice
from typing import Any, NoReturn

from asgiref.sync import sync_to_async
from django.core.cache.backends.base import DEFAULT_TIMEOUT, BaseCache

from .._io import Word, finish
from .._lease import in_thread
from .._load import Declined
from .._words import px_option, ttl_millis
from ..client import Client
from ..errors import WaypointError
from . import _signed, _unsigned
from ._turn import Turn

_KEYS_PER_READ = 4096


@cache
def _shared_client(addrs: tuple[str, ...], options: tuple[tuple[str, Any], ...]) -> Client:
    """Django makes a back end for each thread or request, and they must share what is known of the servers."""
    return Client(addrs, **dict(options))


def _refuse(method: str, reason: str) -> NoReturn:
    raise WaypointError("UNSUPPORTED", f"cache.{method} cannot be right: {reason}")


def _contended() -> WaypointError:
    return WaypointError("TRYAGAIN", "other callers kept changing the key first; this call has changed nothing")


class _Answered(Declined):
    """Ends a `get_or_set` that must fill nothing."""

    def __init__(self, data: bytes) -> None:
        self.data = data


class WaypointCache(BaseCache):
    """LOCATION lists servers, the nearest first. OPTIONS are those of Client, or {"client": a_client}.

    Values are signed with SECRET_KEY, and one that neither it nor SECRET_KEY_FALLBACKS has signed for its key is a
    miss. TRUST_UNSIGNED also takes bare pickles of plain data, which whoever may write the keys can then forge.
    """

    def __init__(self, location: str | Iterable[str], params: dict[str, Any]) -> None:
        super().__init__(params)
        options = params.get("OPTIONS", {})
        addrs = tuple(addr.strip() for addr in (location.split(",") if isinstance(location, str) else location))
        self.client: Client = options.get("client") or _shared_client(addrs, tuple(options.items()))
        self._trust_unsigned = params.get("TRUST_UNSIGNED") is True

    def get(self, key: str, default: Any = None, version: int | None = None) -> Any:
        pickled = self._get_pickle(self.make_key(key, version))
        return default if pickled is None else pickle.loads(pickled)

    def get_many(self, keys: Iterable[str], version: int | None = None) -> dict[str, Any]:
        found: dict[str, Any] = {}
        rest = iter(keys)
        while some := list(islice(rest, _KEYS_PER_READ)):
            names = [self.make_key(key, version) for key in some]
            pickles = map(self._pickle_in, names, self.client.mget(names))
            found |= {key: pickle.loads(data) for key, data in zip(some, pickles, strict=True) if data is not None}
        return found

    def has_key(self, key: str, version: int | None = None) -> bool:
        return self._get_pickle(self.make_key(key, version)) is not None

    def set(self, key: str, value: Any, timeout: Any = DEFAULT_TIMEOUT, version: int | None = None) -> None:
        name, ttl = self.make_key(key, version), self._ttl(timeout)
        if ttl is not None and ttl <= 0:
            self.client.delete(name)
        else:
            self.client.set(name, _signed.sign(name, pickle.dumps(value)), ttl)

    def get_or_set(self, key: str, default: Any, timeout: Any = DEFAULT_TIMEOUT, version: int | None = None) -> Any:
        """As in Django, it gives any stored value and replaces none. A constant is stored by `add`.

        A callable's result is stored by a safe fill, since it may be a row that is deleted meanwhile. Racing
        fills that differ leave a miss. `client.get_or_load` promises more of a database's rows, by loading again over a
        value that may be older than one which the session was given. Only that falls back when the cache is out of
        reach. This fails as `get` does, since a default cannot stand in for a value.
        """
        name, commands, prefix = self.make_key(key, version), self.client._commands, _signed.prefix()

        def make() -> bytes:
            return pickle.dumps(default() if callable(default) else default)

        def check() -> None:
            if (pickled := self._get_pickle(name)) is not None:
                raise _Answered(pickled)

        async def load() -> bytes:
            check()  # the read-through's miss may have passed over a value that has come since
            return _signed.sign(name, make()).removeprefix(prefix)

        def add_constant(quick: bool) -> None:
            with suppress(WaypointError):  # the key's home is out of reach or full
                raise _Answered(self._add(name, pickled := make(), ttl, quick) or pickled)

        ttl = self._ttl(timeout)
        if ttl is not None and ttl <= 0:
            return pickle.loads(self._get_pickle(name) or make())
        try:
            check()
            if not callable(default):
                add_constant(quick=True)  # a fill may still be taken
            row = finish(commands.get_or_load(name, load, ttl, in_thread, prefix))
            if not callable(default) and self._get_pickle(name) is None:  # it was not
                add_constant(quick=False)
            pickled = _signed.verified(name, prefix + row) or make()  # a forgery with the prefix is no miss to a server
        except _Answered as answered:
            pickled = answered.data
        return pickle.loads(pickled)

    def delete(self, key: str, version: int | None = None) -> bool:
        """Returns whether this session saw a value. Concurrent deletes may each return True."""
        existed = self.has_key(key, version)
        self.client.delete(self.make_key(key, version))
        return existed

    def delete_many(self, keys: Iterable[str], version: int | None = None) -> None:
        for key in keys:
            self.client.delete(self.make_key(key, version))

    def add(self, key: str, value: Any, timeout: Any = DEFAULT_TIMEOUT, version: int | None = None) -> bool:
        """Of callers in any regions, only one succeeds. A value that `get` would take for a miss is replaced."""
        name, ttl = self.make_key(key, version), self._ttl(timeout)
        if ttl is not None and ttl <= 0:
            return self._held_by(name, self.client.do(name, "GET")) is None
        return self._add(name, pickle.dumps(value), ttl) is None

    def _add(self, name: str, pickled: bytes, ttl: float | None, quick: bool = False) -> bytes | None:
        """Returns the pickle that was there instead, if any. It is empty if that may not be loaded."""
        signed, condition = _signed.sign(name, pickled), [b"NX"]
        for _ in self._attempts():
            command: list[Word] = ["SET", signed, *condition, "GET", *px_option(ttl_millis(ttl))]
            old = finish(self.client._commands.do(name, command, None, quick))
            needed = [b"NX"] if old is None else [b"IFEQ", old]
            if needed == condition:
                return None
            if (found := self._held_by(name, old)) is not None:
                return found
            condition = needed
        raise _contended()

    def incr(self, key: str, delta: int = 1, version: int | None = None) -> Any:
        """Loses no concurrent increment. The sum must be signed, so it is stored by compare-and-set."""
        name = self.make_key(key, version)
        with Turn(self.client, name) as turn:
            stored = turn.wait()
            if self._pickle_in(name, stored) is None:  # an `add` may have yet to reach this region
                stored = self.client.do(name, "GET")
            for _ in self._attempts():
                if stored is None or (pickled := self._pickle_in(name, stored)) is None:
                    raise ValueError(f"Key '{key}' not found")
                total, expected = pickle.loads(pickled) + delta, stored
                signed = _signed.sign(name, pickle.dumps(total))
                stored = self.client.do(name, "SET", signed, "IFEQ", expected, "GET", "KEEPTTL")
                if stored == expected:
                    return total
                turn.lost()
        raise _contended()

    def touch(self, key: str, timeout: Any = DEFAULT_TIMEOUT, version: int | None = None) -> bool:
        name, ttl = self.make_key(key, version), self._ttl(timeout)
        if ttl is None:
            return self.client.persist(name) or bool(self.client.read(name, "EXISTS"))
        return self.client.expire(name, ttl) if ttl > 0 else self.delete(key, version)

    def incr_version(self, *_: Any, **__: Any) -> NoReturn:
        _refuse("incr_version", "it moves a value to another key in one step, but keys are decided apart")

    def clear(self) -> NoReturn:
        _refuse("clear", "no instant divides earlier writes from later ones in every region; change VERSION instead")

    # BaseCache would build these from separate reads and writes.

    async def aget_many(self, *args: Any, **kwargs: Any) -> dict[str, Any]:
        return await sync_to_async(self.get_many)(*args, **kwargs)

    async def aget_or_set(self, *args: Any, **kwargs: Any) -> Any:
        return await sync_to_async(self.get_or_set)(*args, **kwargs)

    async def aincr(self, *args: Any, **kwargs: Any) -> Any:
        return await sync_to_async(self.incr)(*args, **kwargs)

    async def aincr_version(self, *_: Any, **__: Any) -> NoReturn:
        self.incr_version()

    def _attempts(self) -> Iterator[None]:
        """Lasts for as long as one call may."""
        deadline = self.client._commands.backend.deadline(quick=False)
        yield
        while time.monotonic() < deadline:
            yield

    def _get_pickle(self, name: str) -> bytes | None:
        return self._pickle_in(name, self.client.get(name))

    def _held_by(self, name: str, stored: bytes | None) -> bytes | None:
        """An older process's lock is held, whatever its value."""
        return self._pickle_in(name, stored) or (b"" if stored and self._is_bare(stored) else None)

    def _is_bare(self, stored: bytes) -> bool:
        return self._trust_unsigned and stored.startswith(pickle.PROTO)

    def _pickle_in(self, name: str, stored: bytes | None) -> bytes | None:
        if stored is None:
            return None
        if self._is_bare(stored):
            return _unsigned.if_plain(stored)
        return _signed.verified(name, stored)

    def _ttl(self, timeout: Any) -> float | None:
        ttl: float | None = self.default_timeout if timeout is DEFAULT_TIMEOUT else timeout
        return ttl
