import assert from "node:assert/strict";
import { AsyncResource } from "node:async_hooks";
import { once } from "node:events";
import { test } from "node:test";
import { setImmediate as later } from "node:timers/promises";
import { FakeClient, Session } from "../src/index.js";
import { service, signal } from "./serve.js";

const client = new FakeClient({ ambient: true });
const ENDED = { code: "NOSESSION", message: /has ended/ };
/** Returns a read in the async context of this call, as a worker that was started here would make. */
const startWorker = () => AsyncResource.bind(() => client.get("fare"));

test("an ambient session ends with its task", async () => {
  const session = new Session();
  await assert.rejects(session.run(startWorker), ENDED);
  const worker = await session.run(async () => {
    const read = startWorker();
    await client.set("fare", "399");
    assert.equal(String(await read()), "399");
    return read;
  });
  await assert.rejects(worker, ENDED);
  assert.equal(String(await session.run(() => client.get("fare"))), "399");
});

test("an ambient session ends with its response", async (t) => {
  const closed = signal();
  let worker = startWorker();
  const url = await service(t, client, async (_, response) => {
    worker = startWorker();
    await client.set("fare", "399");
    await once(response.end(await worker()), "close");
    closed.resolve();
  });
  assert.equal(await (await fetch(url)).text(), "399");
  await closed.promise.then(later);
  await assert.rejects(worker, ENDED);
});

test("a handle ignores the ambient session", () =>
  new Session().run(async () => {
    const handle = client.using(new Session());
    await handle.getOrLoadRows(["a", "b", "c"], async (_, keys) => new Map(keys.map((key) => [key, { value: key, revision: 1 }])));
    assert.deepEqual([String(await handle.mget(["a", "b", "c"])), Session.current().export()], ["a,b,c", "new"]);
  }));

test("a queue's job has the ambient session of whoever runs it, unless it is bound or has a handle", async () => {
  const jobs = await new Session().run(async () => {
    await client.set("seat", "12A");
    const [read, handle] = [() => client.get("seat"), client.using(Session.current())];
    const queued = [read, AsyncResource.bind(read), () => handle.get("seat")];
    return new Session().run(() => Promise.all(queued.map((job) => job())));
  });
  assert.deepEqual(jobs.map(String), ["null", "12A", "12A"]);
});
