"""`import --undo-deletes` replaces an evicted value that only a node which is down still has.

CONTROL=1 leaves that node up.
"""

import json
import os
import time

import wp

with wp.dev(1, "--", "--memory-limit=32MiB", "--evict") as cluster:
    conns, keys = list(map(wp.Conn, cluster.addrs())), [f"fare:{i}" for i in range(20)]
    conns[2].insist([["SET", key, 455] for key in keys])
    conns[2].insist([["GET", key] for key in keys] * 15)  # so it spares them
    for i in range(750):
        conns[0].patiently("SET", i, os.urandom(1 << 16))
    time.sleep(1)
    cluster.leap(70)
    time.sleep(3)  # until the evictions are forgotten
    kept = [key for key in keys if conns[2].patiently("GET", key) == "455"]
    if not wp.CONTROL:
        cluster.fault("kill us-east-3")
    rows = "".join(json.dumps({"key": key, "value": "399"}) + "\n" for key in kept)
    wp.run("import", "--dir", cluster.dir, "--undo-deletes", stdin=f'{rows}{{"exported":{len(kept)}}}', may_fail=True)
    replaced = conns[0].insist([["GET", key] for key in kept]).count("399")
wp.verdict(replaced == 0, "no value that a node has kept is replaced", f"{replaced} of {len(kept)} were")
