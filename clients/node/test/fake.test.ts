import assert from "node:assert/strict";
import { FakeClient, MessageId, middleware, Session } from "../src/index.js";
import { Outlet } from "../src/outlet.js";
import { rowStory } from "./rows.js";
import { inSession, serve } from "./serve.js";

inSession("the fake shows a dropped token", async () => {
  const cache = new FakeClient({ ambient: true });
  await new Session().run(() => cache.set("fare", "480"));
  cache.settle();
  await cache.set("fare", "399", { ttlMs: 1000 });
  assert.equal(String(await cache.get("fare")), "399");
  await new Session().run(async () => {
    await cache.set("other", "a later write hides nothing");
    assert.equal(String(await cache.get("fare")), "480");
  });
  cache.advance(1000);
  assert.equal(await cache.get("fare"), null);
});

inSession("the fake's fill loses to a write that its miss did not see", async () => {
  const cache = new FakeClient({ ambient: true });
  await cache.getOrLoad("alone", async () => "row");
  await cache.getOrLoad("raced", () => new Session().run(() => cache.set("raced", "new")).then(() => "row"));
  cache.settle();
  assert.deepEqual((await cache.mget(["alone", "raced"])).map(String), ["row", "new"]);
});

inSession("the fake's missing row cancels a slower load, and no write or later load", async () => {
  const cache = new FakeClient({ ambient: true });
  const lack = (key: string, meanwhile = async () => {}) =>
    new Session().run(() => cache.getOrLoadRows([key], (from) => (from === "primary" ? meanwhile() : Promise.resolve()).then(() => new Map())));
  await cache.getOrLoad("deleted", () => lack("deleted").then(() => "held"));
  await lack("filled", async () => void (await new Session().run(() => cache.getOrLoad("filled", async () => "held"))));
  await lack("set", () => new Session().run(() => cache.set("set", "new")));
  await lack("added");
  await cache.getOrLoad("added", async () => "row");
  cache.settle();
  assert.deepEqual((await cache.mget(["deleted", "filled", "set", "added"])).map(String), ["null", "null", "new", "row"]);
});

inSession("a loader may give any Uint8Array, and no list of numbers", async () => {
  const cache = new FakeClient({ ambient: true });
  const value = new TextEncoder().encode("a row").subarray(2);
  assert.equal(String(await cache.getOrLoadRows(["paged"], async () => new Map([["paged", { value, revision: 1 }]]))), "row");
  assert.equal(String(await cache.getOrLoadRow("revised", async () => ({ value, revision: 1 }))), "row");
  assert.deepEqual((await cache.mget(["paged", "revised"])).map(String), ["row", "row"]);
  await assert.rejects(cache.getOrLoad("list", async () => [1] as never), { code: "INVALID" });
});

inSession("a gateway at an entry point forwards the session that it began", async (t) => {
  const cache = new FakeClient({ ambient: true });
  const open = middleware({ isEntryPoint: () => true });
  const upstream = await serve(t, (request, response) => open(request, response, async () => response.end(await cache.get("fare"))));
  const gateway = await serve(t, (request, response) =>
    open(request, response, async () => {
      if (request.url === "/strict") return middleware()(request, response, () => response.end());
      await cache.set("fare", "399");
      response.end(await (await fetch(upstream, { headers: { ...request.headers } as Record<string, string> })).text());
    }),
  );
  assert.equal(await (await fetch(gateway)).text(), "399");
  assert.equal((await fetch(`${gateway}/strict`)).status, 400);
});

inSession("the fake follows revisions, groups and writes made while warming", () => {
  const cache = new FakeClient({ ambient: true });
  return rowStory(cache, cache);
});

inSession("the fake makes a redelivered write once", async () => {
  const cache = new FakeClient({ ambient: true });
  const headers = await cache.messageHeaders();
  const charge = () => cache.atomic([{ key: "status", value: "charging" }], { id: new MessageId(headers, 0) });
  await charge();
  await cache.set("status", "paid", { id: new MessageId(headers, 1) });
  await charge();
  assert.equal(String(await cache.get("status")), "paid");
  await cache.set("status", "refunded");
  await assert.rejects(charge, { code: "STALE" });
  assert.equal(String(await cache.get("status")), "refunded");
});

inSession("a browser's cookie goes beside the application's, unless there are to be none", async (t) => {
  const cache = new FakeClient({ ambient: true });
  const url = await serve(t, (request, response) =>
    middleware({ isEntryPoint: () => true, cookies: request.url === "/" })(request, response, async () => {
      await cache.set("fare", "399");
      response.writeHead(200, { "Set-Cookie": ["a=1", "b=2"] }).end();
    }),
  );
  const names = async (path: string) => (await fetch(url + path)).headers.getSetCookie().map((cookie) => cookie.split(/[.=]/)[0]);
  assert.deepEqual([await names("/"), await names("/none")], [["a", "b", "wp"], ["a", "b"]]);
});

inSession("a TTL without end, or a missing value, is refused", async () => {
  const cache = new FakeClient({ ambient: true });
  for (const ttlMs of [Infinity, NaN, 1e21]) await assert.rejects(cache.set("k", "v", { ttlMs }), { code: "INVALID" });
  await assert.rejects(cache.atomic([{ key: "k", value: undefined as never }]), { code: "INVALID" });
});

inSession("two fakes keep their pasts apart", async () => {
  const [fares, profiles] = [new FakeClient({ ambient: true }), new FakeClient({ ambient: true })];
  await new Session().run(async () => {
    await fares.set("fare", "399");
    await profiles.set("name", "Ada");
    assert.deepEqual([String(await fares.get("fare")), String(await profiles.get("name"))], ["399", "Ada"]);
  });
  await new Session().run(() => profiles.set("last seen", "today"));
  await new Session().run(async () => {
    await fares.set("seat", "12A");
    assert.equal(await profiles.get("last seen"), null);
  });
});

inSession("the fake asks the primary when revisions leave a row in doubt", async () => {
  const cache = new FakeClient({ ambient: true });
  await cache.del("long ago");
  cache.advance(61_000);
  await cache.set("overtaken", "new", { revision: 2 });
  for (const key of ["deleted", "set late"]) await cache.del(key);
  for (const key of ["overtaken", "set late", "hinted"]) await cache.set(key, "set", { revision: 1 });
  for (const [key, want] of Object.entries({ overtaken: "new", deleted: "new", "set late": "new", hinted: "new", "long ago": "old" })) {
    const row = await cache.getOrLoadRow(key, async (from) => (from === "primary" ? { value: "new", revision: 2 } : { value: "old", revision: 1 }), { standbyLagMs: () => 0 });
    assert.deepEqual([row, await cache.get(key)].map(String), [want, want]);
  }
});

inSession("the fake keeps a set that races a fill, and loads a row that was set with a revision once", async () => {
  const cache = new FakeClient({ ambient: true });
  await cache.getOrLoad("value", () => cache.set("value", "399").then(() => "480"));
  assert.equal(String(await cache.getOrLoad("value", async () => "480")), "399");
  await cache.set("hint", "old", { revision: 1 });
  assert.equal(String(await cache.get("hint")), "old");
  for (const value of ["new", "loaded twice"]) assert.equal(String(await cache.getOrLoadRow("hint", async () => ({ value, revision: 2 }))), "new");
});

inSession("the fake refuses a message whose worker has read a later write", async () => {
  const cache = new FakeClient({ ambient: true });
  const id = new MessageId(await cache.messageHeaders(), 0);
  await cache.set("hold", "cancelled");
  cache.settle();
  await new Session().run(async () => {
    assert.equal(String(await cache.get("hold")), "cancelled");
    await assert.rejects(cache.set("hold", "held", { id }), { code: "STALE" });
  });
  await new Session().run(async () => {
    await cache.set("hold", "held", { id });
    assert.equal(String(await cache.get("hold")), "cancelled");
  });
});

inSession("the fake counts a TTL from the sending", async () => {
  const cache = new FakeClient({ ambient: true });
  cache.advance(10_000);
  const id = new MessageId(await cache.messageHeaders(), 0);
  cache.advance(2000);
  await assert.rejects(cache.set("hold", "held", { id, ttlMs: 2000 }), { code: "BADID" });
  await cache.set("hold", "held", { id, ttlMs: 3000 });
  assert.equal(String(await cache.get("hold")), "held");
  cache.advance(1000);
  assert.equal(await cache.get("hold"), null);
});

inSession("the fake breaks off a stream whose sender has since fallen back", async () => {
  const session = new Session();
  const cache = new FakeClient().using(session);
  const outlet = new Outlet(session);
  await cache.set("fare", "399");
  await outlet.cover();
  session.merge("db-0000000000000001");
  await assert.rejects(async () => outlet.cover(), { code: "LATEWRITE" });
});

inSession("the fake caches an absence until it expires or is invalidated", async () => {
  const cache = new FakeClient({ ambient: true });
  let loads = 0;
  const read = async () => [...(await cache.getOrLoadRows(["fare"], async () => (loads++, new Map()), { absentTtlMs: 3_600_000, group: "BA" })), await cache.get("fare"), loads];
  assert.deepEqual(await read(), [null, null, 1]);
  cache.advance(3_599_000);
  assert.deepEqual(await read(), [null, null, 1]);
  cache.advance(60_000);
  assert.deepEqual(await read(), [null, null, 2]);
  await cache.invalidate("BA");
  assert.deepEqual(await read(), [null, null, 3]);
});

inSession("a script's earlier writes stand after its error", async () => {
  const fake = new FakeClient();
  fake.define("fails", (call) => (call("SET", "held"), call("INCRBY", 1), call("DEL")));
  const cache = fake.using(new Session());
  await assert.rejects(cache.eval("k", "fails"), { code: "ERR" });
  assert.equal(String(await cache.get("k")), "held");
});

inSession("a message beats its own earlier decision, and is stale after another's", async () => {
  const fake = new FakeClient();
  const sender = fake.using(new Session());
  const headers = await sender.messageHeaders();
  await sender.incr("later");
  fake.settle();
  const [worker, step] = [fake.using(Session.fromHeaders(headers)), (n: number) => ({ id: new MessageId(headers, n) })];
  await assert.rejects(worker.del("later", step(0)), { code: "STALE" });
  await worker.setIfAbsent("hold", "ada", step(0));
  await worker.del("hold", step(1));
  assert.equal(await worker.get("hold"), null);
});

inSession("in the fake, a watch's session alone sees what it hears", async () => {
  const cache = new FakeClient({ ambient: true });
  const next = async (events: ReturnType<typeof cache.watch>, want: string) => {
    let event = (await events.next()).value!;
    while (event.kind === "progress") event = (await events.next()).value!;
    assert.equal(`${event.kind} ${event.key}`, want);
    return event;
  };
  const events = cache.watch({ prefix: "fare:" });
  await next(events, "reset ");
  const heard = next(events, "set fare:1");
  await new Session().run(() => cache.set("other", "1").then(() => cache.set("fare:1", "455", { ttlMs: 1000 })));
  await heard;
  assert.equal(String(await cache.get("fare:1")), "455");
  assert.equal(await new Session().run(() => cache.get("fare:1")), null);
  cache.advance(1000);
  const { cursor } = await next(events, "expired fare:1");
  await cache.del("fare:2");
  await next(cache.watch({ keys: ["fare:1", "fare:2"], from: cursor }), "del fare:2");
  const ended = events.next().then(() => next(events, "del fare:2")).then(() => next(events, "nothing"));
  setImmediate(() => cache.close());
  await assert.rejects(ended, { code: "CLOSED" });
});
