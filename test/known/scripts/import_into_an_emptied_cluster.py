"""A cluster with no keys takes an old export, though it was its clients that deleted them.

Every clock leaps ahead, so that the delete is forgotten. CONTROL=1 has no leap.
"""

import wp

with wp.dev(1, "--", "--memory-limit=256MiB") as cluster:
    conn = wp.Conn(cluster.addrs()[0])
    conn.patiently("SET", "hold", "12A")
    backup = wp.run("export", "--dir", cluster.dir)
    conn.patiently("DEL", "hold")
    if not wp.CONTROL:
        cluster.leap(70)
    wp.run("import", "--dir", cluster.dir, stdin=backup, may_fail=True)
    hold = conn.patiently("GET", "hold")
wp.verdict(hold is None, "the hold stays deleted", hold)
