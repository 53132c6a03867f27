import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Clock } from "../src/clock.js";
import { Client, FakeClient, HEADER, Session } from "../src/index.js";
import type { Backend } from "../src/region.js";
import { signal } from "./serve.js";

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

test("a write that waits for a sync leaves before the session's later writes and requests", async (t) => {
  const [client, synced, order] = [new FakeClient(), signal(), [] as string[]];
  t.after(() => client.close());
  const region = Reflect.get(client, "region") as Backend;
  const run = region.run.bind(region);
  let syncs = 0;
  t.mock.method(region, "run", async (...args: Parameters<Backend["run"]>) => {
    if (args[0] === "WP.SYNC" && syncs++ === 0) await synced.promise;
    if (args[0] === "WP.SET") order.push(String(args[1][1]));
    return run(...args);
  });
  t.mock.method(globalThis, "fetch", async () => (order.push("request"), new Response("", { headers: { [HEADER]: "new" } })));
  const cache = client.using(Session.import("new.open"));
  const calls: Promise<unknown>[] = [cache.set("hold", "given up"), cache.fetch("http://payment/")];
  cache.session.merge("open"); // so the next write has a sync of its own
  calls.push(cache.set("hold", "later"));
  await setImmediate();
  synced.resolve();
  await Promise.all(calls);
  assert.equal(order[0], "given up");
});

test("a token that is exported beside a write that waits for a sync passes that write", { todo: "the write has no version yet" }, async (t) => {
  const client = await Client.connect({ addrs: JSON.parse(process.env.WAYPOINT_TEST!).east, timeoutMs: 60_000 });
  t.after(() => client.close());
  const cache = client.using(new Session());
  await cache.set("exported", "before");
  const givenUp = client.using(cache.session.merge("open")).set("exported", "given up");
  const callee = client.using(Session.import(cache.session.export().replace(".open", ""))); // as if the mark's region were its own
  await Promise.all([givenUp, callee.set("exported", "later")]);
  await callee.sync();
  assert.equal(String(await callee.get("exported")), "later");
});
