"""Runs pipelines in many tasks of one asyncio client of HOST:PORT's cluster.

Each has a counter of its own, and for that node only a command that all of them send.
For each line of input, prints "ok" and the nodes in use, or "twice" if a counter was made twice.
"""

import asyncio
import itertools
import sys

from redis.asyncio import RedisCluster

victim = sys.argv[1]
numbers = itertools.count()
twice: list[str] = []


def node_of(client: RedisCluster, key: str) -> str:
    return client.nodes_manager.slots_cache[client.keyslot(key)][0].name


def nodes_of(client: RedisCluster) -> set[str]:
    return {replicas[0].name for replicas in client.nodes_manager.slots_cache.values()}


async def read(client: RedisCluster, keys: list[str]) -> None:
    pipeline = client.pipeline()
    for key in keys:
        pipeline.get(key)
    await pipeline.execute()


async def sell(client: RedisCluster, shared: str) -> None:
    for key in (f"seats:{n}" for n in numbers):
        if node_of(client, key) == victim:
            continue
        try:
            # The last reply is 0, which the client takes for none if it sends the pipeline again.
            _, _, left = await client.pipeline().get(shared).incr(key).decr(key).execute()
        except Exception as error:
            print("failed", repr(error), file=sys.stderr)
            continue
        if left != 0:
            twice.append(key)


async def main() -> None:
    host, port = victim.rsplit(":", 1)
    # A node that stalls is listed last for a while.
    while len(nodes_of(client := await RedisCluster(host, int(port)))) < 3:
        await client.aclose()
    own = (key for key in (f"fare:{n}" for n in itertools.count()) if node_of(client, key) == victim)
    shared = list(itertools.islice(own, 100))
    # Each connection shows by its keys that it goes by the slots.
    await asyncio.gather(*(read(client, shared) for _ in range(32)))
    tasks = [asyncio.create_task(sell(client, shared[0])) for _ in range(16)]
    while await asyncio.to_thread(sys.stdin.readline):
        nodes = nodes_of(client)
        await asyncio.sleep(0.5)  # for the pipelines that were under way
        print("twice" if twice else "ok", *sorted(nodes), flush=True)
    for task in tasks:
        task.cancel()
    await client.aclose()


asyncio.run(main())
