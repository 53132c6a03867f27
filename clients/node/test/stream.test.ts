// The fake shows a stream's receiver only what its sender has pinned, so a missing pin or sync fails every time.
import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { createServer, get, type IncomingMessage } from "node:http";
import type { AddressInfo, Socket } from "node:net";
import { Readable } from "node:stream";
import { test, type TestContext } from "node:test";
import { FakeClient, middleware, Session } from "../src/index.js";
import { Merger } from "../src/merge.js";
import type { Backend } from "../src/region.js";
import { serve, service, signal } from "./serve.js";

function open(t: TestContext): FakeClient {
  const client = new FakeClient();
  t.after(() => client.close());
  return client;
}

/** The fare on the next page of a browser that was given these cookies. */
async function nextPage(t: TestContext, client: FakeClient, cookies: string[]): Promise<string> {
  const url = await service(t, client, async ({ cache }, response) => response.end(await cache.get("fare")));
  return (await fetch(url, { headers: { cookie: cookies.map((cookie) => cookie.split(";")[0]).join("; ") } })).text();
}

for (const [what, fields] of Object.entries({ "a stream": {}, "a body with a length": { "content-length": 2 }, "an event stream": { "content-type": "text/event-stream" } })) {
  for (const caller of ["service", "browser"]) {
    test(`a ${caller} sees the write before each piece of ${what}, which arrives whole`, async (t) => {
      const [client, turns] = [open(t), new EventEmitter()];
      const url = await service(t, client, async ({ cache }, response) => {
        response.writeHead(200, fields).flushHeaders();
        for (const fare of "12") {
          await once(turns, "next");
          await cache.set("fare", fare);
          response.write(fare);
        }
        response.end();
      });
      const cache = client.using(new Session());
      const reply = await (caller === "browser" ? fetch : cache.fetch)(url);
      const body = reply.body!.getReader();
      for (const fare of "12") {
        turns.emit("next");
        assert.equal(String(Buffer.from((await body.read()).value!)), fare);
        assert.equal(String(await (caller === "browser" ? nextPage(t, client, reply.headers.getSetCookie()) : cache.get("fare"))), fare);
      }
      assert.ok((await body.read()).done);
      await cache.get("fare");
      assert.doesNotMatch(cache.session.export(), /\.open/);
    });
  }
}

for (const form of ["options", "Request"]) {
  test(`a callee sees the write before each piece of a body that is streamed in ${form}`, async (t) => {
    const [client, turns] = [open(t), new EventEmitter()];
    const url = await service(t, client, async (request, response) => {
      for await (const _ of request) turns.emit("read", String(await request.cache.get("fare")));
      response.end();
    });
    const [cache, { readable, writable }] = [client.using(new Session()), new TransformStream()];
    const [init, body] = [{ method: "POST", body: readable, duplex: "half" }, writable.getWriter()];
    const reply = form === "options" ? cache.fetch(url, init) : cache.fetch(new Request(url, init));
    for (const fare of "123") {
      await cache.set("fare", fare);
      assert.deepEqual((await Promise.all([once(turns, "read"), body.write(Buffer.from(fare))]))[0], [fare]);
    }
    await Promise.all([body.close(), reply]);
  });
}

test("a browser sees the write before a WebSocket's message", async (t) => {
  const client = open(t);
  const carry = middleware({ cache: client, isEntryPoint: () => true });
  const server = createServer().listen(0, "127.0.0.1").on("upgrade", (request, socket) =>
    carry.upgrade(request, socket, () => {
      socket.write("HTTP/1.1 101 Switching Protocols\r\nconnection: upgrade\r\nupgrade: websocket\r\n\r\n");
      socket.once("data", () => request.cache.set("fare", "399").then(() => socket.end("news")));
    }),
  );
  await once(server, "listening");
  t.after(() => server.close());
  const asked = get(`http://127.0.0.1:${(server.address() as AddressInfo).port}`, { headers: { connection: "upgrade", upgrade: "websocket" } });
  const [reply, socket] = (await once(asked, "upgrade")) as [IncomingMessage, Socket];
  socket.write("question");
  assert.equal(String(await once(socket, "data")), "news");
  assert.equal(await nextPage(t, client, reply.headers["set-cookie"]!), "399");
});

test("a long pipe whose source uses the cache keeps its order, and resumes after each pause", async (t) => {
  const [client, pieces] = [open(t), [..."0123456789"].map((digit, i) => digit.repeat(i % 2 ? 300_000 : 10))];
  const url = await service(t, client, ({ cache }, response) => Readable.from(pieces).map((piece: string) => cache.set("fare", piece[0]!).then(() => piece)).pipe(response));
  const cache = client.using(new Session());
  assert.ok((await (await cache.fetch(url)).text()) === pieces.join(""));
  assert.equal(String(await cache.get("fare")), "9");
});

test("a stream carries late writes to two clusters", async (t) => {
  const clients = [open(t), open(t)];
  const url = await service(t, clients[0], async ({ cache }, response) => {
    response.flushHeaders();
    for (const client of clients) await client.using(cache.session).set("fare", "399");
    response.end();
  });
  const session = new Session();
  await (await clients[0]!.using(session).fetch(url)).text();
  for (const client of clients) assert.equal(String(await client.using(session).get("fare")), "399");
});

test("a stream that cannot be pinned sends nothing more", async (t) => {
  const [client, begun, warn] = [open(t), signal(), t.mock.method(process, "emitWarning", () => {})];
  const callee = client.using(new Session());
  await callee.set("fare", "399");
  client.close();
  const url = await service(t, client, async ({ cache }, response) => {
    response.flushHeaders();
    await begun.promise;
    cache.session.merge(callee.session.export());
    response.end("news");
  });
  const reply = await fetch(url);
  begun.resolve();
  await assert.rejects(reply.body!.getReader().read());
  assert.match(String(warn.mock.calls[0]?.arguments[0]), /LATEWRITE.*open a Waypoint client/);
});

test("a whole response has no mark", async (t) => {
  const url = await service(t, open(t), ({ url }, response) => (url === "/" ? response.end("ok") : response.setHeader("content-length", 2).write("ok", () => response.end())));
  for (const path of ["/", "/length"]) assert.equal((await fetch(url + path)).headers.get("waypoint-token"), "new");
});

test("a copy of a request's header stands for later writes, and so does a sync", async (t) => {
  const client = open(t);
  const url = await service(t, client, ({ cache, headers: { "waypoint-token": copy } }, response) => cache.set("fare", "399").then(() => response.end(copy)));
  assert.equal(String(await client.using(Session.import(await (await fetch(url)).text())).get("fare")), "399");
  const webhook = client.using(new Session());
  assert.equal(await webhook.get("fare"), null);
  await webhook.sync();
  assert.equal(String(await webhook.get("fare")), "399");
});

test("parallel calls share a sync, but not for a mark that came after it left", async () => {
  let syncs = 0;
  const [merger, session] = [new Merger({ run: async () => `token${++syncs}` } as unknown as Backend, false), Session.import("open-0123456789")];
  const call = () => merger.beforeCall(session, merger.patience(false));
  const calls = [call(), call()];
  session.merge("open-0123456789");
  assert.deepEqual([await Promise.all(calls), await call(), await call()], [[["token1"], ["token1"]], ["token2"], ["token2"]]);
});

test("every cookie has the domain, which is checked", async (t) => {
  const carry = middleware({ cache: open(t), isEntryPoint: () => true, cookieDomain: "larkspur.test" });
  const url = await serve(t, (request, response) => carry(request, response, () => request.cache.set("fare", "399").then(() => (response.flushHeaders(), response.end()))));
  const cookies = (await fetch(url)).headers.getSetCookie();
  assert.deepEqual(cookies.map((cookie) => cookie.replace(/\..*; /, " ")), ["wp Domain=larkspur.test", "wp-stream Domain=larkspur.test"]);
  assert.throws(() => middleware({ cookieDomain: "a.test; Secure" }), { code: "INVALID" });
});
