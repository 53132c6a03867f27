// Streams beside writes that cannot reach the cache.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Client, Session, WaypointError } from "../src/index.js";
import { Outlet } from "../src/outlet.js";
import type { Backend } from "../src/region.js";
import { Route } from "../src/route.js";
import { expectFailure } from "./serve.js";

/** Opens a stream, and then puts every server out of reach. */
async function streamInAnOutage(t: TestContext) {
  const client = await Client.connect({ addrs: JSON.parse(process.env.WAYPOINT_TEST!).east, timeoutMs: 60_000 });
  t.after(() => client.close());
  const [cache, region] = [client.using(new Session()), Reflect.get(client, "region") as Required<Backend>];
  await cache.set("progress", "0");
  await region.run("WP.PIN", ["new"]); // so it surely has its mark
  const outlet = new Outlet(cache.session);
  t.mock.method(Route.prototype, "best", () => undefined);
  t.mock.method(region, "deadline", () => performance.now() + 20);
  const fails = (write: Promise<void>) => assert.rejects(write, { code: "UNAVAILABLE" });
  return { client, cache, region, outlet, fails };
}

test("a stream outlasts writes that no server can have", async (t) => {
  const { cache, outlet, fails } = await streamInAnOutage(t);
  const writes = ["1", "2"].map((value) => fails(cache.set("progress", value)));
  await Promise.all([outlet.cover(), ...writes]);
  await fails(cache.set("progress", "3"));
  assert.equal(outlet.cover(), undefined);
});

test("a stream does not outlast a write that may land, whether its own or a callee's", async (t) => {
  const { client, cache, region, outlet, fails } = await streamInAnOutage(t);
  const other = client.using(cache.session.fork());
  const [relay, { run }] = [new Outlet(other.session), region];
  t.mock.method(region, "run", (...args: Parameters<Backend["run"]>) =>
    args[1][1] === "lost" ? Promise.reject(new WaypointError("UNAVAILABLE", "it did not answer in time")) : run.apply(region, args),
  );
  const lost = fails(cache.set("progress", "lost"));
  await Promise.all([fails(outlet.cover()!), lost]);
  other.session.merge(cache.session.export());
  const unsent = fails(other.set("progress", "unsent"));
  await Promise.all([fails(relay.cover()!), unsent]);
});

test("a stream does not wait for a write that has yet to find a server", async (t) => {
  const { cache, outlet, fails } = await streamInAnOutage(t);
  const [write, wait] = [fails(cache.set("progress", "1")), outlet.cover()];
  await Promise.all([write, wait]);
  await expectFailure(t, "the write may yet leave, and must lose to the receiver's next", { actual: true }, () => assert.equal(wait !== undefined, false));
});
