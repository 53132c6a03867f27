"""A flood of reads with a token that cannot be covered slows sound reads.

Behind a cut, 900 connections each send 30 reads with a token of the other region, and then 30 more once those are
refused. Nothing limits how many one caller may send. CONTROL=1 opens the connections, and sends nothing.
"""

import threading
import time

import wp

READS = 30

with wp.dev(2, "--", "--memory-limit=256MiB") as cluster:
    east = cluster.addrs()[0]
    sound, west = wp.Conn(east), wp.Conn(cluster.addrs("us-west")[0])
    cluster.fault("cut us-west")
    token = west.patiently("WP.SET", "fare", 455, "new", "ID", "*")
    flooders = [wp.Conn(east).sock for _ in range(900)]
    reads, end = wp.encode(("WP.GET", "fare", token)) * READS, time.monotonic() + 2

    def flood() -> None:
        while time.monotonic() < end and not wp.CONTROL:
            for sock in flooders:
                sock.sendall(reads)
            for sock in flooders:
                replies = 0
                while replies < READS:
                    replies += (sock.recv(1 << 16) or b"\n").count(b"\n")

    flooding = threading.Thread(target=flood)
    flooding.start()
    slowest = 0.0
    while (began := time.monotonic()) < end:
        sound.do("GET", "seat")
        slowest = max(slowest, time.monotonic() - began)
    flooding.join()
wp.verdict(slowest < 0.1, "a sound GET takes under 100 ms", f"{slowest * 1000:.0f} ms")
