import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, Session } from "../src/index.js";
import { Clock } from "../src/clock.js";

test("a write beats one that its caller has stopped waiting for", async (t) => {
  const client = await Client.connect({ addrs: JSON.parse(process.env.WAYPOINT_TEST!).east, timeoutMs: 60_000 });
  t.after(() => client.close());
  const now = Object.getOwnPropertyDescriptor(Clock.prototype, "now")!.get!;
  let lagMs = 0;
  t.mock.getter(Clock.prototype, "now", function (this: Clock) {
    return now.call(this) - lagMs;
  });
  const cache = client.using(new Session());
  for (const hop of [false, true]) {
    await cache.set("order", "before");
    const givenUp = cache.set("order", "given up");
    for (let turn = 0; turn < 100; turn++) await null; // it leaves, and no answer can come
    const next = hop ? client.using(Session.import(cache.session.export())) : cache;
    lagMs = 20_000;
    await Promise.all([next.set("order", "acknowledged"), givenUp]);
    lagMs = 0;
    assert.equal(String(await client.using(cache.session.merge(next.session.export())).get("order")), "acknowledged");
  }
});

test("the writes under way add one token in all", async (t) => {
  const client = await Client.connect({ addrs: JSON.parse(process.env.WAYPOINT_TEST!).east, timeoutMs: 60_000 });
  t.after(() => client.close());
  const cache = client.using(new Session());
  await cache.set("under way", "before");
  const writes = Array.from({ length: 20 }, (_, i) => cache.set(`under way ${i}`, "v"));
  for (let turn = 0; turn < 100; turn++) await null;
  assert.equal(cache.session.export().split(".").length, 2);
  await Promise.all(writes);
});
