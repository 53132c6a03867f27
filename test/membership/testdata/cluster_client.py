"""For each line of input, uses many slots of HOST:PORT's cluster, and prints the error, or ok and the known nodes."""

import sys

import redis

host, port = sys.argv[1].rsplit(":", 1)
client = redis.RedisCluster(host, int(port))
# A node that stalls is listed last for a while.
while len({nodes[0].name for nodes in client.nodes_manager.slots_cache.values()}) < 3:
    client = redis.RedisCluster(host, int(port))
for _ in sys.stdin:
    try:
        for key in (f"fare:{i}" for i in range(200)):
            client.set(key, key)
    except redis.RedisError as error:
        print(repr(error), flush=True)
    else:
        print("ok", *sorted(node.name for node in client.get_nodes()), flush=True)
