"""A flood of reads with a token that cannot be covered slows sound reads.

Behind a cut, 900 connections each send four reads of 2,000 keys with a token of the other region, and then four more
once those are refused. Nothing limits how many one caller may send. CONTROL=1 opens the connections, and sends nothing.
"""

import wp

READS, KEYS = 4, 2000

wp.timed()
with wp.dev(2, "--", "--memory-limit=256MiB") as cluster:
    east = cluster.addrs()[0]
    sound, west = wp.Conn(east), wp.Conn(cluster.addrs("us-west")[0])
    cluster.fault("cut us-west")
    token = west.patiently("WP.SET", "fare", 455, "new", "ID", "*")
    reads = [("WP.MGET", *(f"fare:{i}" for i in range(KEYS)), token)] * READS
    slowest = wp.slowest_beside_a_flood(east, [reads] * 900, lambda: sound.do("GET", "seat"))
wp.verdict(slowest < 0.1, "a sound GET takes under 100 ms", f"{slowest * 1000:.0f} ms")
