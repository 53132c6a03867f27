"""A compression dictionary keeps text that was deleted.

A name and a passport number are in 2,000 of 20,000 bookings, and all of those are deleted. Every node in turn is then
emptied and rebuilt from its peers, so that no old journal is left. The new disks still have both. CONTROL=1 has them
in four bookings only, which is too few for a dictionary.
"""

import json
import pathlib
import random
import string
import time

import wp

NAME, PASSPORT, BOOKINGS = "Wilhelmina Quackenbush", "C01X00T47", 20_000
hers = range(4) if wp.CONTROL else range(0, BOOKINGS, 10)


def word() -> str:
    return "".join(random.choices(string.ascii_lowercase, k=9))


def booking(i: int) -> str:
    name, passport = (NAME, PASSPORT) if i in hers else (f"{word()} {word()}", word())
    usual = {"status": "confirmed", "cabin": "economy", "currency": "EUR", "refundable": False, "meal": "standard"}
    return json.dumps({"booking": i, **usual, "agent": word(), "passenger": name, "passport": passport, "ref": word()})


with wp.dev(1, "--", "--memory-limit=256MiB") as cluster:
    conn = wp.Conn(cluster.addrs()[0])
    for first in range(0, BOOKINGS, 200):
        conn.insist([("SET", f"booking{i}", booking(i)) for i in range(first, first + 200)])
        time.sleep(0.05)
    time.sleep(3)
    conn.insist([("DEL", f"booking{i}") for i in hers])
    time.sleep(3)
    for name in cluster.node:
        cluster.fault(f"wipe {name}")
        assert wp.wait_for(cluster.ready)
        time.sleep(2)
    files = [path for node in cluster.node.values() for path in pathlib.Path(node["dir"]).rglob("journal-*.log")]
    found = [str(path.relative_to(cluster.dir)) for path in files if PASSPORT.encode() in path.read_bytes()]
wp.verdict(not found, "no rebuilt disk has the passport's number", found)
