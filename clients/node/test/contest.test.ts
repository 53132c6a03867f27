// The rule for leaving a starved machine, in made-up time.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Clock } from "../src/clock.js";
import type { Attempt } from "../src/connection.js";
import { Contests } from "../src/contest.js";
import { Delivery } from "../src/delivery.js";
import { Rations } from "../src/ration.js";
import { Route, Servers } from "../src/route.js";
import { Server } from "../src/server.js";

/** A caller of three servers, once a millisecond. It gives each one's share of the second half of 40 s. */
function caller(): (...timesMs: number[]) => number[] {
  const servers = [0, 1, 2].map((place) => ({ place }));
  const contests = new Contests(() => servers);
  let now = 0;
  return (...timesMs) => {
    const shares = [0, 0, 0];
    for (const end = now + 40_000; now < end; now++) {
      const side = contests.sideFor();
      const { place } = side?.server ?? contests.chosen ?? servers[0]!;
      contests.note(side, timesMs[place]!, false, now);
      if (end - now <= 20_000) shares[place]! += 1 / 20_000;
    }
    return shares;
  };
}

test("a server is kept while it is quick, or the others are nearly as slow", () => {
  const shares = caller();
  assert.deepEqual(shares(40, 1, 1).slice(1), [0, 0]);
  assert.ok(shares(100, 90, 90)[0]! > 0.9);
});

test("a slow server is left for one that is quick, until it recovers", () => {
  const shares = caller();
  assert.ok(shares(100, 100, 30)[2]! > 0.9);
  assert.deepEqual(shares(30, 30, 30).slice(1), [0, 0]);
});

test("only a first attempt goes to the preferred server, and only if that is sound", () => {
  const servers = new Servers(["a:1", "b:1"], (addr) => new Server(addr, {}, false));
  const [first, second] = servers.home as [Server, Server];
  const route = new Route(servers, true, undefined, second);
  assert.equal(route.best(0), second);
  route.sent(second);
  assert.equal(route.best(0), first);
  second.health.rest();
  assert.equal(new Route(servers, true, undefined, second).best(0), first);
});

test("an answer that is read in the same turn as the timeout counts", async (t) => {
  const servers = new Servers(["a:1"], (addr) => new Server(addr, {}, false));
  const attempt = { sent: 0, tokenWaitMs: 0, connection: { release() {} } } as unknown as Attempt;
  t.mock.method(Server.prototype, "send", () => attempt);
  setTimeout(setImmediate, 0, () => (attempt.reply = "OK"));
  const delivery = new Delivery({ name: "PING", args: [], deadline: 0 }, new Route(servers, true), new Clock(), new Rations(), { retries: 0, failures: {} });
  assert.equal((await delivery.run()).reply, "OK");
});
