"""An abandoned `DEL b; SET a 399` lands over a write that is sent just as its node's stall ends.

CONTROL=1 sends a set in place of the delete.
"""

import os
import signal
import time

import wp

with wp.dev(1, "--", "--memory-limit=256MiB") as cluster:
    other, pid, ends = wp.Conn(cluster.addrs()[1]), cluster.node["us-east-1"]["pid"], []
    time.sleep(3)  # until the nodes trust their clocks
    for key in range(5):
        conn = wp.Conn(cluster.addrs()[0])
        conn.patiently("SET", "row", "x")
        time.sleep(0.1)
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.002)
        conn.sock.sendall(wp.encode(["SET", "b", 1] if wp.CONTROL else ["DEL", "b"]) + wp.encode(["SET", key, 399]))
        time.sleep(0.04)
        os.kill(pid, signal.SIGCONT)
        other.patiently("SET", key, 455)
        conn.reply()
        conn.reply()
        time.sleep(0.1)
        ends.append(other.patiently("GET", key))
wp.verdict("399" not in ends, "each fare stays 455", ends)
