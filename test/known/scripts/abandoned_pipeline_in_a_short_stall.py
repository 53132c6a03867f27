"""Some writes that were abandoned in a stall of under 100 ms pass the guard, and undo a later change.

CONTROL=1 has the node stand still for 300 ms, after which it refuses every such write.
"""

import os
import signal
import time

import wp

# What was abandoned, what followed elsewhere, a question, and the answer that would be wrong.
CASES = [
    ("DEL @a;SET @a 399", "DEL @a", "GET @a", {"399"}),
    ("SET @b 1;WP.SET @a 399 new ID *", "SET @a 455", "GET @a", {"399"}),
    ("SET @a 1 EX 9", "MULTI;EXPIRE @a 900;EXPIRE @b 900;EXEC", "TTL @a", {"8", "9"}),
    ("EXPIRE @b 900;SET @a 1 EX 9;SET @b 1", "EXPIRE @a 900", "TTL @a", {"8", "9"}),
]


def commands(text: str, case: int) -> list[list[str]]:
    return [command.split() for command in text.replace("@", str(case)).split(";")]


with wp.dev(1, "--", "--memory-limit=256MiB") as cluster:
    other, pid, undoing = wp.Conn(cluster.addrs()[1]), cluster.node["us-east-1"]["pid"], []
    for case, (abandoned, later, question, wrong) in enumerate(CASES):
        conn = wp.Conn(cluster.addrs()[0])
        conn.insist(commands("SET @a 0;SET @b 0", case))
        time.sleep(0.2)
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.003)
        conn.sock.sendall(b"".join(map(wp.encode, commands(abandoned, case))))
        time.sleep(0.04)
        other.many(commands(later, case))
        time.sleep(0.25 if wp.CONTROL else 0.005)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.5)
        if str(other.insist(commands(question, case))[0]) in wrong:
            undoing.append(abandoned)
wp.verdict(not undoing, "nothing is undone", undoing)
