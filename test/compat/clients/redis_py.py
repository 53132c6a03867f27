"""Uses redis-py, in plain and in cluster mode, on the server at HOST:PORT."""

import logging
import sys

import redis
import redis.cluster


def check(client: "redis.Redis | redis.cluster.RedisCluster", prefix: str) -> None:
    keys = [f"{prefix}:{i}" for i in range(30)]
    for key in keys:
        assert client.set(key, key, ex=3600)
        assert client.get(key) == key.encode()
    assert 3500 < client.ttl(keys[0]) <= 3600
    assert set(client.scan_iter(match=f"{prefix}:*")) == {key.encode() for key in keys}
    assert client.exists(keys[0], keys[1]) == 2
    pipe = client.pipeline(transaction=False)
    pipe.delete(keys[0])  # in cluster mode, redis-py 8 returns nothing to chain on
    assert pipe.get(keys[0]).execute() == [1, None]
    hold = f"{prefix}:hold"  # a new session's write would be concurrent with a plain one
    token = client.execute_command("WP.SET", hold, "held", "new", "ID", "*")
    assert client.execute_command("WP.GET", hold, token)[1] == b"held"
    assert client.incr(f"{prefix}:count") == 1
    try:
        client.incr(keys[2])
    except redis.ResponseError as error:
        assert "not an integer" in str(error)
    else:
        raise AssertionError("INCR took a word")


logging.disable()  # the cluster client logs every error reply
host, port = sys.argv[1].rsplit(":", 1)
check(redis.Redis(host, int(port)), "py-plain")
check(redis.cluster.RedisCluster(host, int(port)), "py-cluster")
print("ok")
