"""What each command's reply looks like. One of another shape shows that its connection is out of step."""

import re
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple

from ._resp import Status, Word, encode

_TOKENS = re.compile(rb"[\w.-]+")

Shape = Callable[[Any], bool]
"""Tells whether a reply, other than a refusal, can be a command's."""


class Command(NamedTuple):
    data: bytes
    fits: Shape
    usual: float
    """How many seconds its reply is expected to take."""


def command(words: Sequence[Word], usual: float = 0.0) -> Command:
    return Command(encode(words), _shape_of(words), usual)


def is_status(reply: Any) -> bool:
    return isinstance(reply, Status)


def _shape_of(words: Sequence[Word]) -> Shape:
    match words[0]:
        case "WP.SET" | "WP.DEL" | "WP.ATOMIC" | "WP.FILL" | "WP.MERGE" | "WP.SYNC" | "WP.PIN":
            return _is_token
        case "WP.GET" | "WP.MGET" | "WP.ROWS":
            return partial(_is_read, len(words) - 1)
        case "WP.STAMP":
            return partial(_is_read, 2)
        case "WP.LOAD":
            return partial(_is_read, 3)
        case "WP.DO" | "WP.READ":
            return lambda reply: isinstance(reply, list) and len(reply[1:]) == 1 and _is_token(reply[0])
        case "MGET":
            return partial(_is_list, len(words) - 1)
        case "TIME" | "WP.REGION":
            return partial(_is_list, 2)
        case "CLUSTER":
            return lambda reply: isinstance(reply, list) and all(isinstance(slots, list) for slots in reply)
    return lambda reply: not (is_status(reply) and reply == b"PONG")


def _is_token(reply: Any) -> bool:
    return type(reply) is bytes and _TOKENS.fullmatch(reply) is not None


def _is_list(length: int, reply: Any) -> bool:
    return isinstance(reply, list) and len(reply) == length and all(v is None or type(v) is bytes for v in reply)


def _is_read(length: int, reply: Any) -> bool:
    return _is_list(length, reply) and _is_token(reply[0])
