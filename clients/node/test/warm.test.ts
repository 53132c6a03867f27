import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { FakeClient, Session } from "../src/index.js";
import type { Backend } from "../src/region.js";
import { seal } from "../src/token.js";
import { type Row, Warmer } from "../src/warm.js";

test("warming has deletes kept, and lets no two rows of a key race", async () => {
  const events: string[] = [];
  const region: Backend = {
    now: Date.now(),
    stats: { retries: 0, failures: {} },
    close() {},
    async run(name, [key, value]) {
      if (name === "WP.RETAIN") events.push(`retain ${key}`);
      if (key !== "fare") return "token";
      events.push(`send ${value}`);
      await sleep(5);
      events.push(`answer ${value}`);
      return "token";
    },
  };
  function* rows(): Generator<Row> {
    const fare = (revision: number) => ({ key: "fare", value: String(revision), revision });
    events.push("read");
    yield* [fare(1), fare(3), fare(2), { key: "fills the batch", value: Buffer.alloc(1 << 20) }, fare(4)];
  }
  const totals = await new Warmer({ region, token: "new", expiry: [], merge: async () => {} }, {}).run(rows());
  assert.deepEqual(totals, { cached: 3, skipped: 2 });
  assert.deepEqual(events, ["retain STANDBY", "read", "send 3", "answer 3", "send 4", "answer 4"]);
});

test("warming checks its age, and a grouped row's own value", async () => {
  const cache = new FakeClient({ ambient: true });
  await new Session().run(async () => {
    await assert.rejects(cache.warm([], { ageMs: "5" as unknown as number }), { code: "INVALID" });
    await assert.rejects(cache.warm([{ key: "fare", value: ["399"] as unknown as string, group: "g" }], { ageMs: 1 }), { code: "INVALID" });
  });
});

test("a token that leads the servers' time does not date the rows, however late they answer", async () => {
  const [nowMs, body] = [1e12, Buffer.alloc(12)];
  body.writeBigUInt64LE(BigInt(1000 * (nowMs + 200)) << 8n, 4);
  let datedMs = Infinity;
  const region: Backend = {
    now: nowMs + 100,
    stats: { retries: 0, failures: {} },
    close() {},
    async run(name, args) {
      if (name === "WP.FILL") datedMs = Number(String(args[3]).slice(1)) / 1000;
      return name === "TIME" ? [Buffer.from(String(nowMs / 1000)), Buffer.from("150000")] : "token";
    },
  };
  await new Warmer({ region, token: seal(body), expiry: [], merge: async () => {} }, { ageMs: 0 }).run([{ key: "fare", value: "399" }]);
  assert.ok(datedMs <= region.now - 40, `the row is dated ${region.now - datedMs} ms before its pull`);
});
