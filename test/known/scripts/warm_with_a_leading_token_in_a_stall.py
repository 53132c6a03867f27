"""A warm of age zero undoes a delete just after its call, if its node stalls for longer than its token leads.

CONTROL=1 leaves the stall out.
"""

import os
import signal
import threading
import time

import wp

import waypoint


def write(conn: wp.Conn, *command: object, lead: int = 0) -> None:
    seconds, micros = map(int, conn.patiently("TIME"))
    conn.patiently(*command, "new", "ID", f"{seconds * 10**6 + micros + lead}-{micros:016x}")


def update(conn: wp.Conn, key: str, stalled: int) -> None:
    time.sleep(0.008)
    write(conn, "WP.DEL", key)
    time.sleep(0.02)
    os.kill(stalled, signal.SIGCONT)


with wp.dev(1) as cluster:
    cache, other = waypoint.Client(cluster.addrs()[:1]), wp.Conn(cluster.addrs()[1])
    keys, pid = [f"fare:{n}" for n in range(6)], cluster.node["us-east-1"]["pid"]
    for key in keys:
        write(other, "WP.SET", "config", key, lead=25_000)
        with waypoint.Session():
            end = time.monotonic() + 1
            while cache.get("config") != key.encode() and time.monotonic() < end:
                pass
            if not wp.CONTROL:
                os.kill(pid, signal.SIGSTOP)
                time.sleep(0.002)
            updating = threading.Thread(target=update, args=(other, key, pid))
            updating.start()
            cache.warm([waypoint.Row(key, "399")], 3600, age=0)
        updating.join()
    undone = other.patiently("EXISTS", *keys)
wp.verdict(undone == 0, "every deleted key is a miss", f"{undone} of {len(keys)} have the old row")
