"""A lock's holder misses what the last holder wrote under it in another region, with no fault.

Workers use plain commands, with one connection for the lock and one for the data, as a client in cluster mode does.
A release carries only its own connection's past. CONTROL=1 uses one connection for both.
"""

import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import wp

entries: list[str] = []
missed = threading.Event()


def work(number: int) -> None:
    addrs = cluster.addrs(("us-east", "eu-west")[number % 2])
    lock = wp.Conn(addrs[number % 3])
    data = lock if wp.CONTROL else wp.Conn(addrs[(number + 1) % 3])
    while time.monotonic() < end and not missed.is_set():
        holder = uuid.uuid4()
        reply = lock.do("SET", "lock:ledger", holder, "NX", "EX", 10)
        if reply is None:
            time.sleep(0.002)
            continue
        if reply == "OK":
            if entries and data.patiently("GET", entries[-1]) is None:
                missed.set()
            entry = f"ledger:{len(entries)}"
            assert data.patiently("SET", entry, number) == "OK"
            entries.append(entry)
        lock.patiently("DELIFEQ", "lock:ledger", holder)
        time.sleep(0.15)


with wp.dev(3) as cluster, ThreadPoolExecutor(6) as pool:
    wp.run("home", "set", "lock:", "us-east", "--dir", cluster.dir)
    end = time.monotonic() + (5 if wp.CONTROL else 120)
    list(pool.map(work, range(6)))
got = f"{int(missed.is_set())} missed in {len(entries)} turns"
wp.verdict(not missed.is_set(), "each holder reads the last one's entry", got)
