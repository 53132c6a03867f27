import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import { Clock, clusterNow } from "../src/clock.js";
import { Client, FakeClient, MESSAGE_HEADER, MessageId, messageHeaders, Session } from "../src/index.js";
import { inSession } from "./serve.js";

const stampOf = (headers: Record<string, string>) => String(headers[MESSAGE_HEADER]).split("-").map(Number) as [number, number];

inSession("two messages of one millisecond are two writes, in order", async () => {
  const [cache, sent] = [new FakeClient({ ambient: true }), Date.now() + 60_000];
  const [first, second] = [messageHeaders(), messageHeaders()];
  assert.ok(stampOf(first)[0] < stampOf(second)[0] && stampOf(first)[1] < stampOf(second)[1]);
  await cache.set("seat", "held", { id: new MessageId(first, sent, 0) });
  await cache.del("seat");
  await cache.set("seat", "held", { id: new MessageId(Object.entries(second).values(), sent, 0) });
  assert.equal(String(await cache.get("seat")), "held");
});

inSession("the fake dates a message by its sending, and not its delivery", async () => {
  const [cache, sender] = [new FakeClient({ ambient: true }), new Session()];
  await cache.set("seat", "free");
  const [held, paid] = [0, 1].map(() => new MessageId(messageHeaders(sender), Date.now() - 1, 0));
  await cache.set("seat", "held", { id: held! });
  await cache.set("seat", "paid", { id: paid! });
  await assert.rejects(cache.set("seat", "held", { id: held! }), { code: "STALE" });
});

inSession("in the fake, a late message loses to later writes and steps", async () => {
  const [cache, sender] = [new FakeClient({ ambient: true }), new Session()];
  const [headers, sent] = [messageHeaders(sender), Date.now()];
  await sender.run(() => cache.set("hold", "cancelled"));
  for (const [key, value, step] of [["hold", "held", 0], ["steps", "1", 1], ["steps", "0", 0]] as const) await cache.set(key, value, { id: new MessageId(headers, sent, step) });
  assert.equal(String(await cache.get("hold")), "held");
  cache.settle();
  assert.deepEqual((await cache.mget(["hold", "steps"])).map(String), ["cancelled", "1"]);
});

async function connect(t: TestContext): Promise<Client> {
  const cache = await Client.connect({ ambient: true, addrs: JSON.parse(process.env.WAYPOINT_TEST!).east });
  t.after(() => cache.close());
  return cache;
}

function hearAnotherCluster(t: TestContext, time: number): void {
  const clock = new Clock();
  clock.follow(time, performance.now());
  t.after(() => clock.stop());
}

inSession("a write beats the message before it, whose stamp is by a clock that is ahead", async (t) => {
  hearAnotherCluster(t, clusterNow() + 200);
  const id = new MessageId(messageHeaders(), Date.now(), 0);
  const cache = await connect(t);
  await cache.set("message:seat", "cancelled");
  await assert.rejects(cache.set("message:seat", "held", { id }), { code: "STALE" });
});

inSession("a fork's write beats the message before it, though another cluster's clock is ahead", async (t) => {
  const cache = await connect(t);
  hearAnotherCluster(t, clusterNow() + 200);
  const id = new MessageId(messageHeaders(), Date.now(), 0);
  await Session.current().fork().run(async () => {
    await cache.set("message:berth", "cancelled");
    await assert.rejects(cache.set("message:berth", "held", { id }), { code: "STALE" });
  });
});

inSession("a message is stamped by the cluster's clock", async (t) => {
  const server = Date.now() + 3_600_000;
  hearAnotherCluster(t, server);
  assert.ok(stampOf(messageHeaders())[0] >= 1000 * (server - 1));
});
