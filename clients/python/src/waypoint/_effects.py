"""What a decision leaves in its key. A retry that gets a first reply again must know whether that still holds."""

from collections.abc import Awaitable, Callable, Sequence
from itertools import dropwhile
from typing import Any

from ._io import Word

Ask = Callable[..., Awaitable[Any]]
"""Runs a command at the key's home, and returns its reply."""

_ADD_TO_KEY = frozenset(b"INCR INCRBY INCRBYFLOAT DECR DECRBY APPEND LPUSH RPUSH".split())
_STORE = _ADD_TO_KEY | frozenset(b"SET SETNX HSET HSETNX HMSET HINCRBY HINCRBYFLOAT SADD ZADD ZINCRBY".split())
_SCRIPTS = (b"EVAL", b"EVALSHA")
_ZADD_OPTIONS = (b"NX", b"XX", b"GT", b"LT", b"CH", b"INCR")


def _upper(word: Word) -> bytes:
    return word.upper() if isinstance(word, bytes) else b""


def is_hold(command: Sequence[Word]) -> bool:
    name = _upper(command[0])
    return name in (b"SETNX", b"HSETNX") or (name == b"SET" and b"NX" in map(_upper, command[2:]))


def is_undone_by(command: Sequence[Word], remover: Sequence[Word]) -> bool:
    """Whether its effect has gone with the key. That of a pop has not, and a script that removed the key may be one."""
    if _upper(command[0]) in _SCRIPTS:
        return remover[:2] != command[:2]
    return _upper(command[0]) in _STORE


async def is_gone(command: Sequence[Word], ask: Ask) -> bool:
    """Whether the key lacks what the command stores."""
    name, args = _upper(command[0]), command[1:]
    if name in (b"SET", b"SETNX"):
        held = await ask(b"GET")
        return held is None if b"IFEQ" in map(_upper, args[1:]) else [held] != [*args[:1]]
    if name in (b"HSET", b"HSETNX", b"HMSET"):
        return bool(await ask(b"HMGET", *args[::2]) != [*args[1::2]])
    if name in (b"HINCRBY", b"HINCRBYFLOAT"):
        return await ask(b"HGET", *args[:1]) is None
    if name in (b"SADD", b"ZADD", b"ZINCRBY"):
        scored = [*dropwhile(lambda word: _upper(word) in _ZADD_OPTIONS, args)]
        found = await (ask(b"SMISMEMBER", *args) if name == b"SADD" else ask(b"ZMSCORE", *scored[1::2]))
        return not isinstance(found, list) or not all(found)
    return name in _ADD_TO_KEY and await ask(b"EXISTS") == 0


def has_replaced(command: Sequence[Word], reply: object) -> bool:
    name, options = _upper(command[0]), command[2:]
    if name == b"SET":
        return {b"NX", b"XX", b"IFEQ"}.isdisjoint(options) if b"GET" in options else reply is not None
    return reply == 1 if name in (b"DELIFEQ", b"SETNX") else name in (b"DEL", b"GETDEL", b"GETSET")
