"""`import --undo-deletes` stands still, and fails after a minute, if a node that evicts falls silent meanwhile.

CONTROL=1 pauses no node.
"""

import json
import os
import time

import wp

with wp.dev(1, "--", "--memory-limit=256MiB", "--evict") as cluster:
    backup = wp.TMP / "backup"
    os.mkfifo(backup)
    rows = [json.dumps({"key": f"fare:{i}", "value": "399"}) + "\n" for i in range(100)]
    pipe = os.open(backup, os.O_RDWR)
    importing = wp.spawn(wp.BIN, "import", "--dir", cluster.dir, "--undo-deletes", backup)
    os.write(pipe, "".join(rows).encode())
    time.sleep(2)  # until it has begun
    if not wp.CONTROL:
        cluster.fault("pause us-east-3")
    os.write(pipe, b'{"key":"hold","value":"12A"}\n{"exported":101}\n')
    os.close(pipe)
    ended = wp.wait_for(lambda: importing.poll() is not None, 10)
    cluster.fault("resume us-east-3")
wp.verdict(ended, "the import ends", "it did" if ended else "it stood for 10 s")
