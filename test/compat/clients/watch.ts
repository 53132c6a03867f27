// Watches KEY through ioredis in cluster mode, and later sets it in a transaction. Each line of input
// names a step, whose outcome it prints. The arguments are a node's HOST:PORT, and KEY.
import { createInterface } from "node:readline";
import { Cluster } from "ioredis";

const [addr = "", key = ""] = process.argv.slice(2);
let cluster: Cluster | undefined;
let slot = 0;
const nodeOfKey = () => cluster?.slots[slot]?.[0];

const steps: Record<string, () => Promise<unknown>> = {
  async watch() {
    cluster?.disconnect();
    cluster = new Cluster([`redis://${addr}`]).on("error", () => {});
    slot = await cluster.cluster("KEYSLOT", key);
    const node = nodeOfKey();
    await cluster.watch(key);
    return node === nodeOfKey() ? `at ${node}` : "it moved";
  },
  // ioredis does this by itself when another of its calls gets CLUSTERDOWN, or a connection closes.
  refresh: () => new Promise((done) => cluster?.refreshSlotsCache(done)).then(() => `at ${nodeOfKey()}`),
  exec: async () => JSON.stringify(await cluster?.multi().set(key, "ada").exec()),
};
for await (const step of createInterface({ input: process.stdin })) {
  console.log(await steps[step]?.().catch((error: unknown) => JSON.stringify(String(error))));
}
