"""With --undo-deletes, an import replaces a value that its own region has evicted, and another still has.

Both regions evict, and each chooses for itself. CONTROL=1 has values so small that all fit.
"""

import os
import time

import wp

with wp.dev(2, "--", "--memory-limit=32MiB", "--evict") as cluster:
    east, west = (wp.Conn(cluster.addrs(region)[0]) for region in ("us-east", "us-west"))
    pages = [[f"fare:{page}:{i}" for i in range(50)] for page in range(160)]
    for page in pages:
        east.insist([("SET", key, 399) for key in page])
    backup = wp.run("export", "--dir", cluster.dir)
    for page in pages:
        east.insist([("SET", key, os.urandom(4 if wp.CONTROL else 4000).hex()) for key in page])
    time.sleep(2)
    cluster.leap(70)

    def in_west() -> list[str | None]:
        return [value for page in pages for value in west.insist([("GET", key) for key in page])]

    kept = [value not in (None, "399") for value in in_west()]
    wp.run("import", "--dir", cluster.dir, "--region", "us-east", "--undo-deletes", stdin=backup, may_fail=True)
    time.sleep(2)
    replaced = sum(had and value == "399" for had, value in zip(kept, in_west(), strict=True))
wp.verdict(replaced == 0, "no value of us-west is replaced", f"{replaced} of {sum(kept)} are")
