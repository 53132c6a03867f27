"""An import puts a backup's older value in the place of one that was evicted over 45 s before it.

Fares of 399 are exported, set to 455, and pushed out by other keys. After the import, the connection that wrote 455
reads 399. CONTROL=1 writes no other keys.
"""

import os
import time

import wp

with wp.dev(1, "--", "--memory-limit=32MiB", "--evict") as cluster:
    conn, keys = wp.Conn(cluster.addrs()[0]), [f"fare:{i}" for i in range(200)]
    conn.insist([("SET", key, 399) for key in keys])
    backup = wp.run("export", "--dir", cluster.dir)
    conn.insist([("SET", key, 455) for key in keys])
    for batch in range(0 if wp.CONTROL else 200):
        conn.insist([("SET", f"page:{batch}:{i}", os.urandom(4000).hex()) for i in range(50)])
    time.sleep(50)
    wp.run("import", "--dir", cluster.dir, stdin=backup)
    old = conn.insist([("GET", key) for key in keys]).count("399")
wp.verdict(old == 0, "each fare is 455, or absent", f"{old} of {len(keys)} are 399")
