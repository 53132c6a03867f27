// Paths on which a mark, or a token, could be dropped. The fake shows a receiver only what its sender has pinned.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { Writable } from "node:stream";
import { test, type TestContext } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { WebSocket, WebSocketServer } from "ws";
import { Gate, MAX_WAITING_LENGTH } from "../src/gate.js";
import { Client, FakeClient, type Handle, HEADER, middleware, requestHeaders, Session, WaypointError } from "../src/index.js";
import { Merger } from "../src/merge.js";
import { Outlet } from "../src/outlet.js";
import type { Backend } from "../src/region.js";
import { expectFailure, serve, service, signal } from "./serve.js";

const FAR_MARK = "open-0000000102";

function open(t: TestContext): FakeClient {
  const client = new FakeClient();
  t.after(() => client.close());
  return client;
}

async function sockets(t: TestContext, cache: Handle, accept: (request: IncomingMessage) => unknown = () => {}): Promise<string> {
  const [carry, sockets, server] = [middleware({ cache, isEntryPoint: () => true }), new WebSocketServer({ noServer: true }), createServer().listen(0, "127.0.0.1")];
  server.on("upgrade", (request, socket, head) => carry.upgrade(request, socket, () => (accept(request), sockets.handleUpgrade(request, socket, head, (ws) => ws.on("message", () => ws.send(""))))));
  await once(server, "listening");
  t.after(() => server.close());
  return `ws://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

test("a mark that a WebSocket's peer has named is pinned only when it comes from elsewhere", async (t) => {
  const [client, session] = [open(t), new Session()];
  const url = await sockets(t, client, ({ cache }) => cache.session.merge(FAR_MARK));
  const commands: string[] = [];
  t.mock.method(Reflect.get(client, "region"), "run", async (name: string, [token]: string[]) => commands.push(`${name} ${token}`));
  const socket = new WebSocket(url, { headers: requestHeaders(client.using(session).session) });
  t.after(() => socket.terminate());
  await once(socket, "open");
  const pinned = async () => (socket.send(""), await once(socket, "message"), commands.some((command) => command.startsWith("WP.PIN") && command.includes(FAR_MARK)));
  assert.equal(await pinned(), false);
  session.merge(FAR_MARK);
  assert.equal(await pinned(), true);
});

test("a WebSocket's cookie comes back with another site's POST", async (t) => {
  const socket = new WebSocket(await sockets(t, open(t)), { origin: "https://shop.test" });
  t.after(() => socket.on("error", () => {}).terminate());
  const [{ headers }] = (await once(socket, "upgrade")) as [IncomingMessage];
  assert.match(String(headers["set-cookie"]), /wp-stream\.[^,]*SameSite=None/);
});

test("a relayed stream's mark outlasts a sync before its header leaves", async (t) => {
  const url = await service(t, open(t), ({ cache: { session } }, response) => {
    response.writeHead(200, { [HEADER]: `new.${FAR_MARK}` });
    session.resolved(session.marks());
    response.write("relayed");
    response.end();
  });
  assert.ok((await fetch(url)).headers.get(HEADER)!.includes(FAR_MARK));
});

test("an answer to HEAD has a write from between its handler's write and end", async (t) => {
  const client = open(t);
  const url = await service(t, client, async ({ cache }, response) => (response.write("quoting"), await cache.set("fare", "399"), response.end()));
  const cache = client.using(new Session());
  await cache.fetch(url, { method: "HEAD" });
  assert.equal(String(await cache.get("fare")), "399");
});

test("a token does not grow with each call that forwards the request's headers", async (t) => {
  const client = open(t);
  const callee = await service(t, client, async ({ cache }, response) => (await cache.set("quote", "399"), response.end()));
  const url = await service(t, client, async ({ headers, cache }, response) => {
    for (let i = 0; i < 5; i++) await fetch(callee, { headers: headers as Record<string, string> });
    response.end(cache.session.export());
  });
  const token = await (await client.using(new Session()).fetch(url)).text();
  assert.deepEqual([token.includes("."), String(await client.using(Session.import(token)).get("quote"))], [false, "399"]);
});

test("only its own session drops the mark of a copied header", async (t) => {
  const [client, url] = [open(t), await serve(t, ({ headers }, response) => response.setHeader(HEADER, "new").end(headers[HEADER]))];
  const [own, other] = [new Session(), new Session()];
  const sentBy = async (session: Session) => (await client.using(session).fetch(url, { headers: requestHeaders(own) })).text();
  assert.deepEqual([await sentBy(own), await sentBy(other)], ["new", "open"]);
});

// Compression hides the gate's "drain" from the writer, and calls it only if its own buffer has filled.
test("a writer is told to pause only for what is still waiting", async () => {
  const [stream, pins] = [new Writable({ write: (_, __, done) => done() }), [] as (() => void)[]];
  const cover = () => {
    const pin = signal();
    pins.push(pin.resolve);
    return pin.promise;
  };
  new Gate(stream).outlet = Object.assign(new Outlet(new Session()), { cover });
  const piece = Buffer.alloc(MAX_WAITING_LENGTH / 8);
  stream.write(piece);
  for (let i = 0; i < 16; i++) {
    assert.ok(stream.write(piece));
    pins.shift()!();
    await turn();
  }
});

test("a WebSocket whose server sends no token is refused", async (t) => {
  t.mock.method(process, "emitWarning", () => {});
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  await once(server, "listening");
  const socket = new WebSocket(`ws://127.0.0.1:${(server.address() as AddressInfo).port}`, { headers: requestHeaders(new Session()) });
  t.after(() => (socket.terminate(), server.close()));
  await assert.rejects(once(socket, "open"), { code: "NOTOKEN" });
});

const ANOTHER_CLUSTERS = "AQEAAAAAAAAAAAAAAAAAAAAAAA";

test("another cluster's outage ends only the streams of sessions that use it", async (t) => {
  const connect = () => Client.connect({ addrs: JSON.parse(process.env.WAYPOINT_TEST!).east, severalClusters: true, timeoutMs: 60_000 });
  const [other, used] = [await connect(), await connect()];
  t.after(() => (other.close(), used.close()));
  const down = Reflect.get(other, "region") as Backend;
  Object.defineProperties(down, { mark: { value: "open-0000000101" }, cluster: { value: "00000001" }, sample: { value: ANOTHER_CLUSTERS } });
  t.mock.method(down, "run", () => Promise.reject(new WaypointError("UNAVAILABLE", "the cluster is down")));
  const cache = used.using(new Session());
  const outlet = new Outlet(cache.session);
  await cache.set("beside an outage", "v");
  await outlet.cover();
  cache.session.merge("open-0000000102");
  await assert.rejects(async () => outlet.cover(), { code: "UNAVAILABLE" });
});

test("a write waits for no write that awaits a sync in another cluster", async (t) => {
  const connect = () => Client.connect({ addrs: JSON.parse(process.env.WAYPOINT_TEST!).east, severalClusters: true, timeoutMs: 60_000 });
  const [other, used, healed] = [await connect(), await connect(), signal()];
  t.after(() => (other.close(), used.close()));
  const cut = Reflect.get(other, "region") as Backend;
  Object.defineProperties(cut, { mark: { value: "open-0000000101" }, cluster: { value: "00000001" }, sample: { value: ANOTHER_CLUSTERS } });
  t.mock.method(cut, "run", () => healed.promise.then(() => Promise.reject(new WaypointError("UNAVAILABLE", "the cluster is cut"))));
  const session = Session.import("new.open-0000000102");
  const waiting = other.using(session).set("behind a cut", "v");
  const sends = t.mock.method(Reflect.get(used, "region") as Backend, "run");
  const write = used.using(session).set("beside a cut", "v");
  const sent = sends.mock.calls.map((call) => call.arguments[0]);
  healed.resolve();
  await Promise.all([write, assert.rejects(waiting, { code: "UNAVAILABLE" })]);
  assert.deepEqual(sent, ["WP.SET"]);
});

test("only a value in its own cluster ends a session's fallback", async (t) => {
  const client = await Client.connect({ addrs: JSON.parse(process.env.WAYPOINT_TEST!).east, timeoutMs: 60_000 });
  t.after(() => client.close());
  const cache = client.using(new Session());
  await cache.set("a value in one cluster", "v");
  const own = cache.session.export();
  const needs = (sample: string | undefined, several: boolean) => new Merger({ sample } as Backend, several).needsCache(cache.session);
  assert.deepEqual([needs(own, true), needs(undefined, true), needs(ANOTHER_CLUSTERS, false), needs(ANOTHER_CLUSTERS, true)], [true, true, true, false]);
});

// Reading a stream that ends with its connection gives a session that mark.
test("with several clusters, a stream outlasts a mark for every region", async (t) => {
  const client = await Client.connect({ addrs: JSON.parse(process.env.WAYPOINT_TEST!).east, severalClusters: true });
  t.after(() => client.close());
  const { session } = client.using(new Session());
  const outlet = new Outlet(session);
  session.merge("open");
  await expectFailure(t, "its header may lack a cluster that the callee used", { code: "LATEWRITE" }, () => outlet.cover());
});

test("a proxy pins nothing for its callee when it relays that one's header", () => {
  const [session, header] = [new Session(), `new.${FAR_MARK}`];
  const outlet = new Outlet(session);
  session.follow(header, () => true, outlet);
  session.relay(header);
  assert.equal(outlet.cover(), undefined);
});
