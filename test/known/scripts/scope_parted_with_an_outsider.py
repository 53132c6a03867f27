"""A scope drops its older values if one of its regions is lost in a cut that left an outsider on its side.

CONTROL=1 heals the cut before that region is lost.
"""

import time

import wp

with wp.dev(4, "--shards=2", "--", "--memory-limit=256MiB") as cluster:
    wp.run("scope", "add", "cart:", "us-west,eu-west", "--dir", cluster.dir)
    west, europe = (wp.Conn(cluster.addrs(region)[0]) for region in ("us-west", "eu-west"))
    west.patiently("SET", "cart:old", "full")
    time.sleep(1)
    for here in ("us-east", "eu-west"):
        for there in ("us-west", "ap-northeast"):
            cluster.fault(f"cut {here} {there}")
    for i in range(20):
        europe.do("SET", f"cart:{i}", "new")
        time.sleep(0.1)
    if wp.CONTROL:
        cluster.fault("heal")
        time.sleep(3)
    for n in (1, 2, 3):
        cluster.fault(f"kill eu-west-{n}")
    cluster.fault("heal")
    time.sleep(5)
    wp.run("region", "retire", "eu-west", "--gone", "--dir", cluster.dir, may_fail=True)
    time.sleep(3)
    cart = wp.Conn(cluster.addrs("us-west")[0]).do("GET", "cart:old")
wp.verdict(cart is not None, "the survivor keeps its own older value", cart)
