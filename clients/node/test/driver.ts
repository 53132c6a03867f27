// This client's driver for the stories in clients/conformance, which describe its requests.
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { createInterface } from "node:readline";
import { Readable } from "node:stream";
import { json } from "node:stream/consumers";
import { Client, type ExpireOptions, FakeClient, type Handle, MessageId, middleware, Session, sessionOf, WaypointError } from "../src/index.js";

interface Step {
  op: string;
  key: string;
  keys: string[];
  value: string;
  args: string[];
  ttlMs: number;
  lagMs: number;
  waitMs?: number;
  absentMs?: number;
  url: string;
  group: string;
  revision?: number;
  headers: Record<string, string>;
  steps: Step[];
  step: number;
}

interface Program {
  cache: string[];
  steps: Step[];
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

async function rows(url: string, keys: string[]) {
  const value = await (await fetch(url)).text();
  return new Map(keys.map((key) => [key, { value }]));
}

function typedCall(cache: Handle, name: string, key: string, args: string[], options: { ttlMs?: number; id?: MessageId }): Promise<unknown> {
  const [a = "", b = ""] = args;
  const calls: Record<string, () => Promise<unknown>> = {
    do: () => cache.do(key, args, options),
    read: () => cache.read(key, args),
    eval: () => cache.eval(key, a, args.slice(1), options),
    setIfAbsent: () => cache.setIfAbsent(key, a, options),
    holdAll: () => cache.holdAll([key, ...args.slice(1)], a, options),
    setIfPresent: () => cache.setIfPresent(key, a, options),
    getOrSet: () => cache.getOrSet(key, a, options),
    compareAndSet: () => cache.compareAndSet(key, a, b, options),
    compareAndDel: () => cache.compareAndDel(key, a, options),
    getSet: () => cache.getSet(key, a, options),
    getDel: () => cache.getDel(key, options),
    incr: () => cache.incr(key, Number(a), options),
    expire: () => cache.expire(key, options.ttlMs!, { when: args[0] as ExpireOptions["when"] }),
    persist: () => cache.persist(key, options),
    hset: () => cache.hset(key, Object.fromEntries(args.flatMap((field, i) => (i % 2 ? [] : [[field, args[i + 1]!]]))), options),
    hsetIfAbsent: () => cache.hsetIfAbsent(key, a, b, options),
    hincr: () => cache.hincr(key, a, Number(b), options),
    hdel: () => cache.hdel(key, args, options),
    hget: () => cache.hget(key, a),
    hgetAll: () => cache.hgetAll(key),
    sadd: () => cache.sadd(key, args, options),
    srem: () => cache.srem(key, args, options),
    sismember: () => cache.sismember(key, a),
    smembers: () => cache.smembers(key),
  };
  return calls[name]!();
}

function showResult(result: unknown): string {
  if (result instanceof Map) return showResult(new Set([...result].map((pair) => pair.join(":"))));
  return String(result instanceof Set ? [...result].sort() : (result ?? "nil"));
}

async function run(cache: Handle, { op, key, keys, value, args, ttlMs, lagMs, waitMs, absentMs, url, group, revision, headers, steps, step }: Step): Promise<string | void> {
  const options = { ttlMs: ttlMs || undefined, waitMs, absentTtlMs: absentMs };
  const standbyLagMs = () => (lagMs < 0 ? Promise.reject(new Error("the standby is down")) : lagMs);
  const id = headers && ["set", "del", "atomic", "decide"].includes(op) ? new MessageId(headers, step) : undefined;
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
      return show(await cache.getOrLoadRow(key, (from) => row(`${url}/${from}`), { ...options, group, standbyLagMs }));
    case "page":
      return show(...(await cache.getOrLoadRows(keys, (from, missing) => page(`${url}/${from}`, missing), { ...options, standbyLagMs, group: (key) => key.split("@")[1] })));
    case "fallbacks":
      return String(cache.fallbacks);
    case "invalidate":
      return cache.invalidate(group);
    case "warm":
      return Object.values(await cache.warm(keys, (from, missing) => rows(`${url}/${from}`, missing), { ...options, group })).join("/");
    case "load":
      return show(await cache.getOrLoad(key, async () => (await fetch(url)).text(), options));
    case "consume":
      return runAll(cache.using(Session.fromHeaders(headers)), steps);
    case "spread":
      return void (await Promise.all(keys.map((key) => cache.set(key, key + value))));
    case "call":
      return (await cache.fetch(url, { method: "POST", body: value })).text();
    case "wait":
      return (await fetch(url)).text();
    case "decide":
      return showResult(await typedCall(cache, value, key, args, { ...options, id }));
    case "watch": {
      let begun: Promise<Response> | undefined;
      for await (const { kind } of cache.watch({ keys: keys ?? [], prefix: group })) {
        if (kind !== "progress" && show(await cache.get(key)) === value) break;
        await (begun ??= fetch(url));
      }
      return value;
    }
    case "sync":
      return cache.sync();
    case "publish":
      return Object.values(await cache.messageHeaders()).join(",");
    case "listen": {
      const results: string[] = [];
      for await (const _ of linesOf((await cache.fetch(url, { method: "POST", body: value })).body!)) results.push(await runAll(cache, steps));
      return results.join(" ");
    }
    case "upload":
      return (await cache.fetch(url, { method: "POST", body: resultsOf(cache, steps), duplex: "half" } as unknown as RequestInit)).text();
    default:
      throw new Error(`there is no step ${op}`);
  }
}

async function runAll(cache: Handle, steps: Step[]): Promise<string> {
  const results: string[] = [];
  for (const step of steps) results.push((await run(cache, step)) ?? "ok");
  return results.join(" ");
}

async function* resultsOf(cache: Handle, steps: Step[]): AsyncGenerator<Buffer> {
  for (const step of steps) yield Buffer.from(`${await runAll(cache, [step])}\n`);
}

const linesOf = (body: AsyncIterable<Uint8Array>) => createInterface({ input: Readable.from(body, { objectMode: false }) });

const caches = new Map<string, Client>();

async function connect(addrs: string[]): Promise<Client> {
  const [kind, ...rest] = addrs;
  if (kind !== "fake") return Client.connect(kind === "several" ? { addrs: rest, severalClusters: true } : kind === "patient" ? { addrs: rest, fallbackAfterMs: 5000 } : { addrs });
  const fake = new FakeClient();
  fake.define("return redis.call('DECRBY',KEYS[1],ARGV[1])", (call, args) => call("DECRBY", ...args));
  return fake;
}

async function runProgram({ cache: addrs, steps }: Program, request: IncomingMessage, response: ServerResponse): Promise<string> {
  const results: string[] = [];
  try {
    const cache = caches.get(addrs.join()) ?? (await connect(addrs));
    caches.set(addrs.join(), cache);
    const handle = cache.using(sessionOf(request));
    for (const step of steps) {
      if (step.op === "flush") response.write(`${results.splice(0).join(" ")}\n`);
      else results.push((await run(handle, step)) ?? "ok");
    }
  } catch (error) {
    results.push(`!${error instanceof WaypointError ? (error.turnedAway ? "TURNEDAWAY" : error.code) : error}`);
  }
  return results.join(" ");
}

async function answer(request: IncomingMessage, response: ServerResponse): Promise<string> {
  if (request.url !== "/lines") return runProgram((await json(request)) as Program, request, response);
  const results: string[] = [];
  for await (const line of linesOf(request)) results.push(await runProgram(JSON.parse(line), request, response));
  return results.join(" ");
}

const carry = middleware({ isEntryPoint: (request) => request.url === "/enter" });
const carryInDomain = middleware({ isEntryPoint: () => true, cookieDomain: "larkspur.test" });

const server = createServer((request, response) =>
  (request.url === "/domain" ? carryInDomain : carry)(request, response, () => answer(request, response).then((body) => response.end(body), () => response.destroy())),
).listen(0, "127.0.0.1", () => console.log(`http://127.0.0.1:${(server.address() as AddressInfo).port}`));
