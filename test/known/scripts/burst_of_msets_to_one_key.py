"""900 connections each send one MSET of the same four keys to an idle region, and some get TIMEOUT.

If the burst stalls a node, those that waited there are refused, since others wrote their keys meanwhile.
CONTROL=1 gives each connection keys of its own.
"""

import time

import wp

CONNECTIONS = 900

with wp.dev(1, "--", "--memory-limit=128MiB") as cluster:
    conns = [wp.Conn(cluster.addrs()[n % 3]) for n in range(CONNECTIONS)]
    time.sleep(2)
    for n, conn in enumerate(conns):
        keys = [f"{name}:{n * wp.CONTROL}" for name in ("fare", "hold", "seat", "zone")]
        conn.sock.sendall(wp.encode(["MSET", *(word for key in keys for word in (key, n))]))
    saved = sum(conn.file.readline() == b"+OK\r\n" for conn in conns)
wp.verdict(saved == CONNECTIONS, f"all {CONNECTIONS} are acknowledged", saved)
