"""After a fallback, a session's load replaces a Set of another key that has the same one of 64 bits.

CONTROL=1 takes a key with another bit.
"""

import hashlib
import itertools

import wp


def bit(key: str) -> int:
    return hashlib.sha256(key.encode()).digest()[0] % 64


with wp.dev(1, "--", "--memory-limit=256MiB") as cluster:
    conn = wp.Conn(cluster.addrs()[0])
    key = next(key for n in itertools.count() if (bit(key := f"hold:{n}") == bit("fare")) != wp.CONTROL)
    token = conn.patiently("WP.SET", key, "set", "new", "ID", "*")
    token, _, ticket = conn.patiently("WP.LOAD", key, f"{token}.db-{1 << bit('fare'):016x}")
    if ticket:
        conn.patiently("WP.FILL", key, "loaded", token, ticket)
    got = conn.patiently("GET", key)
wp.verdict(got == "set", "the value that was set", got)
