import assert from "node:assert/strict";
import { FakeClient, middleware, Session } from "../src/index.js";
import { rowStory } from "./rows.js";
import { inSession, serve } from "./serve.js";

inSession("the fake shows a dropped token", async () => {
  const cache = new FakeClient();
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
  const cache = new FakeClient();
  await cache.getOrLoad("alone", async () => "row");
  await cache.getOrLoad("raced", () => new Session().run(() => cache.set("raced", "new")).then(() => "row"));
  cache.settle();
  assert.deepEqual((await cache.mget(["alone", "raced"])).map(String), ["row", "new"]);
});

inSession("a gateway at an entry point forwards the session that it began", async (t) => {
  const cache = new FakeClient();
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
  const cache = new FakeClient();
  return rowStory(cache, cache);
});
