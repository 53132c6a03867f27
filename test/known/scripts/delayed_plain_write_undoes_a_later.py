"""A plain SET that the network delays replaces the one that its client made after giving up.

The last byte of the first write is held back. CONTROL=1 gives that write an ID.
"""

import time

import wp

with wp.dev(1) as cluster:
    first, second = (wp.Conn(addr) for addr in cluster.addrs()[:2])
    seconds, micros = first.patiently("TIME")
    with_id = ["WP.SET", "fare", 399, "new", "ID", f"{int(seconds) * 10**6 + int(micros)}-00112233445566ff"]
    delayed = wp.encode(with_id if wp.CONTROL else ["SET", "fare", 399])
    first.sock.sendall(delayed[:-1])
    time.sleep(1)
    second.patiently("SET", "fare", 455)
    time.sleep(1)
    first.sock.sendall(delayed[-1:])
    first.reply()
    fare = second.patiently("GET", "fare")
wp.verdict(fare == "455", "the later fare, 455", fare)
