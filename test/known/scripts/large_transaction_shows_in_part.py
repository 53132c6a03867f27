"""A transaction whose expiries do not fit in one atomic write is made in steps.

It sets a fare, and gives a TTL to 1,000 holds of 5 KB. A reader finds the new fare, and then a hold with no TTL.
CONTROL=1 has holds of 50 B.
"""

import wp

with wp.dev(1, "--", "--memory-limit=256MiB") as cluster:
    writer, reader = (wp.Conn(addr) for addr in cluster.addrs()[:2])
    holds = [f"hold:{i}" for i in range(1000)]
    writer.insist([("SET", key, "v" * (50 if wp.CONTROL else 5000)) for key in holds])
    commands = [("MULTI",), ("SET", "fare", 455), *(("EXPIRE", key, 600) for key in holds), ("EXEC",)]
    writer.sock.sendall(b"".join(map(wp.encode, commands)))
    changed = any(reader.patiently("GET", "fare") == "455" for _ in range(5000))
    ttl = reader.patiently("TTL", holds[-1])
wp.verdict(not changed or ttl != -1, "the holds have TTLs once the fare has changed", f"the last has the TTL {ttl}")
