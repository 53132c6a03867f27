"""Conditional writes, counters, hashes, sets and scripts, written once for Client and AsyncClient."""

from collections.abc import Callable, Coroutine, Mapping, Sequence
from datetime import timedelta
from functools import wraps
from typing import Any, Concatenate, Literal, ParamSpec, TypeVar

from ._commands import Commands
from ._io import Word, finish
from ._message import MessageId
from ._words import TTL, Value, key_word, px_option, ttl_millis, value_word
from .errors import WaypointError

_P = ParamSpec("_P")
_T = TypeVar("_T")

ExpireIf = Literal["no_ttl", "has_ttl", "later", "earlier"]
"""That the key has no TTL or has one, or that the new end is later or earlier. No TTL counts as the latest."""

_CONDITIONS: dict[object, list[Word]] = {
    None: [],
    "no_ttl": ["NX"],
    "has_ttl": ["XX"],
    "later": ["GT"],
    "earlier": ["LT"],
}

INCR_WITH_TTL = (
    "redis.call('INCRBY',KEYS[1],ARGV[1]) redis.call('PEXPIRE',KEYS[1],ARGV[2],'NX') return redis.call('GET',KEYS[1])"
)
"""It returns the sum as text, since Lua's numbers have only 53 bits."""


class AsyncDecisions:
    """Each change is a decision, as `do` describes."""

    _commands: Commands

    async def do(self, key: str, *command: Word, write_id: MessageId | None = None) -> Any:
        """Makes a decision: runs one of Redis's commands, which omits its key, in that key's home region.

        Decisions on a key happen one at a time, whatever regions they come from, and each happens once, however often
        it has to be sent. The reply is None, an int, bytes, or a list of those.

        If the command itself fails, as with WRONGTYPE, it has changed nothing. After a retryable error it may have
        happened, and a second call is a second decision, unless both have a message's `write_id`.
        """
        return await self._commands.do(key, command, write_id)

    async def read(self, key: str, *command: Word) -> Any:
        """`do` for a command that only reads. Like `get`, it is answered in this region, with the session's past."""
        return await self._commands.read(key, command)

    async def eval(self, key: str, script: str, *args: Word, write_id: MessageId | None = None) -> Any:
        """Runs a Lua script as one decision. Its KEYS[1] is this key, and it may use others of that hash tag."""
        return await self._commands.do(key, ["EVAL", script, *args], write_id)

    async def set_if_absent(
        self, key: str, value: Value, ttl: TTL = None, *, write_id: MessageId | None = None
    ) -> bool:
        """Stores a value unless the key has one, and tells whether it did. Of callers in any regions, only one does."""
        return await self._commands.do(key, _set(value, ttl, "NX"), write_id) is not None

    async def hold_all(
        self, keys: Sequence[str], value: Value, ttl: TTL = None, *, write_id: MessageId | None = None
    ) -> bool:
        """`set_if_absent` for up to 16 keys of one hash tag, such as "{BA117}:12A" and "{BA117}:12B".

        It stores the value in all of them or in none, and no reader sees some without the others. Release each with
        `compare_and_delete`.
        """
        if isinstance(keys, str) or not keys:
            raise WaypointError("INVALID", "hold_all takes a list of one or more keys")
        command: list[Word] = ["HOLDALL", value_word(value), ttl_millis(ttl) or 0, *map(key_word, keys[1:])]
        return bool(await self._commands.do(keys[0], command, write_id))

    async def set_if_present(
        self, key: str, value: Value, ttl: TTL = None, *, write_id: MessageId | None = None
    ) -> bool:
        """Stores a value if the key has one, and tells whether it did."""
        return await self._commands.do(key, _set(value, ttl, "XX"), write_id) is not None

    async def get_or_set(self, key: str, value: Value, ttl: TTL = None, *, write_id: MessageId | None = None) -> bytes:
        """`set_if_absent`, but gives the value that the key then has.

        That says who holds a key, even when an earlier call's outcome is unknown.
        """
        old = await self._commands.do(key, _set(value, ttl, "NX", "GET"), write_id)
        return value_word(value if old is None else old)

    async def compare_and_set(
        self, key: str, old: Value, value: Value, ttl: TTL = None, *, write_id: MessageId | None = None
    ) -> bool:
        """Stores a value if the key has `old`, and tells whether it did."""
        return await self._commands.do(key, _set(value, ttl, "IFEQ", old), write_id) is not None

    async def compare_and_delete(self, key: str, old: Value, *, write_id: MessageId | None = None) -> bool:
        """Deletes a key if it has `old`, and tells whether it did. `delete` could end the next holder's hold."""
        return bool(await self._commands.do(key, ["DELIFEQ", old], write_id))

    async def get_set(
        self, key: str, value: Value, ttl: TTL = None, *, write_id: MessageId | None = None
    ) -> bytes | None:
        """Stores a value, and gives the one that it replaced."""
        old: bytes | None = await self._commands.do(key, _set(value, ttl, "GET"), write_id)
        return old

    async def get_delete(self, key: str, *, write_id: MessageId | None = None) -> bytes | None:
        """Deletes a key, and gives its value. Only one caller gets it."""
        old: bytes | None = await self._commands.do(key, ["GETDEL"], write_id)
        return old

    async def incr(self, key: str, by: int = 1, ttl: TTL = None, *, write_id: MessageId | None = None) -> int:
        """Adds to a counter, which starts at zero, and gives the sum. One with no TTL gets `ttl` in the same step."""
        millis = ttl_millis(ttl)
        command: list[Word] = ["EVAL", INCR_WITH_TTL, by, millis] if millis else ["INCRBY", by]
        return int(await self._commands.do(key, command, write_id))

    async def expire(
        self, key: str, ttl: float | timedelta, *, when: ExpireIf | None = None, write_id: MessageId | None = None
    ) -> bool:
        """Has a key end after `ttl` seconds, if it has a value and meets any condition. Tells whether it did."""
        if (millis := ttl_millis(ttl)) is None:
            raise WaypointError("INVALID", "expire needs a TTL; use persist for none")
        if when not in _CONDITIONS:
            raise WaypointError("INVALID", f"when is {when!r}; it must be one of {list(_CONDITIONS)}")
        return bool(await self._commands.do(key, ["PEXPIRE", millis, *_CONDITIONS[when]], write_id))

    async def persist(self, key: str, *, write_id: MessageId | None = None) -> bool:
        """Removes a key's TTL, and tells whether it had one."""
        return bool(await self._commands.do(key, ["PERSIST"], write_id))

    async def hset(self, key: str, fields: Mapping[str, Value], *, write_id: MessageId | None = None) -> int:
        """Stores fields in a hash, and tells how many are new. A hash has one TTL, for all its entries."""
        if not isinstance(fields, Mapping):
            raise WaypointError("INVALID", "hset takes its fields in a dict")
        return await _change_each(self._commands, key, "HSET", [w for pair in fields.items() for w in pair], write_id)

    async def hset_if_absent(self, key: str, field: str, value: Value, *, write_id: MessageId | None = None) -> bool:
        """Stores a field unless the hash has it, and tells whether it did."""
        return bool(await self._commands.do(key, ["HSETNX", field, value], write_id))

    async def hincr(self, key: str, field: str, by: int = 1, *, write_id: MessageId | None = None) -> int:
        """`incr` for the counter in a field."""
        return int(await self._commands.do(key, ["HINCRBY", field, by], write_id))

    async def hdel(self, key: str, *fields: str, write_id: MessageId | None = None) -> int:
        """Removes fields, and tells how many of them the hash had. Removing the last deletes the key."""
        return await _change_each(self._commands, key, "HDEL", fields, write_id)

    async def hget(self, key: str, field: str) -> bytes | None:
        """The value of a field, or None."""
        value: bytes | None = await self._commands.read(key, ["HGET", field])
        return value

    async def hgetall(self, key: str) -> dict[str, bytes]:
        """The fields of a hash. A missing key has none."""
        words = await self._commands.read(key, ["HGETALL"])
        return dict(zip(map(bytes.decode, words[::2]), words[1::2], strict=True))

    async def sadd(self, key: str, *members: str, write_id: MessageId | None = None) -> int:
        """Adds members to a set, and tells how many are new. A set has one TTL, for all its entries."""
        return await _change_each(self._commands, key, "SADD", members, write_id)

    async def srem(self, key: str, *members: str, write_id: MessageId | None = None) -> int:
        """Removes members, and tells how many of them the set had. Removing the last deletes the key."""
        return await _change_each(self._commands, key, "SREM", members, write_id)

    async def sismember(self, key: str, member: str) -> bool:
        """Whether a set has a member."""
        return bool(await self._commands.read(key, ["SISMEMBER", member]))

    async def smembers(self, key: str) -> set[str]:
        """The members of a set. A missing key has none."""
        return set(map(bytes.decode, await self._commands.read(key, ["SMEMBERS"])))


def _set(value: Value, ttl: TTL, *conditions: Word) -> list[Word]:
    return ["SET", value_word(value), *conditions, *px_option(ttl_millis(ttl))]


async def _change_each(
    commands: Commands, key: str, name: str, words: Sequence[Word], write_id: MessageId | None
) -> int:
    return int(await commands.do(key, [name, *words], write_id)) if words else 0


def _blocking(call: Callable[Concatenate[Any, _P], Coroutine[Any, Any, _T]]) -> Callable[Concatenate[Any, _P], _T]:
    @wraps(call)
    def blocking(client: Any, /, *args: _P.args, **kwargs: _P.kwargs) -> _T:
        return finish(call(client, *args, **kwargs))

    return blocking


class Decisions:
    """The same calls for Client. None of them may therefore call another through `self`."""

    do = _blocking(AsyncDecisions.do)
    read = _blocking(AsyncDecisions.read)
    eval = _blocking(AsyncDecisions.eval)
    set_if_absent = _blocking(AsyncDecisions.set_if_absent)
    hold_all = _blocking(AsyncDecisions.hold_all)
    set_if_present = _blocking(AsyncDecisions.set_if_present)
    get_or_set = _blocking(AsyncDecisions.get_or_set)
    compare_and_set = _blocking(AsyncDecisions.compare_and_set)
    compare_and_delete = _blocking(AsyncDecisions.compare_and_delete)
    get_set = _blocking(AsyncDecisions.get_set)
    get_delete = _blocking(AsyncDecisions.get_delete)
    incr = _blocking(AsyncDecisions.incr)
    expire = _blocking(AsyncDecisions.expire)
    persist = _blocking(AsyncDecisions.persist)
    hset = _blocking(AsyncDecisions.hset)
    hset_if_absent = _blocking(AsyncDecisions.hset_if_absent)
    hincr = _blocking(AsyncDecisions.hincr)
    hdel = _blocking(AsyncDecisions.hdel)
    hget = _blocking(AsyncDecisions.hget)
    hgetall = _blocking(AsyncDecisions.hgetall)
    sadd = _blocking(AsyncDecisions.sadd)
    srem = _blocking(AsyncDecisions.srem)
    sismember = _blocking(AsyncDecisions.sismember)
    smembers = _blocking(AsyncDecisions.smembers)
