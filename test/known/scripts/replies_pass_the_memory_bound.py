"""Replies for which no room is reserved take a node far past its bound on memory.

Those are replies that repeat a field, and with WAY=do those of decisions. Clients pipeline such
commands, and do not read. CONTROL=1 sends plain GETs of the same size.
"""

import os
import pathlib
import socket

import wp

BOUND_MIB = 180  # 1.25 times the limit, and 100
WAYS: dict[str, list[tuple[object, ...]]] = {
    "control": [("GET", "string")] * 32,
    "do": [("WP.DO", "string", "new", "ID", "*", "GET")] * 32,
    "hmget": [("MULTI",), *[("HMGET", "hash", *["f"] * 200)] * 16, ("EXEC",)],
}


def peak_mib(pid: int) -> int:
    return int(pathlib.Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


with wp.dev(1, "--", "--memory-limit=64MiB") as cluster:
    node = cluster.node["us-east-1"]
    wp.Conn(node["addr"]).insist([("SET", "string", os.urandom(10**6)), ("HSET", "hash", "f", os.urandom(10**4))])
    conns = [wp.Conn(node["addr"]) for _ in range(16)]
    for conn in conns:
        conn.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        conn.sock.sendall(b"".join(map(wp.encode, WAYS["control" if wp.CONTROL else os.environ.get("WAY", "hmget")])))
    wp.wait_for(lambda: peak_mib(node["pid"]) > BOUND_MIB, 2 if wp.CONTROL else 15)
    peak = peak_mib(node["pid"])
    for conn in conns:
        conn.sock.close()
wp.verdict(peak <= BOUND_MIB, f"at most {BOUND_MIB} MiB", f"{peak} MiB")
