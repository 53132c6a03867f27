"""A plain write that its client abandoned lands over a later one.

A node stands still for 50 ms. A client gives up on SET 399, writes 455 elsewhere, and then sends a PING on the first
connection. The system dates only a socket's newest bytes, so 399 seems to have come last. CONTROL=1 sends no PING.
"""

import os
import signal
import time

import wp

with wp.dev(1, "--", "--memory-limit=256MiB") as cluster:
    other, pid, ends = wp.Conn(cluster.addrs()[1]), cluster.node["us-east-1"]["pid"], []
    for key in range(5):
        conn = wp.Conn(cluster.addrs()[0])
        conn.patiently("SET", "row", "x")
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.003)
        conn.sock.sendall(wp.encode(["SET", key, 399]))
        time.sleep(0.02)
        other.patiently("SET", key, 455)
        if not wp.CONTROL:
            conn.sock.sendall(wp.encode(["PING"]))
        time.sleep(0.015)
        os.kill(pid, signal.SIGCONT)
        conn.reply()
        time.sleep(0.3)
        ends.append(other.patiently("GET", key))
wp.verdict("399" not in ends, "each fare stays 455", ends)
