"""An EXPIRE that comes before its key's row is restored answers 0, and the row then has no TTL.

CONTROL=1 sends it after the restore.
"""

import wp

with wp.dev(1, "--", "--memory-limit=128MiB") as cluster:
    conn = wp.Conn(cluster.addrs()[0])
    if not wp.CONTROL:
        conn.patiently("EXPIRE", "login", 3600)
    wp.run("import", "--dir", cluster.dir, stdin='{"key":"login","value":"ada"}\n{"exported":1}')
    if wp.CONTROL:
        conn.patiently("EXPIRE", "login", 3600)
    ttl = conn.patiently("TTL", "login")
wp.verdict(ttl != -1, "a TTL, or no key", ttl)
