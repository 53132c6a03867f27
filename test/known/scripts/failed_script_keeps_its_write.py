"""A call that gets ERR has changed its key, since its script raised an error after it had written.

CONTROL=1 raises the error first.
"""

import wp

WRITE, FAIL = "redis.call('SET', KEYS[1], 'ada')", "error('sold out')"

with wp.dev(1) as cluster:
    conn = wp.Conn(cluster.addrs()[0])
    reply = conn.patiently("EVAL", " ".join([FAIL, WRITE] if wp.CONTROL else [WRITE, FAIL]), 1, "seat")
    assert isinstance(reply, wp.Err), reply
    assert reply.startswith("ERR"), reply
    seat = conn.patiently("GET", "seat")
wp.verdict(seat is None, "no value after ERR", seat)
