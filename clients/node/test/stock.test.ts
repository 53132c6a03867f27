// Gives the same seeded requests to expressSessions and to express-session's own store, and compares what browsers get.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import type { IncomingMessage, ServerResponse } from "node:http";
import { createRequire } from "node:module";
import { test, type TestContext } from "node:test";
import { promisify } from "node:util";
import { expressSessions, FakeClient, middleware } from "../src/index.js";
import { serve } from "./serve.js";

const session = createRequire(new URL("../../../../test/compat/clients/", import.meta.url))("express-session");
const HOUR = 3_600_000;
/** No multiple of it is a cookie's age, so nothing ends just as it is asked for. */
const PAUSE = 25 * 60_000;
const SEEDS = Number(process.env.SEEDS ?? 16);

type Data = Record<string, unknown> & { cookie: { maxAge: number | null; expires: unknown } };
type Visit = IncomingMessage & { session?: Data | null };
type Handler = (request: IncomingMessage, response: ServerResponse, next: () => void) => void;

const calling = (method: string) => (request: Visit) => promisify(request.session![method] as () => void).call(request.session).catch(() => {});
const steps: Record<string, (request: Visit, value: string) => unknown> = {
  read: () => {},
  login: ({ session }, value) => (session!.user = value),
  add: ({ session }, value) => (session!.cart = [...((session!.cart as string[]) ?? []), `${value} é\u{1f6eb}`]),
  forget: ({ session }) => delete session!.user,
  remember: ({ session }, value) => ((session!.remembered = value), (session!.cookie.maxAge = 3 * HOUR)),
  brief: ({ session }, value) => ((session!.remembered = value), (session!.cookie.expires = false)),
  unset: (request) => (request.session = null),
  ...Object.fromEntries(["save", "reload", "regenerate", "destroy"].map((method) => [method, calling(method)])),
};

async function page(request: Visit, response: ServerResponse): Promise<void> {
  const [, value, shape, ...names] = request.url!.split("/");
  const before = JSON.stringify({ ...request.session, cookie: undefined });
  for (const name of names) if (request.session) await steps[name]!(request, value!);
  if (shape === "stream") response.write(" ");
  response.end(before);
}

/** Each browser's cookies, by name. */
type Jar = Map<string, { text: string; ends: number }>;

async function site(t: TestContext, handler: Handler) {
  const url = await serve(t, (request, response) => handler(request, response, () => void page(request, response)));
  const jars: Jar[] = [new Map(), new Map()];
  async function visit(browser: number, path: string): Promise<string> {
    const jar = jars[browser]!;
    const cookie = [...jar.values()].flatMap(({ text, ends }) => (ends > Date.now() ? text : [])).join("; ");
    const reply = await fetch(url + path, { headers: { cookie } });
    let login = "no cookie";
    for (const line of reply.headers.getSetCookie()) {
      const [text, name, expires] = [line.split(";")[0]!, line.split("=")[0]!, /Expires=([^;]+)/.exec(line)?.[1]];
      if (name === "connect.sid") login = `${jar.get(name)?.text === text ? "the same" : "a new"} cookie until ${expires}`;
      if (line.includes("Max-Age=0")) jar.delete(name);
      else jar.set(name, { text, ends: expires ? Date.parse(expires) : Infinity });
    }
    return `${reply.status} ${await reply.text()} ${login}`;
  }
  return { visit, copyJar: (from: number) => (jars[1 - from] = new Map(jars[from])) };
}

for (let seed = 0; seed < SEEDS; seed++) {
  test(`expressSessions answers as express-session's own store does, with seed ${seed}`, async (t) => {
    let [draws, now] = [0, Date.UTC(2030, 0)];
    const below = (n: number) => createHash("sha256").update(`${seed} ${draws++}`).digest().readUInt32LE() % n;
    t.mock.method(Date, "now", () => now);
    const [rolling, resave, saveUninitialized, destroys] = [1, 2, 4, 8].map((bit) => (seed & bit) !== 0);
    const options = { secret: "s", rolling, resave, saveUninitialized, unset: destroys ? "destroy" : "keep", cookie: { maxAge: HOUR } };
    const client = new FakeClient();
    t.after(() => client.close());
    const [carry, logins] = [middleware({ cache: client, isEntryPoint: () => true }), expressSessions<object, typeof session>(session, options)];
    const own = await site(t, (request, response, next) => carry(request, response, () => logins(request, response, next)));
    const stock = await site(t, session(options));
    const [names, story] = [Object.keys(steps), [] as string[]];
    for (let i = 0, last = 0; i < 60; i++) {
      const browser = below(4) === 0 ? 1 - last : last;
      if (browser !== last) client.settle(); // the other's cookies cover none of its writes
      if (below(3) === 0) (now += PAUSE), client.advance(PAUSE), story.push("pause");
      if (below(10) === 0) client.settle(), own.copyJar(browser), stock.copyJar(browser), story.push(`copy ${browser}`);
      const path = ["", i, below(4) === 0 ? "stream" : "whole", ...Array.from({ length: below(3) }, () => names[below(names.length)])].join("/");
      story.push(`${(last = browser)} ${path}`);
      const [got, want] = [await own.visit(browser, path), await stock.visit(browser, path)];
      assert.equal(got, want, `got ${got}, want ${want}, after ${story.join(", ")}`);
    }
  });
}
