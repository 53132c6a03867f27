"""An export holds a write, and not one that came before it in the same session. It says so, and fails.

The export waits for its reader while a client rewrites every key in order, twice. CONTROL=1 rewrites them beforehand.
"""

import json
import subprocess

import wp

KEYS = [f"key:{i}" for i in range(20_000)]


def write(conn: wp.Conn, value: str) -> None:
    for first in range(0, len(KEYS), 1000):
        conn.insist([("SET", key, value * 100) for key in KEYS[first : first + 1000]])


with wp.dev(1, "--", "--memory-limit=128MiB") as cluster:
    conn = wp.Conn(cluster.addrs()[0])
    write(conn, "new" if wp.CONTROL else "old")
    with subprocess.Popen([wp.BIN, "export", "--dir", cluster.dir], stdout=subprocess.PIPE) as export:
        assert export.stdout
        lines = [export.stdout.readline()]
        for _ in range(0 if wp.CONTROL else 2):
            write(conn, "new")
        lines += export.stdout.readlines()
values = {row["key"]: row["value"][:3] for row in map(json.loads, lines) if "key" in row}
in_order = [values[key] for key in KEYS]
wp.verdict(in_order == sorted(in_order), "no new value after an old one", f"{in_order.count('old')} old values")
