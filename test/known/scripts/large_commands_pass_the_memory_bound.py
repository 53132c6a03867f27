"""Hundreds of clients that send large commands, and read slowly, take a node past its bound on memory.

Each connection's input buffer has grown to hold its command, and is not counted while the connection waits for its
client. 600 send ECHOs of 1 MB, and never read. With CONTROL=1 they send ECHOs of 10 bytes.
"""

import contextlib
import os
import pathlib
import socket

import wp

BOUND_MIB = 180  # 1.25 times the limit, and 100


def peak_mib(pid: int) -> int:
    return int(pathlib.Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


with wp.dev(1, "--", "--memory-limit=64MiB") as cluster:
    node = cluster.node["us-east-1"]
    conns: list[wp.Conn] = []
    commands = wp.encode(("ECHO", os.urandom(10 if wp.CONTROL else 10**6))) * 6
    while len(conns) < 600 and peak_mib(node["pid"]) <= BOUND_MIB:
        conns.append(wp.Conn(node["addr"]))
        conns[-1].sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        conns[-1].sock.settimeout(0.05)
        with contextlib.suppress(OSError):
            conns[-1].sock.sendall(commands)
    peak = peak_mib(node["pid"])
    for conn in conns:
        conn.file.close()
        conn.sock.close()
wp.verdict(peak <= BOUND_MIB, f"at most {BOUND_MIB} MiB", f"{peak} MiB, with {len(conns)} connections")
