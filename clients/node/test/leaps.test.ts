import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Clock, WriteId } from "../src/clock.js";
import { Client, type Handle, Session, type WaypointError } from "../src/index.js";
import { Route } from "../src/route.js";
import { expectFailure } from "./serve.js";

/**
 * Makes a write through a client that has yet to hear of a leap of the cluster's clocks, and holds it back until `meanwhile`
 * has ended. That gets the write's handle, and a client whose clock is right. It returns the write's outcome, and a reader.
 */
async function afterALeap(t: TestContext, leapMs: number, write: (cache: Handle) => Promise<void>, meanwhile: (cache: Handle, other: Client) => Promise<void>) {
  const connect = () => Client.connect({ addrs: JSON.parse(process.env.WAYPOINT_TEST!).east, timeoutMs: 60_000 });
  const [client, other] = [await connect(), await connect()];
  t.after(() => (client.close(), other.close()));
  const [now, { refused }, { best }] = [Object.getOwnPropertyDescriptor(Clock.prototype, "now")!.get!, WriteId.prototype, Route.prototype];
  const own = new WeakSet<Clock | Route>();
  let [begins, isOut, lagMs] = [true, true, leapMs];
  t.mock.getter(Clock.prototype, "now", function (this: Clock) {
    if (begins) own.add(this);
    return now.call(this) - (own.has(this) ? lagMs : 0);
  });
  t.mock.method(WriteId.prototype, "refused", function (this: WriteId, ...args: Parameters<WriteId["refused"]>) {
    lagMs = 0;
    return refused.apply(this, args);
  });
  // A copy that is sent for silence would leave the write in doubt, so each call keeps to one server.
  const [taken, { sent, failed }] = [new WeakSet<Route>(), Route.prototype];
  t.mock.method(Route.prototype, "sent", function (this: Route, ...args: Parameters<Route["sent"]>) {
    taken.add(this);
    return sent.apply(this, args);
  });
  t.mock.method(Route.prototype, "failed", function (this: Route, ...args: Parameters<Route["failed"]>) {
    taken.delete(this);
    return failed.apply(this, args);
  });
  t.mock.method(Route.prototype, "best", function (this: Route, time: number) {
    if (begins) own.add(this);
    return taken.has(this) || (isOut && own.has(this)) ? undefined : best.call(this, time);
  });
  const cache = client.using(new Session());
  const outcome = write(cache).then(() => "made", (error: WaypointError) => error.code);
  cache.session.export();
  begins = false;
  await meanwhile(cache, other);
  isOut = false;
  const reader = other.using(new Session());
  return { outcome: await outcome, reader: (await reader.sync(), reader) };
}

const callerWrites = (key: string) => (cache: Handle, other: Client) => other.using(cache.session.fork()).set(key, "later");

test("a write whose TTL the clocks have leapt over loses to its caller's next", async (t) => {
  const key = "leapt set";
  const { outcome, reader } = await afterALeap(t, 21_000, (cache) => cache.set(key, "given up", { ttlMs: 20_000 }), callerWrites(key));
  assert.deepEqual([outcome, String(await reader.get(key))], ["made", "later"]);
});

test("so does an atomic one, and its other values have their whole TTLs", async (t) => {
  const keys = ["leapt atomic", "leapt beside"];
  const write = (cache: Handle) => cache.atomic(keys.map((key) => ({ key, value: "given up", ttlMs: 20_000 })));
  const { outcome, reader } = await afterALeap(t, 21_000, write, callerWrites(keys[0]!));
  assert.deepEqual([outcome, ...(await reader.mget(keys)).map(String)], ["made", "later", "given up"]);
});

test("a write whose ID has grown too old fails once its response has ended", async (t) => {
  const key = "leapt response";
  const respond = (cache: Handle, other: Client) => (cache.session.unanswered.stopResending(), callerWrites(key)(cache, other));
  const { outcome, reader } = await afterALeap(t, 120_000, (cache) => cache.set(key, "given up"), respond);
  assert.deepEqual([outcome, String(await reader.get(key))], ["BADID", "later"]);
});

test("it fails too once its session has written its key", async (t) => {
  const key = "leapt session";
  const { outcome, reader } = await afterALeap(t, 120_000, (cache) => cache.set(key, "given up"), (cache, other) => other.using(cache.session).set(key, "later"));
  assert.deepEqual([outcome, String(await reader.get(key))], ["BADID", "later"]);
});

test("a write whose ID has grown too old loses to its callee's", async (t) => {
  const key = "leapt callee";
  const { reader } = await afterALeap(t, 120_000, (cache) => cache.set(key, "given up"), callerWrites(key));
  const value = String(await reader.get(key));
  await expectFailure(t, "its caller may yet await it, so it takes a new ID", { actual: "given up" }, () => assert.equal(value, "later"));
});

test("a TTL in a string grows by the leap, as a number does", async (t) => {
  const key = "leapt string";
  const { reader } = await afterALeap(t, 21_000, (cache) => cache.set(key, "v", { ttlMs: "20000" as unknown as number }), async () => {});
  assert.ok(Number(await reader.do(key, ["PTTL"])) < 21_000);
});
