"""What tokens of every format have in common: URL-safe base64 of a body, and of the low half of its XXH64."""

import base64
import re
import struct

NEW = "new"
BROKEN = "broken"
"""Joined to a response's token once servers have refused the session for good."""
ALL = "open"
"""The mark of every region. A session with a mark syncs with its region before the next cache call."""
_ALL_BUT = f"{ALL}-but-"  # begins what is left of that once some clusters have resolved it
COPY_MARK = f".{ALL}.{NEW}"
"""Ends a header that a Go or Node.js proxy has merely copied."""
MAX_MARKS = 64

SEPARATOR = re.compile(r"\.|, ?")  # a proxy joins repeated headers with commas

_FALLBACK = r"db-(?!0{16})[0-9a-f]{16}"
_UNSEALED = re.compile(rf"{NEW}|{BROKEN}|{_FALLBACK}|{ALL}(-[A-Za-z0-9_-]{{10,43}})?")
_SEALED = re.compile(r"[A-Za-z0-9_-]{22,}")
_HEADER_BYTES, _SUM_BYTES = 12, 4
_RESTARTED, _BYPASSED = 0x02, 0x74
_TIME_BYTES, _AGE_BYTES = 7, 6


def is_whole(text: str) -> bool:
    """Whether each of the joined tokens is undamaged. Only a server can tell whether it is any good."""
    return all(_UNSEALED.fullmatch(part) or unseal(part) for part in SEPARATOR.split(text))


def has_values(token: str) -> bool:
    """Whether its session may have written or read a value that only the cache has.

    Servers then pad the varint of its era with a zero byte.
    """
    if not (token.startswith(("A", "d")) and _SEALED.fullmatch(token) and len(token) % 4 != 1):
        return False
    return era_of(base64.urlsafe_b64decode(token + "=="))[1:].endswith(b"\0")


def era_of(body: bytes) -> bytes:
    """The varint that follows the header, any bypass and any restart."""
    at = _past_varint(body, _past_varint(body, _HEADER_BYTES)) if body[0] & _BYPASSED else _HEADER_BYTES
    if body[0] & _RESTARTED:
        regions = int.from_bytes(body[at + _TIME_BYTES :][:1]).bit_count()
        at += _TIME_BYTES + 1 + (regions and regions * _AGE_BYTES + _TIME_BYTES)
    return body[at : _past_varint(body, at)]


def undated_bypasses(text: str) -> list[str]:
    """A part for each of its fallbacks to the database that no server has given a time."""
    parts = [part for part in SEPARATOR.split(text) if part.startswith("d")]
    bare = [part for part in parts if re.fullmatch(_FALLBACK, part)]
    for body in filter(None, map(unseal, parts)):
        age_at = _past_varint(body, _HEADER_BYTES)
        others = sum((byte & 0x7F) << 7 * i for i, byte in enumerate(body[_HEADER_BYTES:age_at]))
        if body[age_at:].startswith(b"\0"):
            bare.append(f"db-{~others & _MASK:016x}")
    return bare


def _past_varint(body: bytes, at: int) -> int:
    while body[at : at + 1] >= b"\x80":
        at += 1
    return at + 1


def is_mark(part: str) -> bool:
    return is_mark_for_all(part) or is_region_mark(part)


def is_region_mark(part: str) -> bool:
    return part.startswith("open-") and not part.startswith(_ALL_BUT)


def is_mark_for_all(part: str) -> bool:
    return part == ALL or part.startswith(_ALL_BUT)


def names_cluster_of(mark: str, token: str) -> bool:
    """Whether a mark may stand for writes of the cluster that gave a token."""
    if not token.startswith(("A", "d")) or not _SEALED.match(token):
        return True
    cluster = base64.urlsafe_b64decode(token[:8])[4:0:-1].hex()
    if is_mark_for_all(mark):
        return cluster not in re.findall(".{8}", mark[len(_ALL_BUT) :])
    return cluster_of(mark) == f"{ALL}-{cluster}"


def cluster_of(mark: str) -> str:
    return mark[:13]


def seal(body: bytes) -> str:
    checksum = _xxh64(body).to_bytes(8, "little")[:_SUM_BYTES]
    return base64.urlsafe_b64encode(body + checksum).rstrip(b"=").decode()


def unseal(token: str) -> bytes | None:
    if not _SEALED.fullmatch(token) or len(token) % 4 == 1:
        return None
    body = base64.urlsafe_b64decode(token + "==")[:-_SUM_BYTES]
    return body if seal(body) == token else None


# XXH64 with the seed zero. The libraries for it are compiled, which is much to ask for the checksum of 40 bytes.

_P1, _P2, _P3 = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9
_P4, _P5 = 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5
_MASK = (1 << 64) - 1


def _xxh64(data: bytes) -> int:
    stripes, words, halves = (len(data) // size * size for size in (32, 8, 4))
    state = _P5
    if stripes:
        lanes = [_P1 + _P2, _P2, 0, -_P1]
        for stripe in struct.iter_unpack("<4Q", data[:stripes]):
            lanes = list(map(_round, lanes, stripe))
        state = sum(map(_rotate, lanes, (1, 7, 12, 18)))
        for lane in lanes:
            state = (state ^ _round(0, lane)) * _P1 + _P4
    state += len(data)
    for (word,) in struct.iter_unpack("<Q", data[stripes:words]):
        state = _rotate(state ^ _round(0, word), 27) * _P1 + _P4
    for (half,) in struct.iter_unpack("<I", data[words:halves]):
        state = _rotate(state ^ half * _P1, 23) * _P2 + _P3
    for byte in data[halves:]:
        state = _rotate(state ^ byte * _P5, 11) * _P1
    for shift, prime in ((33, _P2), (29, _P3), (32, 1)):
        state &= _MASK
        state = (state ^ state >> shift) * prime
    return state & _MASK


def _round(lane: int, word: int) -> int:
    return _rotate(lane + word * _P2, 31) * _P1 & _MASK


def _rotate(value: int, bits: int) -> int:
    value &= _MASK
    return (value << bits | value >> (64 - bits)) & _MASK
