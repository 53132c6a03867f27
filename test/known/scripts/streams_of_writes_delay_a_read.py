"""200 connections that each keep a thousand SETs in flight make another's reads late, or get them refused.

CONTROL=1 opens the connections, and sends nothing.
"""

import wp

WRITES = 1000

wp.timed()
with wp.dev(1, "--", "--memory-limit=256MiB") as cluster:
    sound = wp.Conn(cluster.addrs()[0])
    token = sound.patiently("WP.SET", "fare", 455, "new", "ID", "*")
    slowest = wp.slowest_beside_a_flood(
        cluster.addrs()[0],
        [[("SET", f"seat:{conn}:{i}", "free") for i in range(WRITES)] for conn in range(200)],
        lambda: sound.patiently("WP.GET", "fare", token),
    )
wp.verdict(slowest < 0.1, "a sound read takes under 100 ms", f"{slowest * 1000:.0f} ms")
