// For each line of input, uses every slot range of HOST:PORT's cluster through
// ioredis, ioredis-unnamed, node-redis or node-redis-alone, which is not in cluster mode, and prints ok or the error.
import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { Cluster } from "ioredis";
import { createClient, createCluster } from "redis";

const [library, addr = ""] = process.argv.slice(2);
const url = `redis://${addr}`;
const ignore = () => {};

function connect() {
  if (library === "node-redis") return createCluster({ rootNodes: [{ url }] }).on("error", ignore).connect();
  if (library === "node-redis-alone") {
    return createClient({ url, socket: { socketTimeout: 250, reconnectStrategy: () => 100 }, pingInterval: 100 }).on("error", ignore).connect();
  }
  return new Cluster([url], { redisOptions: { disableClientInfo: library === "ioredis-unnamed" } }).on("error", ignore);
}

const client = await connect();

for await (const _ of createInterface({ input: process.stdin })) {
  try {
    for (let i = 0; i < 60; i++) {
      const key = `${library}:${i}`;
      await client.set(key, key);
      assert.equal(await client.get(key), key);
    }
    console.log("ok");
  } catch (error) {
    console.log(JSON.stringify(String(error)));
  }
}
