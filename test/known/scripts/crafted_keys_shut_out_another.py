"""The hash of keys has no secret, and can be run backwards.

One writer stores 8,300 keys whose hashes begin like that of another key under the same prefix. From then on nobody
can write that key, though keys under other prefixes are safe. CONTROL=1 stores as many keys with ordinary hashes.
"""

import random
import time

import wp

# XXH64's constants.
MASK = 2**64 - 1
P1, P2, P3, P4, P5 = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9, 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5
I1, I2, I3 = (pow(p, -1, 2**64) for p in (P1, P2, P3))
PREFIX, VICTIMS_HASH = b"guest:{0000001}:", 0x6D62E6AD5FEC5B57


def rotate(x: int, n: int) -> int:
    return (x << n | x >> 64 - n) & MASK


def key_with(prefix: bytes, wanted: int) -> bytes:
    """A prefix of 16 bytes, and the 8 that give it the wanted hash."""
    state = P5 + 24
    for word in (prefix[:8], prefix[8:]):
        state = (
            rotate(state ^ rotate(int.from_bytes(word, "little") * P2 & MASK, 31) * P1 & MASK, 27) * P1 + P4
        ) & MASK
    h = (wanted ^ wanted >> 32) * I3 & MASK
    h = (h ^ h >> 29 ^ h >> 58) * I2 & MASK
    h = rotate(((h ^ h >> 33) - P4) * I1 & MASK, 37) ^ state
    return prefix + (rotate(h * I1 & MASK, 33) * I2 & MASK).to_bytes(8, "little")


with wp.dev(1, "--", "--memory-limit=256MiB") as cluster:
    conn = wp.Conn(cluster.addrs()[0])
    for _ in range(83):
        hashes = [random.getrandbits(64) if wp.CONTROL else VICTIMS_HASH ^ random.getrandbits(44) for _ in range(100)]
        conn.insist([("SET", key_with(PREFIX, h), "x") for h in hashes])
    time.sleep(3)
    reply = conn.patiently("SET", key_with(PREFIX, VICTIMS_HASH), 455)
wp.verdict(reply == "OK", "the other key's SET gets OK", reply)
