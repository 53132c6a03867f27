// These tests run against scripted servers, whose clocks and answers they choose.
import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer, type Socket } from "node:net";
import type { TestContext } from "node:test";
import { Client, Session } from "../src/index.js";
import { Merger } from "../src/merge.js";
import type { Backend } from "../src/region.js";
import { inSession } from "./serve.js";
import { neverGiveUp, neverHedge } from "./timers.js";

const idTime = (words: string[]) => parseInt(words[words.indexOf("ID") + 1]!) / 1000;
/** The copies of one write differ only in their deadlines. */
const withoutDeadline = (words: string[]) => words.map((word, i) => (words[i - 1] === "ID" ? word.replace(/-\d+$/, "") : word));
const bulk = (word: string | number) => `$${String(word).length}\r\n${word}\r\n`;
const stall = (ms: number) => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);

/** Stops this process's clocks, and returns what moves them on. */
function stopClocks(t: TestContext): (ms: number) => void {
  let now = performance.now();
  t.mock.method(performance, "now", () => now);
  t.mock.method(Date, "now", () => performance.timeOrigin + now);
  return (ms) => void (now += ms);
}

/** A server that judges IDs and TTLs as a real one does. */
class Fake {
  aheadMs = 0;
  readonly sets: string[][] = [];
  /** May answer in its place. */
  script: (words: string[], socket: Socket) => string | void = () => {};
  addr = "";

  get now(): number {
    return performance.timeOrigin + performance.now() + this.aheadMs;
  }

  static async start(t: TestContext): Promise<Fake> {
    const fake = new Fake();
    const server = createServer({ noDelay: true }, (socket) =>
      socket.on("error", () => {}).on("data", (data) => {
        for (const command of String(data).split(/\*\d+\r\n/).slice(1)) {
          const words = command.split("\r\n").filter((_, i) => i % 2 === 1);
          if (["WP.SET", "WP.DEL"].includes(words[0]!)) fake.sets.push(withoutDeadline(words));
          socket.write(fake.script(words, socket) ?? fake.answer(words));
        }
      }),
    ).listen(0, "127.0.0.1");
    await once(server, "listening");
    t.after(() => server.close());
    fake.addr = `127.0.0.1:${(server.address() as AddressInfo).port}`;
    return fake;
  }

  answer(words: string[]): string {
    const micros = Math.floor(1000 * this.now);
    if (words[0] === "TIME") return `*2\r\n${bulk(Math.floor(micros / 1e6))}${bulk(micros % 1e6)}`;
    if (words[0] === "CLUSTER") return "*0\r\n";
    if (words[0] === "WP.LOAD") return `*3\r\n${bulk("token")}$-1\r\n${bulk("ticket")}`;
    if (words[0] === "WP.ROWS") return `*2\r\n${bulk("token")}$-1\r\n`;
    if (words[0] === "WP.PIN") return bulk("open-0123456789");
    if (words[0] === "WP.DEL" || words.at(-1) === "LATE") return bulk("token");
    if (words[0] !== "WP.SET") return "+OK\r\n";
    const lifeMs = words.includes("PX") ? Number(words.at(-3)) : 60_000;
    return idTime(words) + lifeMs <= this.now ? `-BADID too old; server time ${micros}\r\n` : bulk("token");
  }

  async wantFreshId(client: Client): Promise<void> {
    const [before, now] = [this.sets.length, this.now];
    await client.set("k", "v");
    const earlyMs = now - idTime(this.sets[before]!);
    assert.ok(earlyMs < STALL_MS / 2 && idTime(this.sets[before]!) < this.now + 250, `the ID is ${earlyMs} ms early`);
  }
}

const STALL_MS = 600;

async function connect(t: TestContext, ...fakes: Fake[]): Promise<Client> {
  const client = await Client.connect({ ambient: true, addrs: fakes.map((fake) => fake.addr), timeoutMs: 2000 });
  t.after(() => client.close());
  return client;
}

/** Answers the next such command at once, but keeps this process from reading the reply. */
function stallAfter(t: TestContext, fake: Fake, name: string, reply = (words: string[]) => fake.answer(words)): void {
  const pass = stopClocks(t);
  fake.script = (words, socket) => {
    if (words[0] !== name) return undefined;
    fake.script = () => {};
    socket.write(reply(words));
    pass(STALL_MS);
    return "";
  };
}

inSession("a TIME reply that was read after a stall is not trusted", async (t) => {
  const fake = await Fake.start(t);
  stallAfter(t, fake, "TIME");
  await fake.wantFreshId(await connect(t, fake));
});

inSession("nor is the time in a BADID", async (t) => {
  const fake = await Fake.start(t);
  stallAfter(t, fake, "WP.SET", () => `-BADID late; server time ${Math.floor(1000 * fake.now)}\r\n`);
  const client = await connect(t, fake);
  await client.set("k", "v");
  await fake.wantFreshId(client);
});

inSession("a client that was suspended asks the time before it writes", async (t) => {
  const now = performance.now();
  t.mock.method(performance, "now", () => now);
  const fake = await Fake.start(t);
  const client = await connect(t, fake);
  fake.aheadMs = 30_000; // too little for servers to refuse its IDs
  t.mock.method(Date, "now", () => fake.now);
  await fake.wantFreshId(client);
});

for (const [aheadMs, ttlMs] of [[3_600_000, undefined], [30_000, 10_000]] as const) {
  inSession(`a write outlasts a suspension of ${aheadMs} ms that no local clock shows`, async (t) => {
    const fake = await Fake.start(t);
    stopClocks(t);
    const client = await connect(t, fake);
    fake.aheadMs = aheadMs;
    await client.set("k", "v", { ttlMs });
    assert.ok("BADID" in client.stats.failures);
    await fake.wantFreshId(client);
  });

  inSession(`a write that may have landed before a suspension of ${aheadMs} ms takes no new ID`, async (t) => {
    neverHedge(t);
    neverGiveUp(t);
    const fake = await Fake.start(t);
    const client = await connect(t, fake);
    fake.aheadMs = aheadMs;
    fake.script = (words, socket) => void (words[0] === "WP.SET" && fake.sets.length === 1 && socket.destroy());
    await assert.rejects(client.set("k", "v", { ttlMs }), { code: "BADID" });
    assert.equal(new Set(fake.sets.map(String)).size, 1);
    await client.set("k", "v", { ttlMs });
    await fake.wantFreshId(client);
  });
}

inSession("an ID is kept while a copy may land, and the write says LATE once its TTL has run out", async (t) => {
  neverHedge(t);
  neverGiveUp(t);
  const fake = await Fake.start(t);
  const client = await connect(t, fake);
  fake.script = (words) => {
    if (words[0] !== "WP.SET" || fake.sets.length > 2) return undefined;
    if (fake.sets.length === 1) return "-TRYAGAIN the region does not cover the token\r\n";
    const refusal = `-BADID for no lasting reason; server time ${Math.floor(1000 * fake.now)}\r\n`;
    stall(300);
    return refusal;
  };
  await client.set("hold", "12A", { ttlMs: 250 });
  const first = fake.sets[0]!;
  assert.deepEqual(fake.sets, [first, first, first, [...first, "LATE"]]);
});

inSession("a server that is cut off is left", async (t) => {
  const [near, far] = [await Fake.start(t), await Fake.start(t)];
  near.script = (words) => (["WP.SET", "CLUSTER"].includes(words[0]!) ? "-CLUSTERDOWN cut off\r\n" : undefined);
  const client = await connect(t, near, far);
  for (let i = 0; i < 20; i++) await client.set("k", "v");
  assert.ok(near.sets.length < 10 && far.sets.length >= 20, `${near.sets.length} writes went to it`);
});

inSession("a short TTL is not spent at a server that is cut off again", async (t) => {
  const [near, far] = [await Fake.start(t), await Fake.start(t)];
  near.script = (words, socket) => {
    if (words[0] !== "WP.SET") return undefined;
    setTimeout(() => socket.write("-TRYAGAIN no replica answered\r\n"), 300);
    return "";
  };
  await (await connect(t, near, far)).set("hold", "12A", { ttlMs: 50 });
});

inSession("a connection that is closed after LOST fails only that session", async (t) => {
  neverHedge(t);
  neverGiveUp(t);
  const fake = await Fake.start(t);
  const client = await connect(t, fake);
  fake.script = (words, socket) => void (words[1] === "lost" && socket.end("-LOST writes were destroyed\r\n"));
  const lost = new Session().run(() => client.set("lost", "v"));
  await Promise.all([assert.rejects(lost, { code: "LOST" }), client.set("k", "v")]);
});

inSession("a loaded row is returned though its fill is refused", async (t) => {
  const fake = await Fake.start(t);
  fake.script = (words) => (words[0] === "WP.FILL" ? "-TRYAGAIN later\r\n" : undefined);
  assert.equal(String(await (await connect(t, fake)).getOrLoad("k", async () => "row")), "row");
});

inSession("no timer is negative or too long, whatever is left of a call's time", async (t) => {
  const timers = t.mock.method(globalThis, "setTimeout");
  const merger = new Merger({ run: async () => "merged" } as unknown as Backend, false);
  for (const deadline of [performance.now() - 1000, Infinity]) await merger.downTo(1, Session.import("a.b"), { deadline, quick: false });
  const cache = await Client.connect({ ambient: true, addrs: [(await Fake.start(t)).addr], timeoutMs: 2 ** 40 });
  t.after(() => cache.close());
  await cache.set("k", "v");
  const delays = timers.mock.calls.map((call) => call.arguments[1]!);
  assert.ok(delays.length >= 2 && delays.every((ms) => ms >= 1 && ms < 2 ** 31), String(delays));
});
