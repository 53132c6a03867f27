// These tests run against the real cluster that node_test.go describes in WAYPOINT_TEST.
import assert from "node:assert/strict";
import { after, type TestContext } from "node:test";
import { type Call, Client, Session } from "../src/index.js";
import { relayTo } from "./relay.js";
import { inSession } from "./serve.js";
import { neverGiveUp, neverHedge } from "./timers.js";

const setup = JSON.parse(process.env.WAYPOINT_TEST ?? assert.fail("run these tests with npm test")) as { east: string[]; west: string };
const east = await Client.connect({ ambient: true, addrs: setup.east.slice(1) });
after(() => east.close());

/** Connects to the west through a relay. The next WP.GETs get the `script`'s answers, and one without a reply hangs up. */
async function relayed(t: TestContext, trace?: (call: Call) => void) {
  neverHedge(t);
  neverGiveUp(t);
  const [script, sent]: [string[], string[]] = [[], []];
  const addr = await relayTo(t, setup.west, (name) => {
    sent.push(name);
    return name === "WP.GET" ? script.shift() : undefined;
  });
  const west = await Client.connect({ ambient: true, addrs: [addr], trace });
  t.after(() => west.close());
  return { west, script, sent };
}

/** Pipelines reads, and refusals among them, until several reads have overtaken their writes. */
async function overtake(west: Client, calls: Call[]): Promise<void> {
  const keys = Array.from({ length: 20 }, (_, i) => `waits:${i}`);
  do {
    calls.length = 0;
    await east.atomic(keys.map((key, i) => ({ key, value: `WAITED ${i}` })));
    await Promise.all(
      keys.map(async (key, i) => {
        const refused = assert.rejects(Session.import("junk").run(() => west.get(key)), { code: "BADTOKEN" });
        assert.equal(String(await west.get(key)), `WAITED ${i}`);
        await refused;
      }),
    );
  } while (calls.filter((call) => call.tokenWaitMs > 0).length < 2);
}

inSession("waits shift no reply, in a pipeline, before a refusal or over a lost connection", async (t) => {
  const calls: Call[] = [];
  const { west, script } = await relayed(t, (call) => calls.push(call));
  await overtake(west, calls);
  script.push("+WAITED 7000\r\n-TRYAGAIN not yet\r\n", "+WAITED 8000\r\n");
  assert.equal(await new Session().run(() => west.get("waits:absent")), null);
  assert.deepEqual([script, calls.at(-1)?.tokenWaitMs], [[], 7]); // the refused attempt's
  assert.ok(calls.at(-1)!.attempts >= 3 && calls.at(-1)!.waitedMs >= 7);
  await overtake(west, calls); // so the new connection has asked too

  script.push("+WAITED 1500\r\n*2\r\n$3\r\nnew\r\n$1\r\nv\r\n");
  assert.equal(String(await new Session().run(() => west.get("k"))), "v");
  assert.equal(calls.at(-1)?.tokenWaitMs, 1.5);
});

inSession("a client without a trace asks for no waits", async (t) => {
  const { west, sent } = await relayed(t);
  await west.get("k");
  assert.match(sent.join(""), /WP\.GET/);
  assert.doesNotMatch(sent.join(""), /WP\.WAITS/);
});
