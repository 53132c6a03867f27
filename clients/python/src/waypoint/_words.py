"""Checks a call's arguments, and turns them into the words of a command."""

import math
from collections.abc import Sequence
from datetime import timedelta

from ._io import Word
from .errors import WaypointError

Value = str | bytes
TTL = float | timedelta | None

_MAX_KEY_BYTES = 4096
_MAX_VALUE_BYTES = 4 << 20
_MAX_COMMAND_BYTES = (2 << 20) + (64 << 10)
_MAX_COMMAND_ARGS = 16384
_MAX_TTL = 1000 * 366 * 24 * 3600
MAX_KEYS = 4096


def key_word(key: str) -> bytes:
    return _bytes("key", key, _MAX_KEY_BYTES)


def value_word(value: Value) -> bytes:
    return _bytes("value", value, _MAX_VALUE_BYTES)


def _bytes(what: str, text: object, limit: int) -> bytes:
    try:
        data = text.encode() if isinstance(text, str) else text
    except UnicodeEncodeError:
        raise WaypointError("INVALID", f"a {what} has half of a surrogate pair, which UTF-8 cannot hold") from None
    if not isinstance(data, bytes):
        raise WaypointError("INVALID", f"a {what} must be str or bytes, not {type(text).__name__}")
    if len(data) > limit:
        raise WaypointError("INVALID", f"a {what} of {len(data)} bytes is over the limit of {limit}")
    return data


def command_words(command: Sequence[Word]) -> list[bytes]:
    """Those of one of Redis's commands."""
    words = [b"%d" % word if type(word) is int else _bytes("word", word, _MAX_VALUE_BYTES) for word in command]
    if not 0 < len(words) <= _MAX_COMMAND_ARGS + 1 or sum(map(len, words)) > _MAX_COMMAND_BYTES:
        detail = f"a command has a name, and up to {_MAX_COMMAND_ARGS} arguments of {_MAX_COMMAND_BYTES} bytes in all"
        raise WaypointError("INVALID", detail)
    return words


def with_id(words: Sequence[Word], write_id: str) -> list[Word]:
    """A decision's ID comes before the command that it carries."""
    return [*words[:3], "ID", write_id, *words[3:]] if words[0] == "WP.DO" else [*words, "ID", write_id]


def check_atomic(changes: int, size: int) -> None:
    if changes > MAX_KEYS or size > _MAX_VALUE_BYTES:
        raise WaypointError(
            "INVALID",
            f"{changes} changes of {size} bytes are over the limit of {MAX_KEYS} changes and {_MAX_VALUE_BYTES} bytes "
            "for an atomic write",
        )


def ttl_millis(ttl: TTL) -> int | None:
    if ttl is None:
        return None
    seconds = ttl.total_seconds() if isinstance(ttl, timedelta) else ttl
    if isinstance(seconds, str | bytes) or not 0 < seconds <= _MAX_TTL:
        raise WaypointError(
            "INVALID", f"the TTL is {ttl!r}; it must be a positive number, at most 1,000 years, or None"
        )
    return math.ceil(seconds * 1000)


def px_option(millis: int | None) -> list[Word]:
    return ["PX", millis] if millis else []


def revision_option(revision: int | None) -> list[Word]:
    if revision is None:
        return []
    if not isinstance(revision, int) or not 0 <= revision < 1 << 63:
        raise WaypointError("INVALID", f"the revision is {revision!r}; it must be a whole number from 0 to 2**63 - 1")
    return ["REV", revision]
