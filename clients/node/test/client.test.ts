// These tests run against a real cluster, which node_test.go starts and describes in WAYPOINT_TEST.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import { setImmediate as later, setTimeout as sleep } from "node:timers/promises";
import { inspect } from "node:util";
import { BasicTracerProvider, InMemorySpanExporter, SimpleSpanProcessor } from "@opentelemetry/sdk-trace-base";
import { Client, HEADER, middleware, Session, sessionFetch, spans } from "../src/index.js";
import { type Backend, Region } from "../src/region.js";
import { relayTo } from "./relay.js";
import { inSession, serve } from "./serve.js";
import { neverGiveUp, neverHedge } from "./timers.js";

interface Setup {
  /** Three servers of one region; `pid` is the first one's process. */
  east: [string, string, string];
  pid: number;
  west: string;
  /** A Go service in the west. /copy?from=A&to=B copies a key; with &via=URL it has that service do so. */
  goService: string;
  /** A server of another cluster, which uses the keys in that directory. */
  secured: string;
  keys: string;
}

const setup = JSON.parse(process.env.WAYPOINT_TEST ?? assert.fail("run these tests with npm test")) as Setup;
const east = await Client.connect({ ambient: true, addrs: [setup.east[1]] });
const west = await Client.connect({ ambient: true, addrs: [setup.west] });
after(() => [east, west].forEach((client) => client.close()));

inSession("a session sees its writes and deletes in another region", async () => {
  const bytes = Buffer.from([0, 255, 13, 10]);
  await Promise.all([east.set("a", bytes), east.set("b", "", { ttlMs: 60_000 }), east.set("c", "gone")]);
  await east.del("c");
  const values = await Session.import(Session.current().export()).run(() => west.mget(["a", "b", "c"]));
  assert.deepEqual(values, [bytes, Buffer.alloc(0), null]);
});

inSession("a wide fan-out keeps the token short and complete", async (t) => {
  neverGiveUp(t);
  const keys = Array.from({ length: 1500 }, (_, i) => `wide:${i}`);
  await Promise.all(keys.map((key) => east.set(key, key)));
  assert.ok(Session.current().export().split(".").length <= 8);
  assert.deepEqual((await west.mget(keys)).map(String), keys);
});

inSession("a fill is cached, but loses to a write that its miss did not see", async (t) => {
  neverGiveUp(t);
  assert.equal(String(await east.getOrLoad("row", async () => "loaded")), "loaded");
  assert.equal(String(await west.getOrLoad("row", async () => assert.fail("loaded twice"))), "loaded");
  const updater = new Session();
  await east.getOrLoad("raced", async () => {
    await updater.run(() => west.set("raced", "new"));
    return "old";
  });
  Session.current().merge(updater.export());
  assert.equal(String(await east.get("raced")), "new");
});

inSession("the token goes to a Go service, on to a Node one, and all the way back", async (t) => {
  const carry = middleware();
  const nodeService = await serve(t, (request, response) =>
    carry(request, response, () =>
      request.resume().on("end", async () => {
        const query = new URL(request.url ?? "", "http://service").searchParams;
        await east.set(query.get("to") ?? "", (await east.get(query.get("from") ?? "")) ?? "stale");
        response.end();
      }),
    ),
  );
  const call = sessionFetch(east);
  await east.set("first", "fare");
  assert.ok((await call(`${setup.goService}/copy?from=first&to=second`)).ok);
  assert.ok((await call(`${setup.goService}/copy?from=second&to=third&via=${nodeService}`)).ok);
  assert.equal(String(await west.get("third")), "fare");
});

inSession("a POST that writes and redirects is read back in another region", async (t) => {
  const carry = middleware();
  const service = await serve(t, (request, response) =>
    carry(request, response, async () => {
      if (request.method === "GET") return void response.end(await west.get("posted"));
      await east.set("posted", "455");
      response.writeHead(303, { location: "/" }).end();
    }),
  );
  assert.equal(await (await sessionFetch(east)(service, { method: "POST" })).text(), "455");
});

inSession("a TTL may be shorter than a round trip", async () => {
  for (let i = 0; i < 20; i++) await east.set("brief", "v", { ttlMs: 1 });
});

inSession("a dropped token is noticed", async (t) => {
  const carry = middleware({ isEntryPoint: (request) => request.url === "/search" });
  const guarded = await serve(t, (request, response) => carry(request, response, () => response.end()));
  assert.equal((await fetch(`${guarded}/search`)).headers.get(HEADER), "new");
  assert.match(await (await fetch(`${guarded}/pay`)).text(), /NOTOKEN/);
  assert.equal((await fetch(`${guarded}/search`, { headers: { [HEADER]: "" } })).status, 400);
  await assert.rejects(sessionFetch(east)(await serve(t, (_, response) => response.end())), { code: "NOTOKEN" });
});

test("bad input gets an error that names it", async () => {
  await assert.rejects(east.get("k"), { code: "NOSESSION" });
  await assert.rejects(Session.import("junk").run(() => east.get("k")), { code: "BADTOKEN" });
  await assert.rejects(new Session().run(() => east.set("k", Buffer.alloc(5 << 20))), { code: "INVALID" });
  await assert.rejects(new Session().run(() => east.set("k", "v", { ttlMs: NaN })), { code: "INVALID" });
  await assert.rejects(Client.connect({ addrs: ["no port"] }), { code: "INVALID" });
});

inSession("a user keeps to its grants", async (t) => {
  const password = readFileSync(`${setup.keys}/shop-password`, "utf8").trim();
  const shop = await Client.connect({ ambient: true, addrs: [setup.secured], tls: { ca: readFileSync(`${setup.keys}/ca.pem`) }, username: "shop", password });
  t.after(() => shop.close());
  await shop.set("cart:1", "two seats");
  await shop.invalidate("cart:all");
  for (const call of [() => shop.set("fare:1", "0"), () => shop.get("k"), () => shop.invalidate("fare:BA")]) {
    await assert.rejects(call, { code: "NOPERM" });
  }
  assert.deepEqual(await shop.mget(["cart:1", "fare:1"]), [Buffer.from("two seats"), null]);
});

inSession("a secured server takes TLS and the password, and says which is missing", async (t) => {
  const [addrs, tls] = [[setup.secured], { ca: readFileSync(`${setup.keys}/ca.pem`) }];
  const password = readFileSync(`${setup.keys}/client-password`, "utf8").trim();
  for (const [options, want] of [
    [{ tls }, /NOAUTH/],
    [{ tls, password: `${password}x` }, /WRONGPASS/],
    [{ tls: {}, password }, /certificate/],
    [{ password }, /takes only TLS/],
    [{}, /takes only TLS/],
  ] as const) {
    await assert.rejects(Client.connect({ addrs, ...options }), (error: Error) => {
      assert.match(error.message, want);
      return !inspect(error, { depth: null }).includes(password);
    });
  }
  const client = await Client.connect({ ambient: true, addrs, tls, password });
  t.after(() => client.close());
  const large = Buffer.alloc(400_000, "fare");
  await client.set("k", large);
  assert.deepEqual(await client.get("k"), large);
});

inSession("calls move off a paused server to one learned from the cluster", async (t) => {
  const client = await Client.connect({ ambient: true, addrs: [setup.east[0]] });
  t.after(() => client.close());
  process.kill(setup.pid, "SIGSTOP");
  t.after(() => process.kill(setup.pid, "SIGCONT"));
  for (let i = 0; i < 50; i++) {
    await client.set("paused", String(i));
    assert.equal(String(await client.get("paused")), String(i));
  }
  assert.ok(client.stats.retries > 0);
});

inSession("OOM is only for a write that cannot have landed", async (t) => {
  neverHedge(t);
  const refusals = ["-TRYAGAIN it may have taken effect\r\n"];
  const addr = await relayTo(t, setup.west, (name) => (name === "WP.SET" ? (refusals.pop() ?? "-OOM full\r\n") : undefined));
  const client = await Client.connect({ ambient: true, addrs: [addr] });
  t.after(() => client.close());
  await assert.rejects(client.set("k", "v"), { code: "TRYAGAIN" });
  await assert.rejects(client.set("k", "v"), { code: "OOM" });
});

inSession("each call has a span, with its wait and its failure", async (t) => {
  const exporter = new InMemorySpanExporter();
  const tracer = new BasicTracerProvider({ spanProcessors: [new SimpleSpanProcessor(exporter)] }).getTracer("test");
  const traced = await Client.connect({ ambient: true, addrs: [setup.west], trace: spans(tracer) });
  t.after(() => traced.close());
  do {
    exporter.reset();
    await east.set("traced", "v");
    await traced.get("traced");
  } while (exporter.getFinishedSpans()[0]!.attributes["waypoint.token_wait_ms"] === 0); // until a read overtakes its write
  await assert.rejects(Session.import("junk").run(() => traced.del("traced")));
  const [read, failed] = exporter.getFinishedSpans();
  assert.deepEqual([read?.name, read?.status.code, failed?.name, failed?.status.code], ["WP.GET", 0, "WP.DEL", 2]);
  const [waited, took] = [Number(read!.attributes["waypoint.token_wait_ms"]), read!.duration[0] * 1e3 + read!.duration[1] / 1e6];
  assert.ok(waited > 0 && waited < took, `it waited ${waited} ms of ${took}`);
});

inSession("fallbacks are counted, and logged once with their cause", async (t) => {
  const addr = await relayTo(t, setup.west, (name) => (["WP.ROWS", "WP.LOAD"].includes(name) ? "-TRYAGAIN as the test has it\r\n" : undefined));
  const client = await Client.connect({ ambient: true, addrs: [addr] });
  t.after(() => client.close());
  const warn = t.mock.method(process, "emitWarning", () => {});
  for (const key of ["a", "b", "c"]) assert.equal(String(await client.getOrLoad(`fallback:${key}`, async () => "399")), "399");
  assert.equal(client.fallbacks, 3);
  assert.deepEqual(warn.mock.calls.map((call) => /as the test has it/.test(String(call.arguments[0]))), [true]);
});

inSession("a read-through checks what a write checks", async (t) => {
  neverGiveUp(t);
  const sent: string[] = [];
  const client = await Client.connect({ ambient: true, addrs: setup.east, trace: ({ command }) => sent.push(command) });
  t.after(() => client.close());
  await client.getOrLoad("checked:ttl", async () => "399", { ttlMs: "200" as never });
  await sleep(1000);
  assert.equal(await client.get("checked:ttl"), null);
  sent.length = 0;
  for (const value of [[{ fare: 399 }], 399, null, undefined] as never[]) {
    await assert.rejects(client.getOrLoad("checked:value", async () => value), { code: "INVALID" });
    await assert.rejects(client.getOrLoadRow("checked:row", async () => ({ value, revision: 1 })), { code: "INVALID" });
    await assert.rejects(client.getOrLoadRows(["checked:page"], async () => value), { code: "INVALID" });
  }
  for (const ttlMs of [true, [200], "soon"] as never[]) await assert.rejects(client.getOrLoad("checked:value", async () => "399", { ttlMs }), { code: "INVALID" });
  assert.ok(!sent.includes("WP.FILL"));
});

inSession("a key that is cut through an emoji is refused", async () => {
  const key = "cut:🌍".slice(0, -1);
  const row = async () => ({ value: "v", revision: 1 });
  await east.set("cut:🌍", "whole");
  for (const call of [
    east.get(key),
    east.mget([key]),
    east.set(key, "v"),
    east.del(key),
    east.atomic([{ key, value: "v" }]),
    east.invalidate(key),
    east.getOrLoadRow(key, row),
    east.getOrLoadRow("cut:whole", row, { group: key }),
  ].map((call) => assert.rejects(call, { code: "INVALID" }))) {
    await call;
  }
});

inSession("neither a span nor a warning names a key that was refused", async (t) => {
  neverGiveUp(t);
  const addr = await relayTo(t, setup.west, (name) => (name === "WP.FILL" ? "-NOPERM User web has no permissions to write the 'login:5ecre7' key\r\n" : undefined));
  const exporter = new InMemorySpanExporter();
  const client = await Client.connect({ ambient: true, addrs: [addr], trace: spans(new BasicTracerProvider({ spanProcessors: [new SimpleSpanProcessor(exporter)] }).getTracer("test")) });
  t.after(() => client.close());
  const warn = t.mock.method(process, "emitWarning", () => {});
  await client.getOrLoad("login:5ecre7", async () => "ada");
  assert.deepEqual(exporter.getFinishedSpans().flatMap((span) => span.status.message ?? []), ["NOPERM"]);
  assert.match(String(warn.mock.calls[0]?.arguments[0]), /: NOPERM$/);
});

inSession("parallel calls of one session do not each go through all its tokens", async (t) => {
  const [session, keys] = [Session.current(), Array.from({ length: 2000 }, (_, i) => `wide:${i}`)];
  const tokens = session.tokens.bind(session);
  let copied = 0;
  session.tokens = () => {
    const all = tokens();
    copied += all.length;
    return all;
  };
  const patient = await Client.connect({ ambient: true, addrs: setup.east, timeoutMs: 30_000 });
  t.after(() => patient.close());
  await Promise.all(keys.map((key) => patient.set(key, "v")));
  assert.ok(copied < 20 * keys.length && tokens().length <= 8, `${copied} tokens were copied, and ${tokens().length} are left`);
  assert.ok((await patient.mget(keys)).every((value) => String(value) === "v"));
});

test("a merge counts against its call's timeout", async (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const pass = (ms: number) => later().then(() => ((now += ms), t.mock.timers.tick(ms), later()));
  const deadlines: Record<string, number | undefined> = {};
  const run: Backend["run"] = (name, _args, _write, _quick, _wait, deadline) => new Promise(() => (deadlines[name] = deadline));
  const silent = Reflect.construct(Client, [{ deadline: () => now + 2000, run }, {}]) as Client;
  void silent.using(Session.import(Array.from({ length: 9 }, (_, i) => `branch${i}`).join("."))).get("k");
  await pass(1999);
  assert.deepEqual(deadlines, { "WP.MERGE": 2000 });
  await pass(1);
  assert.deepEqual(deadlines, { "WP.MERGE": 2000, "WP.GET": 2000 });
});

test("a call whose merge is never answered gets UNAVAILABLE", async (t) => {
  // These stand aside and are never answered, so the connection does not fall silent.
  const addr = await relayTo(t, setup.west, (name) => (["WP.MERGE", "WP.GET"].includes(name) ? "+LATER\r\n" : undefined));
  const client = await Client.connect({ addrs: [addr], timeoutMs: 60_000 });
  t.after(() => client.close());
  t.mock.method(Region.prototype, "deadline", () => performance.now() + 100);
  const branches = Session.import(Array.from({ length: 9 }, (_, i) => `branch${i}`).join("."));
  await assert.rejects(client.using(branches).get("k"), { code: "UNAVAILABLE" });
});
