// Takes a step for each line of input, through ioredis with the options in JSON, and prints ok or the error:
// it writes some keys, writes each twice more, and checks that the last values stand.
import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { Cluster, Redis } from "ioredis";

const [addr = "", options = "{}"] = process.argv.slice(2);
const url = `redis://${addr}`;
const ignore = () => {};
const cluster = new Cluster([url], { redisOptions: JSON.parse(options) }).on("error", ignore);
const healthy = new Redis(url);
const keys = Array.from({ length: 60 }, (_, i) => `fare:${i}`);
const insist = (write: () => Promise<unknown>): Promise<unknown> => write().catch(() => insist(write));

const steps = [
  () => Promise.all(keys.map((key) => insist(() => cluster.set(key, 350)))),
  () => Promise.all(keys.map((key) => cluster.set(key, 399).catch(ignore).then(() => insist(() => healthy.set(key, 455))))),
  async () => {
    await setTimeout(1500); // for whatever is sent again
    const fares = await healthy.mget(keys);
    assert.equal(fares.filter((fare) => fare !== "455").length, 0);
  },
];
for await (const _ of createInterface({ input: process.stdin })) {
  try {
    await steps.shift()?.();
    console.log("ok");
  } catch (error) {
    console.error(String(error));
    console.log("failed");
  }
}
