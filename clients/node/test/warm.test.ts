import assert from "node:assert/strict";
import { test } from "node:test";
import { FakeClient, Session } from "../src/index.js";
import type { WarmLoader } from "../src/warm.js";

const rowsOf = (value: string, revision?: number): WarmLoader => async (_, keys) => new Map(keys.map((key) => [key, { value, revision }]));

function withCache(name: string, body: (cache: FakeClient) => Promise<void>): void {
  test(name, () => new Session().run(() => body(new FakeClient({ ambient: true }))));
}

withCache("warming loads only the missing keys, from the primary, and loses to a delete during the load", async (cache) => {
  await cache.set("kept", "kept");
  await cache.del("before");
  await cache.del("revised", { revision: 2 });
  const keys = ["kept", "before", "during", "revised"];
  const totals = await cache.warm(keys, async (from, missing) => {
    assert.deepEqual([from, missing], ["primary", keys.slice(1)]);
    await cache.del("during");
    return rowsOf("row", 1)(from, missing);
  });
  assert.deepEqual(totals, { cached: 3, skipped: 1 });
  assert.deepEqual((await cache.mget(keys)).map(String), ["kept", "row", "null", "null"]);
});

withCache("warming with rows in place of keys names the upgrade step", async (cache) => {
  const old = cache.warm.bind(cache) as (...args: unknown[]) => Promise<unknown>;
  for (const options of [undefined, { ageMs: 0 }]) {
    await assert.rejects(old([{ key: "fare", value: "399" }], options), { code: "INVALID", message: /warm\(keys, load\)/ });
  }
});

withCache("warming checks its keys and rows", async (cache) => {
  await assert.rejects(cache.warm("fare", rowsOf("399")), { code: "INVALID" });
  await assert.rejects(cache.warm(["fare"], rowsOf(["399"] as unknown as string), { group: "g" }), { code: "INVALID" });
  await assert.rejects(cache.warm(["fare"], rowsOf("399", -1)), { code: "INVALID" });
});
