"""An import misses an EXPIRE of an absent key that came before it began.

The row is of another cache's export, and has no deadline. CONTROL=1 gives the key a value first.
"""

import wp

with wp.dev(1, "--", "--memory-limit=256MiB") as cluster:
    conn = wp.Conn(cluster.addrs()[0])
    if wp.CONTROL:
        conn.patiently("SET", "hold", "12A")
    conn.patiently("EXPIRE", "hold", 600)
    flags = ["--undo-deletes"] if wp.CONTROL else []
    wp.run("import", "--dir", cluster.dir, *flags, stdin='{"key":"hold","value":"12A"}\n{"exported":1}\n')
    ttl = conn.patiently("TTL", "hold")
wp.verdict(ttl != -1, "a TTL, or no key", ttl)
