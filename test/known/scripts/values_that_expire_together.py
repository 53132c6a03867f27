"""Values that expire together are not freed within a second.

A million small values get one deadline, as a day's fares would. CONTROL=1 gives it to 20,000, and none to the rest.
"""

import time

import wp

KEYS = 1_000_000
EXPIRING = 20_000 if wp.CONTROL else KEYS

wp.timed()
with wp.dev(1, "--", "--memory-limit=1GiB") as cluster:
    conn, deadline = wp.Conn(cluster.addrs()[0]), time.time() + 3600
    for first in range(0, KEYS, 1000):
        ttl = ("PXAT", int(deadline * 1000)) if first < EXPIRING else ()
        conn.insist([("SET", f"fare:{i}", "129.00 EUR", *ttl) for i in range(first, first + 1000)])
    lead = int(deadline - time.time()) - 10
    cluster.leap(lead)
    time.sleep(max(deadline + 1.5 - lead - time.time(), 0))
    left = conn.patiently("DBSIZE") - (KEYS - EXPIRING)
wp.verdict(left == 0, f"all {EXPIRING} expired values are freed within a second", f"{left} were held 1.5 s after")
