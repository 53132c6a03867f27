"""A bulk fill replaces a written value that its own replica has evicted, and another has kept.

CONTROL=1 gives the nodes room.
"""

import json
import os
import time

import wp

with wp.dev(1, "--", f"--memory-limit={512 if wp.CONTROL else 32}MiB", "--evict") as cluster:
    keeper, keys = wp.Conn(cluster.addrs()[2]), [f"fare:{i}" for i in range(20)]
    keeper.insist([["SET", key, "455"] for key in keys] + [["GET", key] for key in keys] * 15)  # so it spares them
    for i in range(750):
        keeper.patiently("SET", i, os.urandom(1 << 16))
    time.sleep(1)
    cluster.leap(70)
    time.sleep(3)  # until the evictions are forgotten
    kept = [key for key in keys if keeper.patiently("GET", key) == "455"]
    rows = "".join(json.dumps({"key": key, "value": "399"}) + "\n" for key in kept)
    wp.run("fill", "--dir", cluster.dir, "--age", "5s", stdin=rows, may_fail=True)
    replaced = keeper.insist([["GET", key] for key in kept]).count("399")
wp.verdict(replaced == 0, "no value that a node has kept is replaced", f"{replaced} of {len(kept)} were")
