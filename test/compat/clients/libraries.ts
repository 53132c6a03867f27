// Uses a library that needs decisions, as it comes, on the server at HOST:PORT.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { createRequire } from "node:module";
import { createStorage } from "async-cache-dedupe";
import type { Options } from "express-rate-limit";
import { Redis } from "ioredis";
import { type RedisReply, RedisStore } from "rate-limit-redis";
import { RateLimiterRedis, RateLimiterRes } from "rate-limiter-flexible";

interface Lock {
  extend(ms: number): Promise<Lock>;
  unlock(): Promise<void>;
}
type Redlock = new (clients: Redis[], options: { retryCount: number }) => { lock(key: string | string[], ms: number): Promise<Lock> };

const [library = "", addr = ""] = process.argv.slice(2);
const client = new Redis(`redis://${addr}`);
const key = randomUUID();
const hour = 3_600_000;

const trials: Record<string, () => Promise<void>> = {
  async "rate-limiter-flexible"() {
    const limiter = new RateLimiterRedis({ storeClient: client, points: 5, duration: 3600 });
    const outcomes = await Promise.allSettled(Array.from({ length: 20 }, () => limiter.consume(key)));
    assert.equal(outcomes.filter((o) => o.status === "fulfilled").length, 5);
    assert.ok(outcomes.every((o) => o.status === "fulfilled" || o.reason instanceof RateLimiterRes));
  },
  async "rate-limit-redis"() {
    const store = new RedisStore({ sendCommand: (...words: string[]) => client.call(words[0] ?? "", words.slice(1)) as Promise<RedisReply> });
    await store.init({ windowMs: hour } as Options);
    await store.increment(key);
    assert.equal((await store.increment(key)).totalHits, 2);
    await store.decrement(key);
    assert.equal((await store.get(key))?.totalHits, 1);
  },
  async redlock() {
    const locks = new (createRequire(import.meta.url)("redlock") as Redlock)([client], { retryCount: 0 });
    const held = await locks.lock(key, hour);
    await assert.rejects(locks.lock(key, hour));
    await (await held.extend(hour)).unlock();
    await locks.lock(key, hour);
    const [a, b, c] = ["12A", "12B", "12C"].map((seat) => `{${key}}:${seat}`) as [string, string, string];
    const seats = await locks.lock([a, b], hour);
    await assert.rejects(locks.lock([c, b], hour));
    await (await seats.extend(hour)).unlock();
    await locks.lock([c, b], hour);
  },
  async "async-cache-dedupe"() {
    const storage = createStorage("redis", { client, invalidation: true });
    await storage.set(key, 399, 3600, [`airline:${key}`]);
    assert.equal(await storage.get(key), 399);
    await storage.invalidate([`airline:${key}`]);
    assert.equal(await client.exists(key), 0);
  },
};

const trial = trials[library];
assert.ok(trial);
await trial();
client.disconnect();
