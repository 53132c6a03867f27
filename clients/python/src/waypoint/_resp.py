"""The wire format, RESP2, with no I/O."""

from collections.abc import Iterator, Sequence
from typing import Any

from .errors import WaypointError

Word = str | bytes | int

_MAX_LINE = 3 << 20  # a script's status or error may have 2 MiB
_MAX_LENGTH = 64 << 20  # no read returns more
_MAX_DEPTH = 16
_NOT_RESP = "its reply is not RESP"


class Status(bytes):
    """A reply such as +OK, which no stored value can be taken for."""


def encode(words: Sequence[Word]) -> bytes:
    parts = [b"*%d\r\n" % len(words)]
    for word in words:
        data = word if isinstance(word, bytes) else str(word).encode()
        parts += (b"$%d\r\n" % len(data), data, b"\r\n")
    return b"".join(parts)


def _length(line: bytearray) -> int:
    """That of a string or an array, where -1 stands for none."""
    if not (line.isdigit() or line == b"-1") or (length := int(line)) > _MAX_LENGTH:
        raise ValueError(_NOT_RESP)
    return length


class Decoder:
    """Turns a stream into replies: bytes, Status, int, None, WaypointError, or a list of those."""

    def __init__(self) -> None:
        self._unread = bytearray()
        self._arrays: list[tuple[list[Any], int]] = []  # those that have begun, with their lengths

    def feed(self, data: bytes | memoryview) -> Iterator[Any]:
        """Yields the replies that `data` completes. Raises ValueError if the stream is not RESP."""
        unread = self._unread
        unread += data
        while (end := unread.find(b"\r\n", 0, _MAX_LINE)) >= 0:
            kind, line, used = unread[:1], unread[1:end], end + 2
            value: Any = None
            if kind == b"$":
                if (length := _length(line)) >= 0:
                    if len(unread) < used + length + 2:
                        return
                    if not unread.startswith(b"\r\n", used + length):
                        raise ValueError(_NOT_RESP)
                    value = bytes(memoryview(unread)[used : used + length])
                    used += length + 2
            elif kind == b"*":
                if (length := _length(line)) > 0:
                    if len(self._arrays) >= _MAX_DEPTH:
                        raise ValueError(_NOT_RESP)
                    self._arrays.append(([], length))
                    del unread[:used]
                    continue
                value = [] if length == 0 else None
            elif kind == b"+":
                value = Status(line)
            elif kind == b":":
                value = int(line)
            elif kind == b"-":
                code, _, detail = line.decode(errors="replace").partition(" ")
                value = WaypointError(code, detail)
            else:
                raise ValueError(_NOT_RESP)
            del unread[:used]
            while self._arrays:
                items, length = self._arrays[-1]
                items.append(value)
                if len(items) < length:
                    break
                value = self._arrays.pop()[0]
            else:
                yield value
        if len(unread) >= _MAX_LINE:
            raise ValueError(_NOT_RESP)
