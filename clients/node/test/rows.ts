import assert from "node:assert/strict";
import type { Client, Source } from "../src/index.js";

/** Changes rows through one client and loads them through another, from a database whose standby is stuck. */
export async function rowStory(writer: Client, reader: Client): Promise<void> {
  const primary = { value: "new", revision: 2n ** 60n + 1n };
  const standby = { value: "old", revision: 2n ** 60n };
  const load = async (from: Source) => (from === "primary" ? primary : standby);
  const read = async (key: string, group?: string) => String(await reader.getOrLoadRow(key, load, group ? { group } : {}));

  await writer.del("repriced", { revision: primary.revision });
  await assert.rejects(reader.getOrLoadRow("repriced", async () => standby), { code: "STALE" });
  assert.equal(await read("repriced"), "new");
  await assert.rejects(writer.del("repriced", { revision: 0.5 }), { code: "INVALID" });

  async function* rows() {
    await writer.del("warm:0");
    await writer.invalidate("during");
    for (let i = 0; i < 1000; i++) yield { key: `warm:${i}`, value: "warm" };
    for (const group of ["during", "after"]) yield { key: group, value: "warm", group };
  }
  assert.deepEqual(await writer.warm(rows()), { cached: 1000, skipped: 2 });
  assert.deepEqual((await reader.mget(["warm:0", "warm:999"])).map(String), ["null", "warm"]);
  assert.deepEqual([await read("during", "during"), await read("after", "after")], ["new", "warm"]);
  await writer.invalidate("after");
  assert.equal(await read("after", "after"), "new");
  assert.equal(String(await reader.getOrLoadRow("after", () => assert.fail("loaded twice"), { group: "after" })), "new");
}
