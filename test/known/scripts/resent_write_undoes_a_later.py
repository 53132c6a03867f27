"""A plain write that a client resends after giving up on it lands over a later one.

The commands are those of ioredis with commandTimeout, whose node is paused and then killed. CONTROL=1 gives the write
an ID.
"""

import wp

with wp.dev(1, "--", "--memory-limit=256MiB") as cluster:
    first, other = (wp.Conn(addr) for addr in cluster.addrs()[:2])
    seconds, micros = map(int, other.patiently("TIME"))
    write_id = f"{seconds * 1_000_000 + micros}-{1:016x}"
    write = ("WP.SET", "fare", 399, "new", "ID", write_id) if wp.CONTROL else ("SET", "fare", 399)
    cluster.fault("pause us-east-1")
    first.sock.sendall(wp.encode(write))
    other.patiently("SET", "fare", 455)
    cluster.fault("kill us-east-1")
    wp.Conn(cluster.addrs()[2]).patiently(*write)
    got = other.patiently("GET", "fare")
wp.verdict(got == "455", 455, got)
