"""A standby that is over a minute behind has its old row cached.

A fare is deleted with revision 2. Every wall clock leaps by 70 s, and a fill of revision 1 is taken.
CONTROL=1 has no leap.
"""

import time

import wp

with wp.dev(1, "--", "--memory-limit=256MiB") as cluster:
    conn = wp.Conn(cluster.addrs()[0])
    token = conn.patiently("WP.DEL", "fare", "new", "REV", 2, "ID", "*")
    for name in [] if wp.CONTROL else cluster.node:
        cluster.fault(f"skew {name} 70s")
    wp.wait_for(lambda: wp.CONTROL or int(conn.do("TIME")[0]) > time.time() + 65)
    time.sleep(1)
    token, _, ticket = conn.patiently("WP.LOAD", "fare", token)
    conn.patiently("WP.FILL", "fare", 480, token, ticket, "REV", 1)
    got = conn.patiently("GET", "fare")
wp.verdict(got is None, "a miss", got)
