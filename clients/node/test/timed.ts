// This client's load for the fault suite, whose clients_test.go describes the plan and the output.
import { AsyncLocalStorage } from "node:async_hooks";
import { setTimeout as sleep } from "node:timers/promises";
import { type Call, Client, Session } from "../src/index.js";

interface Load {
  name: string;
  client: number;
  addrs: string[];
  callers: number;
  key: string;
  token: string;
  setBytes: number;
  pauseMs: number;
}

const loadName = new AsyncLocalStorage<string>();
const nanos = (ms: number) => Math.round(ms * 1e6);

function trace({ start, waitedMs, attempts, error }: Call): void {
  const times = { start: nanos(performance.timeOrigin + start), took: nanos(performance.now() - start), waited: nanos(waitedMs) };
  console.log(JSON.stringify({ load: loadName.getStore(), attempts, error: String(error ?? ""), ...times }));
}

async function callForever(cache: Client, { key, token, setBytes, pauseMs }: Load): Promise<void> {
  const value = Buffer.alloc(setBytes, "v");
  for (;;) {
    const handle = cache.using(Session.import(token || "new"));
    await (setBytes > 0 ? handle.set(key, value) : handle.get(key)).catch(() => {}); // the trace reports it
    await sleep(pauseMs);
  }
}

const plan = JSON.parse(process.argv[2]!) as Load[];
const caches = new Map<number, Client>();
for (const { client, addrs } of plan) caches.set(client, caches.get(client) ?? (await Client.connect({ addrs, trace })));
for (const load of plan) {
  for (let i = 0; i < load.callers; i++) void loadName.run(load.name, () => callForever(caches.get(load.client)!, load));
}
