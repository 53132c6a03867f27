"""A message with no stamp, whose timestamp is from a fast clock, beats its sender's next write.

The clock is a second fast. CONTROL=1 gives the message a stamp.
"""

import time

import wp

with wp.dev(1, "--", "--memory-limit=256MiB") as cluster:
    conn = wp.Conn(cluster.addrs()[0])
    token = conn.patiently("WP.SET", "seat", "free", "new", "ID", "*")
    seconds, micros = map(int, conn.patiently("TIME"))
    now = seconds * 1_000_000 + micros
    message = f"{now + 1_000_000}+0{f':{now}-1' if wp.CONTROL else ''}@{token}"
    conn.patiently("WP.SET", "seat", "cancelled", token, "ID", "*")
    time.sleep(1.1)
    conn.patiently("WP.SET", "seat", "held", token, "ID", message)
    got = conn.patiently("GET", "seat")
wp.verdict(got == "cancelled", "cancelled", got)
