"""A cluster that is restored from an export decides at once, so a hold from after the export is granted again.

With CONTROL=1 the hold is from before the export.
"""

import wp

HOLD, backup = ("NX", "EX", 600), wp.TMP / "backup.jsonl"

with wp.dev(1, "--shards", 2) as cluster:
    conn = wp.Conn(cluster.addrs()[0])
    conn.patiently("SET", "fare", 399)
    if wp.CONTROL:
        conn.patiently("SET", "seat", "ada", *HOLD)
    wp.run("export", "--dir", cluster.dir, backup)
    conn.patiently("SET", "seat", "ada", *HOLD)
    assert conn.patiently("GET", "seat") == "ada"

with wp.dev(1, "--shards", 2) as cluster:
    wp.run("import", "--dir", cluster.dir, backup)
    conn = wp.Conn(cluster.addrs()[0])
    assert conn.patiently("GET", "fare") == "399"

    def answered() -> bool:
        reply = conn.do("SET", "seat", "bob", *HOLD)
        return not isinstance(reply, wp.Err) or "home resume" in reply

    assert wp.wait_for(answered)
    holder = conn.patiently("GET", "seat")

wp.verdict(holder != "bob", "no hold for bob", holder)
