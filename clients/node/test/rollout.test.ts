// The steps of docs/use/rollout.md, on a real cluster.
import assert from "node:assert/strict";
import dns from "node:dns";
import type { IncomingMessage } from "node:http";
import { createRequire } from "node:module";
import { after, test, type TestContext } from "node:test";
import { promisify } from "node:util";
import { Client, expressSessions, FakeClient, type Handle, middleware, type MiddlewareOptions, Session } from "../src/index.js";
import type { Backend } from "../src/region.js";
import { resolver } from "../src/resolver.js";
import { serve, signal } from "./serve.js";

const setup = JSON.parse(process.env.WAYPOINT_TEST ?? assert.fail("run these tests with npm test")) as { east: string[]; west: string };
const east = await Client.connect({ addrs: setup.east.slice(1), timeoutMs: 50_000 });
const west = await Client.connect({ addrs: [setup.west.replace("127.0.0.1", "localhost")], name: "payment", timeoutMs: 50_000 });
after(() => [east, west].forEach((client) => client.close()));

const ways: Record<string, MiddlewareOptions> = { "/shop/paid": { isWebhook: ({ url }) => url === "/shop/paid" }, "/fare": { allowTokenless: true } };
for (const [path, options] of Object.entries(ways)) {
  test(`with ${Object.keys(options)}, a call with no token sees every write`, async (t) => {
    const carry = middleware({ cache: west, isEntryPoint: ({ url }) => url!.startsWith("/shop/"), ...options });
    const url = await serve(t, (request, response) => carry(request, response, async () => response.end(await request.cache.get(`rollout:${path}`))));
    const writer = east.using(new Session());
    for (const fare of "123") {
      await writer.set(`rollout:${path}`, fare);
      const reply = await fetch(url + path);
      assert.deepEqual([await reply.text(), reply.headers.getSetCookie()], [fare, []]);
    }
    assert.ok((await fetch(`${url}/shop/`)).headers.has("set-cookie"));
    assert.equal((await fetch(`${url}/other`)).status, options.allowTokenless ? 200 : 400);
  });
}

test("a client gives servers its name", async () => {
  const nameOf = async (client: Client) => String(await (Reflect.get(client, "region") as Backend).run("CLIENT", ["GETNAME"]));
  assert.deepEqual([await nameOf(west), await nameOf(east)], ["payment", "rollout.test.js"]);
  await assert.rejects(Client.connect({ addrs: setup.east, name: "seat map" }), { code: "INVALID" });
});

test("connections share a slow lookup, and its answer stands while the name server is silent", async (t) => {
  const [slow, found] = [signal(), [{ address: "127.0.0.1", family: 4 }]];
  const answers = [slow.promise.then(() => found), new Promise(() => {})];
  const { mock } = t.mock.method(dns.promises, "lookup", () => answers.shift());
  const lookup = promisify(resolver()).bind(null, "cache.test", { all: true });
  const early = [lookup(), lookup()];
  slow.resolve();
  assert.deepEqual([...(await Promise.all(early)), await lookup(), await lookup(), mock.callCount()], [found, found, found, found, 2]);
});

const session = createRequire(new URL("../../../../test/compat/clients/", import.meta.url))("express-session");

/** Each page says who was logged in as it began. "/slow" changes the session once `slow` has resolved. */
function site(t: TestContext, cache: Handle, options = {}, slow = async () => {}): Promise<string> {
  const [carry, login] = [middleware({ cache, isEntryPoint: () => true }), expressSessions<object, typeof session>(session, { secret: "s", resave: false, saveUninitialized: false, ...options })];
  return serve(t, (request: IncomingMessage, response) =>
    carry(request, response, () => login(request, response, async (error?: Error) => {
      if (error) return response.end(String(error));
      const data = Reflect.get(request, "session");
      const user = data.user ?? "nobody";
      if (request.url === "/login") data.user = "ada";
      if (request.url === "/slow") data.cart = (await slow(), 1);
      if (request.url === "/logout") await promisify(data.destroy).call(data);
      return response.end(user);
    })),
  );
}

function browser(): (url: string) => Promise<string> {
  const jar = new Map<string, string>();
  return async (url) => {
    const reply = await fetch(url, { headers: { cookie: [...jar.values()].join("; ") } });
    for (const cookie of reply.headers.getSetCookie()) if (!cookie.includes("Max-Age=0")) jar.set(cookie.split("=")[0]!, cookie.split(";")[0]!);
    return reply.text();
  };
}

test("a login and a logout are known at once in another region", async (t) => {
  const [here, there, visit] = [await site(t, east), await site(t, west), browser()];
  for (let i = 0; i < 3; i++) assert.deepEqual([await visit(`${here}/login`), await visit(there), await visit(`${here}/logout`), await visit(there)], ["nobody", "ada", "ada", "nobody"]);
});

test("a save that overlaps a logout does not undo it", async (t) => {
  const [loaded, out, visit] = [signal(), signal(), browser()];
  const url = await site(t, east, {}, () => (loaded.resolve(), out.promise));
  await visit(`${url}/login`);
  const slow = visit(`${url}/slow`);
  await loaded.promise.then(() => visit(`${url}/logout`)).then(out.resolve);
  assert.deepEqual([await slow, await visit(url)], ["ada", "nobody"]);
});

test("a rolling login lasts while it is used, for up to 30 days", async (t) => {
  const [client, visit, day] = [new FakeClient(), browser(), 86_400_000];
  t.after(() => client.close());
  const url = await site(t, client, { rolling: true, cookie: { maxAge: 14 * day } });
  await visit(`${url}/login`);
  for (const user of ["ada", "ada", "nobody"]) {
    client.advance(11 * day);
    assert.equal(await visit(url), user);
  }
});
