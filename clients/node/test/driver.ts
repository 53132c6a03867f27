// This client's driver for the stories in clients/conformance, which describe its requests.
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { Client, type Handle, MessageId, middleware, Session, sessionOf, WaypointError } from "../src/index.js";

interface Step {
  op: string;
  key: string;
  keys: string[];
  value: string;
  ttlMs: number;
  url: string;
  group: string;
  revision?: number;
  headers: Record<string, string>;
  steps: Step[];
  sentMs: number;
  step: number;
}

const show = (...values: (Buffer | null)[]) => values.map((value) => value?.toString() ?? "nil").join(",");

async function row(url: string) {
  const [value = "", revision] = (await (await fetch(url)).text()).split(" ");
  if (!value) throw new WaypointError("NOROW", "the database has no such row");
  return { value, revision: Number(revision) };
}

async function page(url: string, keys: string[]) {
  const lines = (await (await fetch(url, { method: "POST", body: keys.join(" ") })).text()).split("\n").filter(Boolean);
  return new Map(lines.map((line) => line.split(" ")).map(([key = "", value = "", revision]) => [key, { value, revision: Number(revision) }]));
}

async function* rows(url: string, keys: string[], group: string) {
  const value = await (await fetch(url)).text();
  yield* keys.map((key) => ({ key, value, group }));
}

async function run(cache: Handle, { op, key, keys, value, ttlMs, url, group, revision, headers, steps, sentMs, step }: Step): Promise<string | void> {
  const options = { ttlMs: ttlMs || undefined };
  const id = sentMs ? new MessageId(headers, sentMs, step) : undefined;
  switch (op) {
    case "get":
      return show(await cache.get(key));
    case "mget":
      return show(...(await cache.mget(keys)));
    case "set":
      return cache.set(key, value, { ...options, id });
    case "del":
      return cache.del(key, { revision, id });
    case "atomic":
      return cache.atomic([...keys.map((key) => ({ key, value, ...options })), { key, value: null }], { id });
    case "row":
      return show(await cache.getOrLoadRow(key, (from) => row(`${url}/${from}`), { ...options, group }));
    case "page":
      return show(...(await cache.getOrLoadRows(keys, (from, missing) => page(`${url}/${from}`, missing), { ...options, group: (key) => key.split("@")[1] })));
    case "fallbacks":
      return String(cache.fallbacks);
    case "invalidate":
      return cache.invalidate(group);
    case "warm":
      return Object.values(await cache.warm(rows(url, keys, group), { ...options, ageMs: value === "primary" ? 0 : undefined })).join("/");
    case "load":
      return show(await cache.getOrLoad(key, async () => (await fetch(url)).text(), options));
    case "consume":
      return runAll(cache.using(Session.fromHeaders(headers)), steps);
    case "spread":
      return void (await Promise.all(keys.map((key) => cache.set(key, key + value))));
    case "call":
      return (await cache.fetch(url, { method: "POST", body: value })).text();
    default:
      throw new Error(`there is no step ${op}`);
  }
}

async function runAll(cache: Handle, steps: Step[]): Promise<string> {
  const results: string[] = [];
  for (const step of steps) results.push((await run(cache, step)) ?? "ok");
  return results.join(" ");
}

const caches = new Map<string, Client>();
const carry = middleware({ isEntryPoint: (request) => request.url === "/enter" });

const server = createServer((request, response) =>
  carry(request, response, async () => {
    const { cache: addrs, steps } = (await json(request)) as { cache: string[]; steps: Step[] };
    const results: string[] = [];
    try {
      const cache = caches.get(addrs.join()) ?? (await Client.connect(addrs[0] === "several" ? { addrs: addrs.slice(1), severalClusters: true } : { addrs }));
      caches.set(addrs.join(), cache);
      for (const step of steps) results.push((await run(cache.using(sessionOf(request)), step)) ?? "ok");
    } catch (error) {
      results.push(`!${error instanceof WaypointError ? (error.turnedAway ? "TURNEDAWAY" : error.code) : error}`);
    }
    response.end(results.join(" "));
  }),
).listen(0, "127.0.0.1", () => console.log(`http://127.0.0.1:${(server.address() as AddressInfo).port}`));
