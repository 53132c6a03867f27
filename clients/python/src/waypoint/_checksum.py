"""Every part that a server issues is URL-safe base64 of a body, and of the low half of its XXH64.

That lets middleware refuse a damaged one before its handler runs, with no call. The body stays opaque.
"""

import base64
import re
import struct

SEALED = re.compile(r"[A-Za-z0-9_-]{22,}")
_SUM_BYTES = 4


def seal(body: bytes) -> str:
    checksum = _xxh64(body).to_bytes(8, "little")[:_SUM_BYTES]
    return base64.urlsafe_b64encode(body + checksum).rstrip(b"=").decode()


def unseal(token: str) -> bytes | None:
    if not SEALED.fullmatch(token) or len(token) % 4 == 1:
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
