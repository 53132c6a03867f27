"""A value that a restore has stored, and that a session has read, is erased by a load in another region.

The regions are cut off from each other for a moment. us-east restores the value, the import exits 0, and a session
reads it. us-west misses the key, and fills it. After the heal the session reads nil, and so does everyone.
CONTROL=1 stores the value by SET, which the same load leaves alone.
"""

import json

import wp

KEYS, CUTS = 60, 3


def erased_in_a_cut(cluster: wp.Cluster, cut: int) -> int:
    east, west = wp.Conn(cluster.addrs()[0]), wp.Conn(cluster.addrs("us-west")[0])
    keys = [f"flag:{cut}:{i}" for i in range(KEYS)]
    cluster.fault("cut us-west")
    if wp.CONTROL:
        east.insist([("SET", key, "on") for key in keys])
    else:
        lines = [*({"key": key, "kind": "written", "value": "on"} for key in keys), {"exported": KEYS}]
        wp.run("import", "--dir", cluster.dir, stdin="\n".join(map(json.dumps, lines)))
    assert east.patiently("MGET", *keys) == ["on"] * KEYS
    misses = west.insist([("WP.LOAD", key, "new") for key in keys])
    west.insist([("WP.FILL", key, "row", token, ticket) for key, (token, _, ticket) in zip(keys, misses, strict=True)])
    cluster.fault("heal")
    return int(east.patiently("WP.MGET", *keys, east.patiently("WP.SYNC", "new", "ALL")).count(None))


with wp.dev(2, "--", "--memory-limit=128MiB") as cluster:
    # The load must get the higher version, which it does in most shards of most cuts.
    erased = next(filter(None, (erased_in_a_cut(cluster, cut) for cut in range(1 if wp.CONTROL else CUTS))), 0)
wp.verdict(erased == 0, "every value stays", f"{erased} of {KEYS} are misses")
