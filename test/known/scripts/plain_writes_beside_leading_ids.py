"""IDs from a fast clock misdate plain writes, in two ways. CONTROL=1 takes them from a right clock.

An abandoned set lands over a later one, whose connection has read such an ID. And a set that waits behind reads is
refused for a write with such an ID, which was acknowledged before it was sent.
"""

import os
import signal
import time

import wp


def write(keys: list[str], lead: int) -> None:
    seconds, micros = third.do("TIME")
    at = int(seconds) * 10**6 + int(micros) + (0 if wp.CONTROL else lead)
    third.many([["WP.SET", key, "x", "new", "ID", f"{at}-{1:016x}"] for key in keys])


with wp.dev(1, "--", "--memory-limit=256MiB") as cluster:
    conn, other, third = map(wp.Conn, cluster.addrs())
    pid, undone, refused = cluster.node["us-east-1"]["pid"], 0, 0
    time.sleep(2)
    for key in range(4):
        write([f"config{i}" for i in range(50)], 100_000)  # on every shard
        other.do("GET", "config0")
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.002)
        conn.sock.sendall(wp.encode(["SET", key, 399]))
        time.sleep(0.03)
        acknowledged = other.do("SET", key, 455) == "OK"
        os.kill(pid, signal.SIGCONT)
        conn.reply()
        time.sleep(0.3)
        undone += acknowledged and other.do("GET", key) == "399"
    for key in range(3):
        write([f"seat{key}"], 200_000)
        time.sleep(0.17)
        replies = conn.many([["GETRANGE", "x", "0", "1"]] * 1500 + [["SET", f"seat{key}", "1"]])
        refused += "a key was written" in replies[-1]
wp.verdict(not undone and not refused, "none undone or refused", f"{undone} undone, {refused} refused")
