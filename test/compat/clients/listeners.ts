// Uses a library that listens, as it comes: it changes a fare at one HOST:PORT, and awaits the news at another.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { createAdapter, createShardedAdapter } from "@socket.io/redis-adapter";
import { BentoCache, bentostore } from "bentocache";
import { memoryDriver } from "bentocache/drivers/memory";
import { redisBusDriver, redisDriver } from "bentocache/drivers/redis";
import { RedisPubSub } from "graphql-redis-subscriptions";
import { Redis } from "ioredis";
import { createClient } from "redis";
import { Server, type ServerOptions } from "socket.io";
import { io as browser } from "socket.io-client";

const [library = "", here = "", there = ""] = process.argv.slice(2);
const key = randomUUID();
const io = (addr: string) => new Redis(`redis://${addr}`);

async function until(holds: () => Promise<boolean>) {
  while (!(await holds())) await sleep(20);
}

// These libraries do not say when they have subscribed, so this asks their node.
async function subscribed(addr: string, listing: string, part: string) {
  const asker = io(addr);
  await until(async () => ((await asker.call("PUBSUB", listing)) as string[]).some((name) => name.includes(part)));
}

async function browsers(listing: string, joined: string, adapter: (addr: string) => Promise<ServerOptions["adapter"]>) {
  const sender = new Server(createServer(), { adapter: await adapter(here) });
  const web = createServer();
  const room = new Promise((resolve) => {
    void adapter(there).then((made) => {
      new Server(web, { adapter: made }).on("connection", (socket) => resolve(socket.join("LHR-JFK")));
      web.listen(0, "127.0.0.1");
    });
  });
  await once(web, "listening");
  const socket = browser(`http://127.0.0.1:${(web.address() as AddressInfo).port}`, { transports: ["websocket"] });
  await room;
  await subscribed(there, listing, joined);
  const fares: number[] = [];
  socket.on("fare", (fare: number) => fares.push(fare));
  for (const fare of [399, 455, 480]) sender.to("LHR-JFK").emit("fare", fare);
  await until(async () => fares.length === 3);
  assert.deepEqual(fares, [399, 455, 480]);
}

// follows expects a local cache to keep a fare that it has read, and then to give it up.
async function follows(write: (fare: string) => Promise<unknown>, read: () => Promise<unknown>) {
  for (const fare of ["399", "455", "480"]) {
    await write(fare);
    await until(async () => (await read()) === fare);
  }
}

const trials: Record<string, () => Promise<void>> = {
  "socket.io": () => browsers("CHANNELS", `${key}-response`, async (addr) => createAdapter(io(addr), io(addr), { key })),
  async "socket.io-sharded"() {
    const client = (addr: string) => createClient({ url: `redis://${addr}` }).connect();
    await browsers("SHARDCHANNELS", `${key}#/#LHR-JFK`, async (addr) => createShardedAdapter(await client(addr), await client(addr), { channelPrefix: key }));
  },
  async "graphql-redis-subscriptions"() {
    const bus = (addr: string) => new RedisPubSub({ publisher: io(addr), subscriber: io(addr) });
    let heard: unknown;
    await bus(there).subscribe(key, (fare) => {
      heard = fare;
    });
    await bus(here).publish(key, 455);
    await until(async () => heard === 455);
  },
  async bentocache() {
    const cache = (addr: string) => {
      const [host, port] = addr.split(":");
      const connection = { host, port: Number(port) };
      const fares = bentostore().useL1Layer(memoryDriver()).useL2Layer(redisDriver({ connection })).useBus(redisBusDriver({ connection }));
      return new BentoCache({ default: "fares", stores: { fares } });
    };
    const [writer, reader] = [cache(here), cache(there)];
    await reader.get({ key }); // it subscribes at its first use
    await subscribed(there, "CHANNELS", "bentocache");
    await follows(
      (value) => writer.set({ key, value, ttl: "1h" }),
      () => reader.get({ key }),
    );
  },
  async "node-redis-local-cache"() {
    const writer = io(here);
    const reader = await createClient({ url: `redis://${there}`, RESP: 3, clientSideCache: { ttl: 0, maxEntries: 100 } }).connect();
    await follows(
      (fare) => writer.set(key, fare),
      () => reader.get(key),
    );
    await until(async () => (await reader.get(key)) === "480" && (reader.clientSideCache?.stats().hitCount ?? 0) > 0);
  },
};

const trial = trials[library];
assert.ok(trial);
setTimeout(() => assert.fail("the news did not come in a minute"), 60_000);
await trial();
process.exit(0);
