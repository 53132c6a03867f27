"""A key that a session saw expire comes back.

A hold with a TTL of 2 s is extended in us-east during a cut. A session in us-west reads it, then a miss, and after the
healing the hold again, though nobody has written it. CONTROL=1 leaves the cut out.
"""

import time

import wp

with wp.dev(2, "--", "--memory-limit=256MiB") as cluster:
    east, west = wp.Conn(cluster.addrs()[0]), wp.Conn(cluster.addrs("us-west")[0])
    token, seen = "new", []

    def look() -> None:
        global token
        token, value = west.patiently("WP.GET", "hold", token)
        seen.append(value)

    east.patiently("SET", "hold", "seat 12A", "PX", 2000)
    time.sleep(0.4)
    look()
    if not wp.CONTROL:
        cluster.fault("cut us-west")
    east.patiently("EXPIRE", "hold", 600)
    time.sleep(2.5)
    look()
    cluster.fault("heal")
    time.sleep(2)
    look()
wp.verdict(seen[1] is not None or seen[2] is None, "a hold that the session saw expire stays a miss", seen)
