"""The commands on one key that the fake can run: those of the typed calls, and their nearest kin."""

import math
import re
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, TypeVar

from ._io import Word
from ._words import command_words
from .errors import WaypointError

Collection = dict[bytes, bytes] | set[bytes]
_C = TypeVar("_C", dict[bytes, bytes], set[bytes])


def wrong_type() -> WaypointError:
    return WaypointError("WRONGTYPE", "Operation against a key holding the wrong kind of value")


def check_one_tag(keys: Sequence[bytes]) -> None:
    """Refuses different keys that no one decision may have."""
    tags = {tagged[1] if (tagged := re.match(rb"[^{]*\{([^}]+)\}", key)) else key for key in keys}
    if len(tags) > 1 or len(keys) > 16:
        raise WaypointError("ERR", "a decision may use up to 16 keys, which must have one hash tag")


@dataclass
class Key:
    value: bytes | Collection | None = None
    millis: float = math.inf  # until it ends

    def call(self, *command: Word, may_write: bool = True) -> Any:
        """Runs a command, which changes the key in place."""
        name, *args = command_words(command)
        reply = (self._write if may_write else self._read)(name.decode().upper(), args)
        if self.millis <= 0 or not (self.value or self.value == b""):
            self.value, self.millis = None, math.inf
        return int(reply) if isinstance(reply, bool) else reply

    def _read(self, name: str, args: list[bytes]) -> Any:
        reads = {
            ("GET", 0): self._text,
            ("EXISTS", 0): lambda: self.value is not None,
            ("PTTL", 0): lambda: -2 if self.value is None else -1 if self.millis == math.inf else round(self.millis),
            ("HGET", 1): lambda: self._as({}).get(args[0]),
            ("HGETALL", 0): lambda: [word for pair in self._as({}).items() for word in pair],
            ("HLEN", 0): lambda: len(self._as({})),
            ("SISMEMBER", 1): lambda: args[0] in self._as(set()),
            ("SMEMBERS", 0): lambda: list(self._as(set())),
            ("SCARD", 0): lambda: len(self._as(set())),
        }
        if args and (one := {"HMGET": "HGET", "SMISMEMBER": "SISMEMBER"}.get(name)):
            return [self.call(one, arg, may_write=False) for arg in args]
        if (name, len(args)) not in reads:
            raise WaypointError("ERR", f"the fake cannot run {name} here with {len(args)} arguments")
        return reads[name, len(args)]()

    def _write(self, name: str, args: list[bytes]) -> Any:
        match name, args:
            case "SET", [value, *options]:
                return self._set(value, options)
            case "DEL" | "UNLINK", []:
                return self._delete_if(self.value is not None)
            case "DELIFEQ", [old]:
                return self._delete_if(self._text() == old)
            case "GETDEL", []:
                return self._delete_if(self._text())
            case ("INCR" | "DECR", []) | ("INCRBY" | "DECRBY", [_]):
                by = _integer(args[0]) if args else 1
                self.value = _sum(self._text(), -by if name.startswith("DECR") else by)
                return int(self.value)
            case "PEXPIRE" | "EXPIRE", [ttl, *conditions]:
                return self._expire(_integer(ttl) * (1000 if name == "EXPIRE" else 1), conditions)
            case "PERSIST", []:
                return self._expire(math.inf, [b"XX"])
        return self._write_collection(name, args)

    def _write_collection(self, name: str, args: list[bytes]) -> Any:
        match name, args:
            case "HSET", [_, *rest] if len(rest) % 2:
                before = len(self._as({}))
                self._as({}).update(zip(args[::2], args[1::2], strict=True))
                return len(self._as({})) - before
            case "HSETNX", [field, _]:
                return field not in self._as({}) and self._write("HSET", args)
            case "HINCRBY", [field, by]:
                self._as({})[field] = total = _sum(self._as({}).get(field), _integer(by))
                return int(total)
            case "HDEL", [_, *_]:
                return sum(self._as({}).pop(field, None) is not None for field in args)
            case "SADD" | "SREM", [_, *_]:
                members = self._as(set())
                self.value = members | set(args) if name == "SADD" else members - set(args)
                return len(self.value ^ members)
        return self._read(name, args)

    def _text(self) -> bytes | None:
        if isinstance(self.value, dict | set):
            raise wrong_type()
        return self.value

    def _as(self, empty: _C) -> _C:
        if self.value is None:
            self.value = empty
        if not isinstance(self.value, type(empty)):
            raise wrong_type()
        return self.value

    def _set(self, value: bytes, options: list[bytes]) -> bytes | None:
        allowed, gets, millis, rest = True, False, math.inf, iter(options)
        for option in map(bytes.upper, rest):
            if option in (b"NX", b"XX"):
                allowed = (self.value is None) == (option == b"NX")
            elif option == b"IFEQ":
                allowed = self._text() == next(rest, b"")
            elif option in (b"PX", b"EX"):
                millis = _integer(next(rest, b"")) * (1000 if option == b"EX" else 1)
            elif option == b"KEEPTTL":
                millis = self.millis
            elif option == b"GET":
                gets = True
            else:
                raise WaypointError("ERR", "syntax error")
        if millis <= 0:
            raise WaypointError("ERR", "invalid expire time in 'set' command")
        reply = self._text() if gets else b"OK" if allowed else None
        if allowed:
            self.value, self.millis = value, millis
        return reply

    def _expire(self, millis: float, conditions: list[bytes]) -> bool:
        old = self.millis
        holds = {b"NX": old == math.inf, b"XX": old < math.inf, b"GT": millis > old, b"LT": millis < old}
        verdicts = [holds.get(condition.upper()) for condition in conditions]
        if None in verdicts:
            raise WaypointError("ERR", "Unsupported option")
        if allowed := self.value is not None and all(verdicts):
            self.millis = millis
        return allowed

    def _delete_if(self, reply: bool | bytes | None) -> bool | bytes | None:
        if reply is not False:
            self.value = None
        return reply


def _integer(digits: bytes) -> int:
    if not re.fullmatch(rb"0|-?[1-9]\d{0,18}", digits) or not -(1 << 63) <= int(digits) < 1 << 63:
        raise WaypointError("ERR", "value is not an integer or out of range")
    return int(digits)


def _sum(old: bytes | None, by: int) -> bytes:
    total = b"%d" % (_integer(b"0" if old is None else old) + by)
    _integer(total)
    return total
