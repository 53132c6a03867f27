"""At a node that has restarted while another region is out, a session's load misses its own Set of a loaded key.

The node cannot tell whether cluster time leapt before it started. CONTROL=1 leaves the restart out.
"""

import time

import wp

with wp.dev(2, "--", "--memory-limit=256MiB") as cluster:
    cluster.fault("cut us-east us-west")
    time.sleep(2)
    if not wp.CONTROL:
        cluster.fault("restart us-east-1")
    time.sleep(5)
    conn = wp.Conn(cluster.addrs()[0])
    token, _, ticket = conn.patiently("WP.LOAD", "fare", "new")
    token = conn.patiently("WP.FILL", "fare", 480, token, ticket)
    time.sleep(1)
    token = conn.patiently("WP.SET", "fare", 399, token, "ID", "*")
    got = conn.patiently("WP.LOAD", "fare", token)[1]
wp.verdict(got == "399", "399", got)
