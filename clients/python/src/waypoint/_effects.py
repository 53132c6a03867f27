"""What a decision leaves in its key. A retry that gets a first reply again must know whether that still holds."""

import hashlib
from collections.abc import Awaitable, Callable, Sequence
from itertools import dropwhile
from typing import Any

from ._io import Word

Ask = Callable[..., Awaitable[Any]]
"""Runs a command at the key's home, and returns its reply."""

_STORE = frozenset(
    b"SET SETNX HOLDALL INCR INCRBY INCRBYFLOAT DECR DECRBY APPEND LPUSH RPUSH "
    b"HSET HSETNX HMSET HINCRBY HINCRBYFLOAT SADD ZADD ZINCRBY".split()
)
_REMOVE = frozenset(b"UNLINK HDEL SREM LREM ZREM ZREMRANGEBYSCORE ZREMRANGEBYRANK ZREMRANGEBYLEX".split())
_SCRIPTS = (b"EVAL", b"EVALSHA")
_ZADD_OPTIONS = (b"NX", b"XX", b"GT", b"LT", b"CH", b"INCR")


def _upper(word: Word) -> bytes:
    return word.upper() if isinstance(word, bytes) else b""


def is_hold(command: Sequence[Word]) -> bool:
    name = _upper(command[0])
    return name in (b"SETNX", b"HSETNX", b"HOLDALL") or (name == b"SET" and b"NX" in map(_upper, command[2:]))


def may_remove(command: Sequence[Word]) -> bool:
    """Whether it may undo another decision. After any other, what is gone was taken by somebody else."""
    name = _upper(command[0])
    if name in (b"EXPIRE", b"PEXPIRE", b"EXPIREAT", b"PEXPIREAT"):
        return any(_upper(time).startswith((b"0", b"-")) for time in command[1:2])
    return name in _REMOVE or name in _SCRIPTS


def has_removed_nothing(command: Sequence[Word], reply: object) -> bool:
    return _upper(command[0]) in _REMOVE and reply == 0


def digest_of(command: Sequence[Word]) -> str:
    """That of the values that it stores. A retry's may differ, as with a time or a host's name."""
    return _digest(command[2::2] if _upper(command[0]).startswith(b"H") else command[1:2])


def _digest(values: object) -> str:
    listed = [*values] if isinstance(values, list | tuple) else values
    return hashlib.sha256(repr(listed).encode()).hexdigest()[:8]


def is_undone_by(command: Sequence[Word], remover: Sequence[Word]) -> bool:
    """Whether its effect has gone with the key. That of a pop has not, and a script that removed the key may be one."""
    if _upper(command[0]) in _SCRIPTS:
        return remover[:2] != command[:2]
    return _upper(command[0]) in _STORE


async def is_gone(command: Sequence[Word], digest: str, ask: Ask) -> bool:
    """Whether the key lacks what the command stored, when its values had that digest."""
    name, args = _upper(command[0]), command[1:]
    if name in (b"SET", b"SETNX"):
        held = await ask(b"GET")
        return held is None if b"IFEQ" in map(_upper, args[1:]) else _digest([held]) != digest
    if name == b"HOLDALL":
        return any(_digest([held]) != digest for held in await ask(b"MGET", *args[2:]))
    if name in (b"HSET", b"HSETNX", b"HMSET"):
        return _digest(await ask(b"HMGET", *args[::2])) != digest
    if name in (b"HINCRBY", b"HINCRBYFLOAT"):
        return await ask(b"HGET", *args[:1]) is None
    if name in (b"SADD", b"ZADD", b"ZINCRBY"):
        scored = [*dropwhile(lambda word: _upper(word) in _ZADD_OPTIONS, args)]
        found = await (ask(b"SMISMEMBER", *args) if name == b"SADD" else ask(b"ZMSCORE", *scored[1::2]))
        return not isinstance(found, list) or not all(found)
    return False


def has_replaced(command: Sequence[Word], reply: object) -> bool:
    name, options = _upper(command[0]), command[2:]
    if name == b"SET":
        return {b"NX", b"XX", b"IFEQ"}.isdisjoint(options) if b"GET" in options else reply is not None
    return reply == 1 if name in (b"DELIFEQ", b"SETNX") else name in (b"DEL", b"GETDEL", b"GETSET")
