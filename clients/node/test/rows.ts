import assert from "node:assert/strict";
import type { Client, Source } from "../src/index.js";

/** Changes rows through one client and loads them through another, from a database whose standby is stuck. */
export async function rowStory(writer: Client, reader: Client): Promise<void> {
  const primary = { value: "new", revision: 2n ** 60n + 1n };
  const standby = { value: "old", revision: 2n ** 60n };
  const load = async (from: Source) => (from === "primary" ? primary : standby);
  const read = async (key: string, group?: string) => String(await reader.getOrLoadRow(key, load, { standbyLagMs: () => 0, ...(group && { group }) }));

  await writer.del("repriced", { revision: primary.revision });
  await assert.rejects(reader.getOrLoadRow("repriced", async () => standby), { code: "STALE" });
  assert.equal(await read("repriced"), "new");
  await assert.rejects(writer.del("repriced", { revision: 0.5 }), { code: "INVALID" });

  const rows = async (_: Source, keys: string[]) => {
    if (keys.includes("warm:0")) await writer.del("warm:0");
    if (keys.includes("during")) await writer.invalidate("during");
    return new Map(keys.filter((key) => key !== "warm:1").map((key) => [key, { value: "warm" }]));
  };
  const keys = [...Array.from({ length: 1000 }, (_, i) => `warm:${i}`), "during", "after"];
  assert.deepEqual(await writer.warm(keys, rows, { group: (key) => (key.startsWith("warm:") ? undefined : key) }), { cached: 1001, skipped: 1 });
  assert.deepEqual((await reader.mget(["warm:0", "warm:999"])).map(String), ["null", "warm"]);
  assert.deepEqual([await read("during", "during"), await read("after", "after")], ["new", "warm"]);
  await writer.invalidate("after");
  assert.equal(await read("after", "after"), "new");
  assert.equal(String(await reader.getOrLoadRow("after", () => assert.fail("loaded twice"), { group: "after" })), "new");
}
