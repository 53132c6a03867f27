import assert from "node:assert/strict";
import { Clock } from "../src/clock.js";
import { FakeClient, MESSAGE_HEADER, MessageId, messageHeaders } from "../src/index.js";
import { inSession } from "./serve.js";

const stampOf = (headers: Record<string, string>) => String(headers[MESSAGE_HEADER]).split("-").map(Number) as [number, number];

inSession("two messages of one millisecond are two writes, in order", async () => {
  const [cache, sent] = [new FakeClient(), Date.now() + 60_000];
  const [first, second] = [messageHeaders(), messageHeaders()];
  assert.ok(stampOf(first)[0] < stampOf(second)[0] && stampOf(first)[1] < stampOf(second)[1]);
  await cache.set("seat", "held", { id: new MessageId(first, sent, 0) });
  await cache.del("seat");
  await cache.set("seat", "held", { id: new MessageId(Object.entries(second).values(), sent, 0) });
  assert.equal(String(await cache.get("seat")), "held");
});

inSession("a message is stamped by the cluster's clock", async () => {
  const server = Date.now() + 3_600_000;
  new Clock().follow(server, performance.now());
  assert.ok(stampOf(messageHeaders())[0] >= 1000 * (server - 1));
});
