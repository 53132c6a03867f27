"""For each line of input, sets keys in many slots of HOST:PORT's cluster, and prints ok and the known nodes."""

import sys
import time

import redis

host, port = sys.argv[1].rsplit(":", 1)
client = redis.RedisCluster(host, int(port))
# A node that stalls is listed last for a while.
while len({nodes[0].name for nodes in client.nodes_manager.slots_cache.values()}) < 3:
    client = redis.RedisCluster(host, int(port))


unreached: list[str] = []


def store(key: str) -> None:
    """A node that stalls refuses plain writes. But only a few calls may go to nodes that are gone."""
    for _ in range(600):
        try:
            client.set(key, key)
            return
        except redis.RedisError as error:
            print(key, repr(error), file=sys.stderr)
            if isinstance(error, redis.ConnectionError):
                unreached.append(key)
            if len(unreached) > 10:
                break
            time.sleep(0.1)
    sys.exit(1)


for _ in sys.stdin:
    for i in range(200):
        store(f"fare:{i}")
    print("ok", *sorted(node.name for node in client.get_nodes()), flush=True)
