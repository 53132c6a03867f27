"""A second copy of a bulk fill undoes an acknowledged PERSIST.

A batch goes to two nodes, as in a hedge, and the second pauses between its probes and its writes. CONTROL=1 sends no
second copy.
"""

import os
import signal
import time

import wp

with wp.dev(1, "--", "--memory-limit=256MiB") as cluster:
    first, second = (wp.Conn(addr) for addr in cluster.addrs()[:2])
    takers, pid, back = [first] if wp.CONTROL else [first, second], cluster.node["us-east-2"]["pid"], 0
    time.sleep(3)
    for batch in range(30):
        seconds, micros = map(int, first.patiently("TIME"))
        keys, read = [f"fare:{batch}:{i}" for i in range(200)], f"@{seconds * 1_000_000 + micros}"
        fills = b"".join(wp.encode(["WP.FILL", key, 399, "new", read, "EX", 3600]) for key in keys)
        for conn in takers:
            conn.sock.sendall(fills)
        time.sleep(batch / 15_000)
        os.kill(pid, signal.SIGSTOP)
        for _ in keys:
            first.reply()
        changed = first.many([["PERSIST", key] for key in keys])
        time.sleep(0.3)
        os.kill(pid, signal.SIGCONT)
        for _ in keys * (len(takers) - 1):
            second.reply()
        time.sleep(0.3)
        extended = [key for key, reply in zip(keys, changed, strict=True) if reply == 1]
        if back := sum(ttl != -1 for ttl in first.insist([["TTL", key] for key in extended])):
            break
wp.verdict(back == 0, "no key gets its TTL back", f"{back} did")
