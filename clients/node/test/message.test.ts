import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import { Client, FakeClient, MessageId, messageHeaders, Session } from "../src/index.js";
import { inSession } from "./serve.js";

inSession("two messages of one millisecond are two writes, in order", async () => {
  const cache = new FakeClient({ ambient: true });
  const [first, between, second] = [await cache.messageHeaders(), await cache.messageHeaders(), await cache.messageHeaders()];
  await cache.set("seat", "held", { id: new MessageId(first, 0) });
  await cache.del("seat", { id: new MessageId(between, 0) });
  await cache.set("seat", "held", { id: new MessageId(Object.entries(second).values(), 0) });
  assert.equal(String(await cache.get("seat")), "held");
});

inSession("the fake dates a message by its sending, and not its delivery", async () => {
  const [cache, sender] = [new FakeClient({ ambient: true }), new Session()];
  await cache.set("seat", "free");
  const [held, paid] = [await cache.using(sender).messageHeaders(), await cache.using(sender).messageHeaders()].map((headers) => new MessageId(headers, 0));
  await cache.set("seat", "held", { id: held! });
  await cache.set("seat", "paid", { id: paid! });
  await assert.rejects(cache.set("seat", "held", { id: held! }), { code: "STALE" });
});

inSession("in the fake, a late message loses to later writes and steps", async () => {
  const [cache, sender] = [new FakeClient({ ambient: true }), new Session()];
  const headers = await cache.using(sender).messageHeaders();
  await sender.run(() => cache.set("hold", "cancelled"));
  for (const [key, value, step] of [["hold", "held", 0], ["steps", "1", 1], ["steps", "0", 0]] as const) await cache.set(key, value, { id: new MessageId(headers, step) });
  assert.equal(String(await cache.get("hold")), "held");
  cache.settle();
  assert.deepEqual((await cache.mget(["hold", "steps"])).map(String), ["cancelled", "1"]);
});

async function connect(t: TestContext): Promise<Client> {
  const cache = await Client.connect({ ambient: true, addrs: JSON.parse(process.env.WAYPOINT_TEST!).east });
  t.after(() => cache.close());
  return cache;
}

for (const who of ["sender", "fork"]) {
  inSession(`a ${who}'s write beats the message before it, though the sender's clock is fast`, async (t) => {
    const now = Date.now;
    t.mock.method(Date, "now", () => now() + 3_600_000);
    const id = new MessageId(await (await connect(t)).messageHeaders(), 0);
    const cache = (await connect(t)).using(who === "fork" ? Session.current().fork() : Session.current());
    await cache.set(`message:${who}`, "cancelled");
    await assert.rejects(cache.set(`message:${who}`, "held", { id }), { code: "STALE" });
    await cache.set(`message:${who}:other`, "held", { id });
    assert.equal(String(await cache.mget([`message:${who}`, `message:${who}:other`])), "cancelled,held");
  });
}

inSession("an ID without a stamp, or with a timestamp, gets an error that says what to do", async () => {
  assert.throws(() => new MessageId(messageHeaders(), 0), { code: "BADID", message: /cache\.messageHeaders/ });
  assert.throws(() => new MessageId(messageHeaders(), Date.now()), { code: "INVALID", message: /no timestamp/ });
});
