// For each line of input, uses every slot range of HOST:PORT's cluster through
// ioredis, ioredis-unnamed or node-redis, and prints ok or the error.
import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { Cluster } from "ioredis";
import { createCluster } from "redis";

const [library, addr = ""] = process.argv.slice(2);
const url = `redis://${addr}`;
const ignore = () => {};
const client =
  library !== "node-redis"
    ? new Cluster([url], { redisOptions: { disableClientInfo: library === "ioredis-unnamed" } }).on("error", ignore)
    : await createCluster({ rootNodes: [{ url }] }).on("error", ignore).connect();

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
