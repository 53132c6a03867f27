import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate, setTimeout } from "node:timers/promises";
import { Clock } from "../src/clock.js";
import { Client, FakeClient, HEADER, Session, WaypointError } from "../src/index.js";
import type { Backend } from "../src/region.js";
import { Route } from "../src/route.js";
import { Server } from "../src/server.js";
import { service, signal } from "./serve.js";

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

for (const begun of [false, true]) {
  for (const syncs of [false, true]) {
    test(`the token of a ${begun ? "used" : "new"} session passes a write that ${syncs ? "waits for a sync" : "has just been called"}`, async (t) => {
      const connect = () => Client.connect({ addrs: JSON.parse(process.env.WAYPOINT_TEST!).east, timeoutMs: 60_000 });
      const [first, second, answered, key] = [await connect(), await connect(), signal(), `exported ${begun} ${syncs}`];
      t.after(() => (first.close(), second.close()));
      const region = Reflect.get(first, "region") as Backend;
      const run = region.run.bind(region);
      t.mock.method(region, "run", async (...args: Parameters<Backend["run"]>) => (args[0] === "WP.SYNC" ? run(...args).finally(() => answered.promise) : run(...args)));
      const cache = first.using(new Session());
      if (begun) await cache.set(key, "before");
      if (syncs) cache.session.merge("open");
      const givenUp = cache.set(key, "given up").catch((error: WaypointError) => assert.equal(error.code, "STALE"));
      const callee = second.using(Session.import(cache.session.export().replace(".open", ""))); // as if the mark's region were its own
      const { now } = region;
      const slow = t.mock.getter(Clock.prototype, "now", () => now - 20_000);
      await callee.set(key, "later");
      slow.mock.restore();
      answered.resolve();
      await givenUp;
      await callee.sync();
      assert.equal(String(await callee.get(key)), "later");
    });
  }
}

test("writes that were stamped as they waited for a sync are made, in order", async (t) => {
  const client = await Client.connect({ addrs: JSON.parse(process.env.WAYPOINT_TEST!).east, timeoutMs: 60_000 });
  t.after(() => client.close());
  const cache = client.using(new Session());
  await cache.atomic(["a", "b", "c"].map((name) => ({ key: `stamped ${name}`, value: "before" })));
  cache.session.merge("open");
  const writes = [cache.set("stamped a", "first"), cache.set("stamped a", "second", { ttlMs: 600_000 }), cache.del("stamped b"), cache.atomic([{ key: "stamped c", value: "whole" }])];
  cache.session.export();
  await Promise.all(writes);
  assert.deepEqual((await cache.mget(["stamped a", "stamped b", "stamped c"])).map(String), ["second", "null", "whole"]);
});

test("a write looks at no key of the other writes under way", () => {
  const { unanswered } = new Session();
  let looks = 0;
  const counted = (keys: string[]) => new Proxy(keys, { get: (...args) => (looks++, Reflect.get(...args)) });
  const [batches, size] = [8, 100];
  for (let batch = 0; batch < batches; batch++) {
    const keys = counted(Array.from({ length: size }, (_, i) => `${batch}:${i}`));
    unanswered.passThoseOf(keys);
    unanswered.add(keys, { write: {}, sent: [], home: { region: {} as Backend, severalClusters: false } });
  }
  assert.ok(looks < 10 * batches * size, `it took ${looks} looks`);
});

test("a write in a wide fan-out waits for no merge, and so needs no stamp", async (t) => {
  const client = await Client.connect({ addrs: JSON.parse(process.env.WAYPOINT_TEST!).east, timeoutMs: 60_000 });
  t.after(() => client.close());
  const branches = Array.from({ length: 12 }, () => client.using(new Session()));
  for (const branch of branches) await branch.set("fanned out", "before");
  const cache = client.using(Session.import(branches.map(({ session }) => session.export()).join(".")));
  const run = t.mock.method(Reflect.get(client, "region") as Backend, "run");
  const write = cache.set("fanned out", "after");
  assert.deepEqual(run.mock.calls.map((call) => call.arguments[0]), ["WP.SET"]);
  await write;
});

test("a write that no server could take yet loses to its caller's next", async (t) => {
  const connect = () => Client.connect({ addrs: JSON.parse(process.env.WAYPOINT_TEST!).east, timeoutMs: 60_000 });
  const [callee, caller] = [await connect(), await connect()];
  t.after(() => (callee.close(), caller.close()));
  const [best, own] = [Route.prototype.best, new WeakSet<Route>()];
  let [begins, isOut] = [true, true];
  t.mock.method(Route.prototype, "best", function (this: Route, now: number) {
    if (begins) own.add(this);
    return isOut && own.has(this) ? undefined : best.call(this, now);
  });
  const cache = callee.using(new Session());
  const givenUp = cache.set("held back", "given up");
  begins = false;
  const next = caller.using(Session.import(cache.session.export()));
  await next.set("held back", "later");
  isOut = false;
  await givenUp;
  await next.sync();
  assert.equal(String(await next.get("held back")), "later");
});

test("a stream's end passes a write that waits for a sync", async (t) => {
  const connect = () => Client.connect({ addrs: JSON.parse(process.env.WAYPOINT_TEST!).east, timeoutMs: 60_000 });
  const [callee, caller] = [await connect(), await connect()];
  t.after(() => (callee.close(), caller.close()));
  const region = Reflect.get(callee, "region") as Backend;
  const run = region.run.bind(region);
  t.mock.method(region, "run", async (...args: Parameters<Backend["run"]>) => (args[0] === "WP.SYNC" ? run(...args).finally(() => setTimeout(500)) : run(...args)));
  let givenUp: Promise<void> | undefined;
  const url = await service(t, callee, (request, response) => {
    response.write("working");
    request.cache.session.merge(region.mark);
    givenUp = request.cache.set("streamed", "given up");
    response.end();
  });
  const cache = caller.using(new Session());
  await (await cache.fetch(url)).text();
  await cache.set("streamed", "later");
  await givenUp;
  await cache.sync();
  assert.equal(String(await cache.get("streamed")), "later");
});

test("a decision is not sent again once its response has ended", async (t) => {
  const client = await Client.connect({ addrs: JSON.parse(process.env.WAYPOINT_TEST!).east, timeoutMs: 60_000 });
  t.after(() => client.close());
  const { send } = Server.prototype;
  let copies = 0;
  t.mock.method(Server.prototype, "send", function (this: Server, ...[words, bulk, wake]: Parameters<Server["send"]>) {
    if (words[0] !== "WP.DO" || copies++ > 0) return send.call(this, words, bulk, wake);
    const attempt = send.call(this, ["PING"], bulk, () => {
      if (attempt.reply !== undefined) attempt.reply = new WaypointError("TRYAGAIN", "the home is out of reach");
      wake();
    });
    return attempt;
  });
  let givenUp: Promise<unknown> | undefined;
  const url = await service(t, client, (request, response) => {
    givenUp = request.cache.incr("abandoned").catch((error: WaypointError) => error.code);
    response.end();
  });
  await (await fetch(url)).text();
  assert.deepEqual([await givenUp, copies], ["TRYAGAIN", 1]);
});

for (const [cause, ttlMs, lagMs, value] of [["its TTL has run out", 200, 0, "null"], ["the cluster's clocks have leapt", undefined, 120_000, "v"]] as const) {
  test(`a write that its session has passed succeeds though ${cause} before it leaves`, async (t) => {
    const client = await Client.connect({ addrs: JSON.parse(process.env.WAYPOINT_TEST!).east, timeoutMs: 60_000 });
    t.after(() => client.close());
    const now = Object.getOwnPropertyDescriptor(Clock.prototype, "now")!.get!;
    const lag = t.mock.getter(Clock.prototype, "now", function (this: Clock) {
      return now.call(this) - lagMs;
    });
    const out = t.mock.method(Route.prototype, "best", () => undefined);
    const cache = client.using(new Session());
    const write = cache.set(cause, "v", { ttlMs });
    cache.session.export();
    lag.mock.restore();
    await setTimeout(400);
    out.mock.restore();
    await write;
    assert.equal(String(await cache.get(cause)), value);
  });
}
