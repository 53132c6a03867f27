"""For each line of input, uses every slot range of HOST:PORT's cluster, and prints ok or the error."""

import logging
import sys

import redis
import redis.cluster

logging.disable()  # the cluster client logs every error reply
host, port = sys.argv[1].rsplit(":", 1)
client = redis.cluster.RedisCluster(host, int(port))
for _ in sys.stdin:
    try:
        for key in (f"redis-py:{i}" for i in range(60)):
            client.set(key, key)
            assert client.get(key) == key.encode()
    except redis.RedisError as error:
        print(repr(error), flush=True)
    else:
        print("ok", flush=True)
