"""An imported row keeps a fill's history for good, so a backup of small values may not fit where it came from.

Every clock leaps ahead, past the minute in which that history matters. CONTROL=1 loads the rows with SET.
"""

import re

import wp

KEYS = 50_000


def load(conn: wp.Conn) -> None:
    for first in range(0, KEYS, 1000):
        conn.insist([("SET", f"key:{i:09}", f"{i:032}") for i in range(first, first + 1000)])


def used(conn: wp.Conn) -> int:
    return int(re.findall(r"used_memory:(\d+)", conn.patiently("INFO", "memory"))[0])


with wp.dev(1, "--", "--memory-limit=256MiB") as cluster:
    conn = wp.Conn(cluster.addrs()[0])
    load(conn)
    backup = wp.run("export", "--dir", cluster.dir)
    cluster.leap(130)
    original = used(conn)
with wp.dev(1, "--", "--memory-limit=256MiB") as cluster:
    conn = wp.Conn(cluster.addrs()[0])
    if wp.CONTROL:
        load(conn)
    else:
        wp.run("import", "--dir", cluster.dir, stdin=backup, may_fail=True)
    cluster.leap(130)
    fits = wp.wait_for(lambda: used(conn) < 1.2 * original, 3)
    restored = used(conn)
wp.verdict(fits, f"about {original} bytes in use", restored)
