"""A session that is told of missing rows loads its cached rows from the primary, again at each call.

A page has 200 keys, of which 100 have no row, and nothing is ever written. Each absence sets one of the 64 marks in the
token and dates them all anew, so every cached row that shares a mark is a miss. CONTROL=1 gives every key a row.
"""

import time
from collections.abc import Sequence

import wp

from waypoint import Client, Session

keys = [f"room:{n}" for n in range(200)]
rows = keys if wp.CONTROL else keys[::2]
loaded: list[str] = []


def load(_source: object, missing: Sequence[str]) -> dict[str, tuple[bytes, int]]:
    found = {key: (b"row", 1) for key in missing if key in rows}
    loaded.extend(found)
    return found


with wp.dev(1) as cluster:
    cache, reloads = Client(cluster.addrs()), []
    with Session():
        cache.get_or_load_rows(keys, load, 600)
    time.sleep(1)
    with Session():
        for _ in range(6):
            loaded.clear()
            cache.get_or_load_rows(keys, load, 600)
            reloads.append(len(loaded))
            time.sleep(0.5)
wp.verdict(not any(reloads), "no cached row is loaded again", f"{reloads} of {len(rows)} in six calls")
