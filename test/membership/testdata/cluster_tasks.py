"""For each line of input, runs a pipeline in each of two asyncio clients of HOST:PORT's cluster.

Each has a counter of its own, and for that node only a command that both send.
Prints "ok" and the nodes in use, "failed", or "twice" if a counter was made twice.
"""

import asyncio
import itertools
import sys
from collections.abc import Iterator

from redis import RedisError
from redis.asyncio import RedisCluster

victim = sys.argv[1]
numbers = itertools.count()


def nodes_of(client: RedisCluster) -> set[str]:
    return {replicas[0].name for replicas in client.nodes_manager.slots_cache.values()}


def keys(client: RedisCluster, at_victim: bool) -> Iterator[str]:
    slots = client.nodes_manager.slots_cache
    return (key for n in numbers if (slots[client.keyslot(key := f"seats:{n}")][0].name == victim) == at_victim)


async def connect() -> RedisCluster:
    host, port = victim.rsplit(":", 1)
    # A node that stalls is listed last for a while.
    while len(nodes_of(client := await RedisCluster(host, int(port)))) < 3:
        await client.aclose()
    return client


async def counts_once(client: RedisCluster, shared: str) -> bool:
    key = next(keys(client, at_victim=False))
    # The last reply is 0, which the client takes for none if it sends the pipeline again.
    *_, left = await client.pipeline().get(shared).incr(key).decr(key).execute()
    return left == 0


async def main() -> None:
    clients = [await connect(), await connect()]
    own = list(itertools.islice(keys(clients[0], at_victim=True), 100))
    for client, key in itertools.product(clients, own):  # these show the node that they go by the slots
        await client.get(key)
    for _ in sys.stdin:
        try:
            once = [await counts_once(client, own[0]) for client in clients]
        except RedisError as error:
            print("failed", repr(error), flush=True)
            continue
        print("ok" if all(once) else "twice", *sorted(set().union(*map(nodes_of, clients))), flush=True)


asyncio.run(main())
