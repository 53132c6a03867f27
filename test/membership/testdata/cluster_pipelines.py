"""For each line of input, increments new counters in one pipeline of HOST:PORT's cluster.

Prints "ok" and the nodes in use, "failed", or "twice" if a counter was made twice.
"""

import sys

import redis

host, port = sys.argv[1].rsplit(":", 1)
client = redis.RedisCluster(host, int(port))
# A node that stalls is listed last for a while.
while len({nodes[0].name for nodes in client.nodes_manager.slots_cache.values()}) < 3:
    client = redis.RedisCluster(host, int(port))

for turn, _ in enumerate(sys.stdin):
    keys = [f"sold:{turn}:{i}" for i in range(200)]
    pipeline = client.pipeline()
    for key in keys:
        pipeline.incr(key)
    try:
        counts = pipeline.execute()
    except redis.RedisError as error:
        print("failed", repr(error), flush=True)
        continue
    nodes = sorted({replicas[0].name for replicas in client.nodes_manager.slots_cache.values()})
    print("ok" if set(counts) == {1} else "twice", *nodes, flush=True)
