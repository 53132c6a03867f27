"""A session that read a scope's key from outside just before a cut can write no key until it heals.

The scope has three regions. us-west shows sessions of us-east a write of eu-west, which ap-northeast has yet to report,
and us-east is cut off. CONTROL=1 stops the writes two seconds before the cut.
"""

import threading
import time

import wp

CUTS, READERS, LAST_READS = 10, 8, 10


def refusals_in_a_cut(cluster: wp.Cluster) -> list[str]:
    east, europe = wp.Conn(cluster.addrs()[0]), wp.Conn(cluster.addrs("eu-west")[0])
    tokens: list[str] = []
    writing = reading = True

    def write() -> None:
        while writing:
            europe.do("WP.SET", "cart:1", "full", "new", "ID", "*")
            time.sleep(0.01)

    def read(i: int) -> None:
        conn = wp.Conn(cluster.addrs()[0])
        while reading:
            time.sleep(0.003 * (i + 1))
            if not isinstance(reply := conn.do("WP.GET", "cart:1", "new"), wp.Err):
                tokens.append(reply[0])

    threads = [threading.Thread(target=write)] + [threading.Thread(target=read, args=[i]) for i in range(READERS)]
    for thread in threads:
        thread.start()
    time.sleep(1)
    writing = not wp.CONTROL
    time.sleep(2 if wp.CONTROL else 0)
    cluster.fault("cut us-east")
    writing = reading = False
    for thread in threads:
        thread.join()
    time.sleep(1)
    replies = [east.do("WP.SET", "seat", "12A", token, "ID", "*") for token in tokens[-LAST_READS:]]
    cluster.fault("heal")
    time.sleep(2)
    return [reply for reply in replies if isinstance(reply, wp.Err) and "does not hear from" in reply]


with wp.dev(4, "--", "--memory-limit=256MiB") as cluster:
    wp.run("scope", "add", "cart:", "us-west,eu-west,ap-northeast", "--dir", cluster.dir)
    # Only a read in the last few milliseconds is caught, and a cut may find none.
    refusals = next(filter(None, (refusals_in_a_cut(cluster) for _ in range(1 if wp.CONTROL else CUTS))), [])
wp.verdict(not refusals, "every session writes an unscoped key", f"{len(refusals)} refused {refusals[:1]}")
