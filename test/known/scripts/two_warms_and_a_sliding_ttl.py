"""A key becomes a miss if two regions warm it at once, and it gets a TTL in between.

CONTROL=1 gives it none.
"""

import time

import wp


def warm(conn: wp.Conn, key: int) -> None:
    seconds, micros = conn.patiently("TIME")
    conn.do("WP.FILL", key, 399, "new", f"@{int(seconds) * 10**6 + int(micros)}")


with wp.dev(2, "--", "--memory-limit=256MiB") as cluster:
    time.sleep(3)
    east, west, warmed = wp.Conn(cluster.addrs()[0]), wp.Conn(cluster.addrs("us-west")[0]), []
    for key in range(50):
        warm(east, key)
        if east.do("GETEX", key, *([] if wp.CONTROL else ["EX", 3600])) == "399":
            warmed.append(key)
        warm(west, key)
    time.sleep(1.5)
    gone = east.insist([["GET", key] for key in warmed]).count(None)
wp.verdict(not gone, "no key is gone", f"{gone} of {len(warmed)} are")
