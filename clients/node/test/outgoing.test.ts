// Requests that no handle makes: a proxy's, and a WebSocket's. The fake shows a receiver only what its sender has pinned.
import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { createServer, type IncomingMessage, request as send } from "node:http";
import { type AddressInfo, connect } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { WebSocket, WebSocketServer } from "ws";
import { FakeClient, type Handle, HEADER, middleware, requestHeaders, Session } from "../src/index.js";
import { serve, service, signal } from "./serve.js";

function open(t: TestContext): FakeClient {
  const client = new FakeClient();
  t.after(() => client.close());
  return client;
}

const post = (url: string, body: unknown, headers = {}) => fetch(url, { method: "POST", headers, body, duplex: "half" } as RequestInit);
const tokenOf = ({ headers }: IncomingMessage) => ({ [HEADER]: headers[HEADER] });
const forwarders: Record<string, (url: string, request: IncomingMessage) => Promise<unknown>> = {
  fetch: (url, request) => post(url, request, { ...tokenOf(request), "waypoint-sender": request.headers["waypoint-sender"] }),
  "node:http": (url, request) => once(request.pipe(send(url, { method: "POST", headers: request.headers })), "response"),
  "a client that is not followed": (url, request) => post(url, request, tokenOf(request)),
};

for (const [name, forward] of Object.entries(forwarders)) {
  test(`a service sees a proxy's write before each piece that it forwards with ${name}`, async (t) => {
    const [client, turns] = [open(t), new EventEmitter()];
    const callee = await service(t, client, async (request, response) => {
      for await (const _ of request) turns.emit("read", String(await request.cache.get("fare")));
      turns.emit("read", String(await request.cache.get("fare")));
      response.end();
    });
    let proxys!: Handle;
    const proxy = await service(t, client, (request, response) => ((proxys = request.cache), forward(callee, request).then(() => response.end())));
    const { readable, writable } = new TransformStream();
    const [reply, body] = [post(proxy, readable), writable.getWriter()];
    const seenAfter = async (step: () => Promise<void>) => String((await Promise.all([once(turns, "read"), step()]))[0]);
    await seenAfter(() => body.write(Buffer.from("0")));
    for (const fare of "12") {
      await proxys.set("fare", fare);
      assert.equal(await seenAfter(() => body.write(Buffer.from(fare))), fare);
    }
    await proxys.set("fare", "last");
    assert.equal(await seenAfter(() => body.close()), "last");
    await reply;
  });
}

test("a body that node:http is given whole costs its receiver no sync", async (t) => {
  const url = await service(t, open(t), ({ cache }, response) => response.setHeader("came-with", cache.session.export()).end());
  const [reply] = (await once(send(url, { method: "POST", headers: requestHeaders(new Session()) }).end("whole"), "response")) as [IncomingMessage];
  assert.equal(reply.headers["came-with"], "new");
});

for (const [name, Socket] of Object.entries({ ws: WebSocket, undici: Reflect.get(globalThis, "WebSocket") as unknown as typeof WebSocket })) {
  test(`each end of a WebSocket from ${name} sees the other's write before each message`, async (t) => {
    const [client, sockets] = [open(t), new WebSocketServer({ noServer: true })];
    const carry = middleware({ cache: client });
    const chat = (socket: WebSocket, { cache }: IncomingMessage) =>
      socket.on("message", async () => (await cache.set("answer", `saw ${await cache.get("question")}`), socket.send("done")));
    const server = createServer().listen(0, "127.0.0.1");
    server.on("upgrade", (request, socket, head) => carry.upgrade(request, socket, () => sockets.handleUpgrade(request, socket, head, chat)));
    await once(server, "listening");
    const cache = client.using(new Session());
    const socket = new Socket(`ws://127.0.0.1:${(server.address() as AddressInfo).port}`, { headers: requestHeaders(cache.session) });
    t.after(() => (socket.close(), server.close()));
    await once(socket, "open");
    for (const turn of "123") {
      await cache.set("question", turn);
      socket.send("asked");
      await once(socket, "message");
      assert.equal(String(await cache.get("answer")), `saw ${turn}`);
    }
  });
}

for (const broken of [true, false]) {
  test(`a stream with Connection: close costs a sync with every region ${broken ? "if it is broken off" : "only then"}`, async (t) => {
    t.mock.method(process, "emitWarning", () => {});
    const [client, begun] = [open(t), signal()];
    const url = await service(t, client, async ({ cache }, response) => {
      response.setHeader("connection", "close").write("begun");
      await begun.promise;
      await cache.set("fare", "399");
      if (broken) response.destroy();
      else response.end();
    });
    const cache = client.using(new Session());
    const reply = await cache.fetch(url);
    begun.resolve();
    if (!(await reply.text().catch(() => assert.ok(broken)))) return; // a later undici reports it
    assert.equal(cache.session.export().split(".").includes("open"), broken);
    assert.equal(String(await cache.get("fare")), "399");
  });
}

test("a stream that is broken off in HTTP/1.0 does not end on a socket that cannot be reset", async (t) => {
  t.mock.method(process, "emitWarning", () => {});
  const [folder, carry, failed] = [mkdtempSync(join(tmpdir(), "wp")), middleware(), new EventEmitter()];
  const server = createServer((request, response) =>
    carry(request, response, () => {
      response.write("begun");
      request.headers[HEADER] = "later"; // with no client, nothing can pin that
      response.end(", ended");
      setImmediate(() => failed.emit("now", response.destroyed, request.socket));
    }),
  ).listen(join(folder, "s"));
  await once(server, "listening");
  const caller = connect(join(folder, "s"));
  t.after(() => (caller.destroy(), server.close(), rmSync(folder, { recursive: true })));
  caller.write(`GET / HTTP/1.0\r\n${HEADER}: new\r\n\r\n`);
  const [destroyed, socket] = (await once(failed, "now")) as [boolean, typeof caller];
  assert.deepEqual([destroyed, socket.writable], [true, true]);
  assert.match(String(await once(caller, "data")), /begun$/);
  await once((caller.end(), socket), "close");
});

const callers: Record<string, (url: string, headers: Record<string, string>) => Promise<unknown>> = {
  fetch: (url, headers) => fetch(url, { headers }),
  "node:http": (url, headers) => once(send(url, { headers }).end(), "response").then(([response]) => (response as IncomingMessage).resume()),
};

// The reply's time also does for a fallback that came up to 5 s after the request left, and for no later one.
for (const [name, call] of Object.entries(callers)) {
  for (const [again, tookMs, keeps] of [[false, 70_000, false], [true, 100, false], [true, 5001, true], [true, 70_000, true]] as const) {
    test(`a reply to ${name} after ${tookMs} ms ${keeps ? "keeps" : "replaces"} a fallback that has ${again ? "" : "not "}come again`, async (t) => {
      const fallback = "db-0000000000000001";
      const session = Session.import(fallback);
      let now = performance.now();
      t.mock.method(performance, "now", () => now);
      const callee = await serve(t, (request, response) => {
        if (again) session.merge(fallback);
        now += tookMs;
        response.writeHead(200, { [HEADER]: "new", "waypoint-sender": request.headers["waypoint-sender"]! }).end();
      });
      await call(callee, requestHeaders(session));
      assert.equal(session.export(), keeps ? fallback : "new");
    });
  }
}
