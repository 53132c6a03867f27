import assert from "node:assert/strict";
import { FakeClient, middleware } from "../src/index.js";
import { inSession, serve } from "./serve.js";

inSession("a response that only a CDN keeps lacks the cookie", async (t) => {
  const [cache, layer] = [new FakeClient({ ambient: true }), middleware({ isEntryPoint: () => true })];
  for (const [control, name, value, shared] of [
    ["public, max-age=0", "CDN-Cache-Control", "max-age=60", true],
    ["public, no-cache", "Surrogate-Control", "max-age=60", true],
    ["public, max-age=0", "Cache-Control", "stale-while-revalidate=60", true],
    ["public, max-age=0", "Cache-Control", "stale-while-revalidate=0", false],
    ["public, max-age=0", "CDN-Cache-Control", "no-store, max-age=60", false],
  ] as const) {
    const url = await serve(t, (request, response) =>
      layer(request, response, () => cache.set("k", "v").then(() => response.setHeader("cache-control", control).appendHeader(name, value).end())),
    );
    assert.equal((await fetch(url)).headers.has("set-cookie"), !shared, `${control}; ${name}: ${value}`);
  }
});
