"""For each line of input, increments new counters in one pipeline of HOST:PORT's cluster.

Prints "ok" and the nodes in use, "failed", or "twice" if a counter was made twice.
With the argument "unnamed", the client gives no name, as before version 5.0.
"""

import sys

import redis

host, port = sys.argv[1].rsplit(":", 1)
options = {"lib_name": ""} if "unnamed" in sys.argv else {}
client = redis.RedisCluster(host, int(port), **options)
# A node that stalls is listed last for a while.
while len({nodes[0].name for nodes in client.nodes_manager.slots_cache.values()}) < 3:
    client = redis.RedisCluster(host, int(port), **options)

for turn, _ in enumerate(sys.stdin):
    keys = [f"sold:{turn}:{i}" for i in range(200)]
    pipeline = client.pipeline()
    for key in keys:
        pipeline.incr(key)
    try:
        counts = pipeline.execute()
    except redis.RedisError as error:
        elsewhere = [key for key in keys if client.get_node_from_key(key).name != sys.argv[1]]
        twice = any(int(client.get(key) or 0) > 1 for key in elsewhere[:1])
        print("twice" if twice else "failed", repr(error), flush=True)
        continue
    nodes = sorted({replicas[0].name for replicas in client.nodes_manager.slots_cache.values()})
    print("ok" if set(counts) == {1} else "twice", *nodes, flush=True)
