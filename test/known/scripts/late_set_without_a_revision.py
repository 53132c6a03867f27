"""A late Set that has no revision puts an old row over a newer one.

The fare goes from 480 to 399, and a reader caches 399. The first change's Set is sent only then. The cache gets the
same commands if the fare really went back to 480. CONTROL=1 gives revisions.
"""

import time

import wp


def revision(number: int) -> list[object]:
    return ["REV", number] if wp.CONTROL else []


with wp.dev(1, "--", "--memory-limit=256MiB") as cluster:
    conn = wp.Conn(cluster.addrs()[0])
    token, _, ticket = conn.patiently("WP.LOAD", "fare", "new")
    token = conn.patiently("WP.FILL", "fare", 399, token, ticket, *revision(2))
    time.sleep(0.5)
    late = conn.patiently("WP.SET", "fare", 480, "new", "ID", "*", *revision(1))
    got = conn.patiently("WP.ROWS", "fare", f"{token}.{late}")[1]
wp.verdict(got != "480", "399 or a miss", got)
