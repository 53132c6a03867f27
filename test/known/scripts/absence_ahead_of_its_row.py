"""A restore succeeds without a value that was set, because a load of its key had found no row in the database.

CONTROL=1 leaves out the load.
"""

import subprocess

import wp

BACKUP = '{"key":"flag","kind":"written","value":"on"}\n{"exported":1}'

with wp.dev(1, "--", "--memory-limit=128MiB") as cluster:
    conn = wp.Conn(cluster.addrs()[0])
    if not wp.CONTROL:
        token, _, ticket = conn.patiently("WP.LOAD", "flag", "new")
        conn.patiently("WP.FILL", "flag", "", token, ticket, "ABSENT")
    status = subprocess.run([wp.BIN, "import", "--dir", cluster.dir], input=BACKUP, text=True).returncode
    value = conn.patiently("GET", "flag")
wp.verdict(value == "on" or status != 0, "the value, or an import that fails", f"{value} after status {status}")
