// Uses ioredis or node-redis, in plain and in cluster mode, on the server at HOST:PORT.
import assert from "node:assert/strict";
import { Cluster, Redis } from "ioredis";
import { createClient, createCluster } from "redis";

interface Stock {
  set(key: string, value: string): Promise<unknown>;
  get(key: string): Promise<unknown>;
  ttl(key: string): Promise<unknown>;
  unlink(key: string): Promise<unknown>;
}

async function check(prefix: string, client: Stock, send: (command: string, key: string, ...args: string[]) => Promise<unknown>) {
  const keys = Array.from({ length: 30 }, (_, i) => `${prefix}:${i}`);
  await Promise.all(keys.map((key) => client.set(key, key)));
  assert.deepEqual(await Promise.all(keys.map((key) => client.get(key))), keys);
  const key = `${prefix}:0`;
  assert.equal(await client.ttl(key), -1);
  assert.equal(await client.unlink(key), 1);
  assert.equal(await client.get(key), null);
  // A new session's write is concurrent with that delete, so it takes another key.
  const hold = `${prefix}:hold`;
  const token = String(await send("WP.SET", hold, "held", "new", "ID", "*"));
  assert.equal(((await send("WP.GET", hold, token)) as unknown[])[1], "held");
}

const [library, addr = ""] = process.argv.slice(2);
const url = `redis://${addr}`;
if (library === "ioredis") {
  // In cluster mode ioredis cannot find the key of a WP.* command, and sends
  // it to any node, which forwards it.
  for (const client of [new Redis(url), new Cluster([url])]) {
    await check(`ioredis-${client.isCluster}`, client, (command, ...args) => client.call(command, ...args));
    await client.quit();
  }
} else {
  const plain = await createClient({ url }).connect();
  await check("node-redis-plain", plain, (...args) => plain.sendCommand(args));
  await plain.close();
  const cluster = createCluster({ rootNodes: [{ url }] });
  await cluster.connect();
  await check("node-redis-cluster", cluster, (command, key, ...args) => cluster.sendCommand(key, false, [command, key, ...args]));
  await cluster.close();
}
console.log("ok");
