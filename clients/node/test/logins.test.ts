// expressSessions on a fake, which shows a request only the writes that its cookies cover.
import assert from "node:assert/strict";
import { once } from "node:events";
import type { ServerResponse } from "node:http";
import { createRequire } from "node:module";
import { test, type TestContext } from "node:test";
import { promisify } from "node:util";
import { Client, expressSessions, FakeClient, middleware } from "../src/index.js";
import { expectFailure, serve, signal } from "./serve.js";

const session = createRequire(new URL("../../../../test/compat/clients/", import.meta.url))("express-session");
const HOUR = 3_600_000;

interface Data {
  user?: string;
  cart?: string;
  cookie: { expires: unknown; maxAge: number };
  save(done: () => void): void;
  destroy(done: () => void): void;
  regenerate(done: () => void): void;
}
type Page = (request: { session: Data }, response: ServerResponse) => unknown;

const call = (data: Data, method: "save" | "destroy" | "regenerate") => promisify(data[method]).call(data);
const common: Record<string, Page> = {
  "/login": ({ session }) => (session.user = "ada"),
  "/logout": ({ session }) => call(session, "destroy"),
  "/me": ({ session }, response) => response.end([session.user ?? "nobody", session.cart].join(" ").trim()),
};

async function site(t: TestContext, options: object, pages: Record<string, Page> = {}, lifeMs?: number, client = new FakeClient()) {
  t.after(() => client.close());
  const carry = middleware({ cache: client, isEntryPoint: () => true });
  const logins = expressSessions<object, typeof session>(session, { secret: "s", resave: false, saveUninitialized: false, cookie: { maxAge: HOUR }, ...options }, { lifeMs });
  const url = await serve(t, (request, response) =>
    carry(request, response, () => logins(request, response, async () => (await { ...common, ...pages }[request.url!]!(request as never, response), response.end()))),
  );
  const visit = async (path: string, cookies = jar) => {
    const reply = await fetch(url + path, { headers: { cookie: [...cookies.values()].join("; ") } });
    for (const cookie of reply.headers.getSetCookie()) if (!cookie.includes("Max-Age=0")) cookies.set(cookie.split("=")[0]!, cookie.split(";")[0]!);
    return reply.text();
  };
  const jar = new Map<string, string>();
  return { client, visit, jar };
}

test("a login whose cookie lasts until the browser closes is stored", async (t) => {
  const { visit } = await site(t, {}, { "/brief": ({ session }) => ((session.user = "ada"), (session.cookie.expires = false)) });
  await visit("/brief");
  assert.equal(await visit("/me"), "ada");
});

test("a session that its handler saves lasts as long as the renewed cookie", async (t) => {
  const { client, visit } = await site(t, {}, { "/save": ({ session }) => ((session.cart = "12A"), call(session, "save")) });
  await visit("/login");
  const now = Date.now;
  t.mock.method(Date, "now", () => now() + 0.75 * HOUR);
  client.advance(0.75 * HOUR);
  await visit("/save");
  client.advance(0.75 * HOUR);
  assert.equal(await visit("/me"), "ada 12A");
});

for (const [streams, isNew] of [[false, false], [false, true], [true, false]]) {
  test(`a ${isNew ? "new" : "used"} login whose maxAge is raised after its save lasts that long${streams ? ", in a stream" : ""}`, async (t) => {
    const remember: Page = async (request, response) => {
      Object.assign(request.session, { user: "ada", cart: "12A" });
      await call(request.session, "save");
      request.session.cookie.maxAge = 3 * HOUR;
      if (streams) response.write("remembered");
    };
    const { client, visit } = await site(t, {}, { "/remember": remember });
    if (!isNew) await visit("/login");
    await visit("/remember");
    client.advance(2 * HOUR);
    assert.equal(await visit("/me"), "ada 12A");
  });
}

test("a login ends with the life that it was given, whatever its cookie's age", async (t) => {
  const { client, visit } = await site(t, {}, { "/remember": ({ session }) => ((session.cart = "12A"), (session.cookie.maxAge = 3 * HOUR)) }, HOUR / 2);
  await visit("/login");
  await visit("/remember");
  assert.equal(await visit("/me"), "ada 12A");
  client.advance(0.75 * HOUR);
  assert.equal(await visit("/me"), "nobody");
});

test("a login whose maxAge is raised past 30 days lasts that long", async (t) => {
  const DAY = 24 * HOUR;
  const { client, visit } = await site(t, {}, { "/remember": ({ session }) => ((session.cart = "12A"), (session.cookie.maxAge = 90 * DAY)) });
  await visit("/login");
  await visit("/remember");
  client.settle();
  client.advance(29 * DAY);
  const before = await visit("/me");
  client.advance(2 * DAY);
  assert.deepEqual([before, await visit("/me")], ["ada 12A", "ada 12A"]);
});

for (const saves of [false, true]) {
  test(`a long request that ${saves ? "saves" : "touches"} a session does not bring it back once it has ended`, async (t) => {
    const [loaded, over] = [signal(), signal()];
    const { client, visit } = await site(t, { rolling: true }, { "/poll": async ({ session }) => (loaded.resolve(), await over.promise, saves && (session.cart = "12A")) });
    await visit("/login");
    const poll = visit("/poll");
    await loaded.promise;
    client.advance(2 * HOUR);
    await visit("/logout", new Map()); // the browser has dropped its cookies
    over.resolve();
    await poll;
    assert.equal(await visit("/me"), "nobody");
  });
}

test("a touch keeps what another request has saved meanwhile", async (t) => {
  const [loaded, over] = [signal(), signal()];
  const { client, visit } = await site(t, { rolling: true }, { "/poll": () => (loaded.resolve(), over.promise), "/add": ({ session }) => (session.cart = "12A") });
  await visit("/login");
  const poll = visit("/poll");
  await loaded.promise.then(() => visit("/add"));
  client.settle();
  over.resolve();
  await poll;
  assert.equal(await visit("/me"), "ada 12A");
});

test("a touch undoes no save that it cannot see, and keeps the session alive", async (t) => {
  const { client, visit, jar } = await site(t, { rolling: true }, { "/add": ({ session }) => (session.cart = "12A") });
  await visit("/login");
  const overlapping = new Map(jar);
  await visit("/add");
  assert.equal(await visit("/me", overlapping), "ada");
  client.settle();
  for (let i = 0; i < 3; i++) {
    assert.equal(await visit("/me"), "ada 12A");
    client.advance(0.75 * HOUR);
  }
  client.advance(0.5 * HOUR);
  assert.equal(await visit("/me"), "nobody");
});

test("a touch brings back no older data once a save that it missed has expired", async (t) => {
  const { client, visit, jar } = await site(t, { rolling: true }, { "/leave": ({ session }) => ((session.cart = "12A"), delete session.user) });
  await visit("/login");
  const cutOff = new Map(jar);
  await visit("/leave");
  client.advance(0.5 * HOUR);
  assert.equal(await visit("/me", cutOff), "ada");
  client.settle();
  client.advance(0.75 * HOUR);
  assert.equal(await visit("/me"), "nobody");
});

test("a save by a route that is not rolling ends a touch's copy", async (t) => {
  const { client, visit, jar } = await site(t, { rolling: true });
  const other = await site(t, {}, { "/leave": ({ session }) => (delete session.user, (session.cookie.maxAge = HOUR / 4)) }, undefined, client);
  await visit("/login");
  await visit("/me");
  await other.visit("/leave", jar);
  client.advance(HOUR / 2);
  assert.equal(await visit("/me"), "nobody");
});

test("a later request lengthens a login whose home was out of reach", async (t) => {
  const DAY = 24 * HOUR;
  const { client, visit } = await site(t, {}, { "/remember": ({ session }) => ((session.cart = "12A"), (session.cookie.maxAge = 90 * DAY)) });
  t.mock.method(process, "emitWarning", () => {});
  const cut = t.mock.method(Client.prototype, "do", () => Promise.reject(new Error("the home is out of reach")));
  await visit("/login");
  await visit("/remember");
  cut.mock.restore();
  for (const days of [0, 29, 2, 58]) {
    client.settle();
    client.advance(days * DAY);
    assert.equal(await visit("/me"), "ada 12A");
  }
});

test("a login whose home was out of reach is lengthened without a later request", async (t) => {
  const DAY = 24 * HOUR;
  const { client, visit } = await site(t, {}, { "/remember": ({ session }) => ((session.cart = "12A"), (session.cookie.maxAge = 90 * DAY)) });
  t.mock.method(process, "emitWarning", () => {});
  const cut = t.mock.method(Client.prototype, "do", () => Promise.reject(new Error("the home is out of reach")));
  await visit("/login");
  await visit("/remember");
  cut.mock.restore();
  client.settle();
  client.advance(31 * DAY);
  const user = await visit("/me");
  await expectFailure(t, "only a request tries again", { actual: "nobody" }, () => assert.equal(user, "ada 12A"));
});

test("a save that raises maxAge past 30 days does not wait for the home", async (t) => {
  const { visit } = await site(t, {}, { "/remember": ({ session }) => ((session.cart = "12A"), (session.cookie.maxAge = 90 * 24 * HOUR)) });
  t.mock.method(Client.prototype, "do", () => new Promise(() => {}));
  await visit("/login");
  await visit("/remember");
  assert.equal(await visit("/me"), "ada 12A");
});

test("a logout ends a session that its region does not see", async (t) => {
  const { client, visit, jar } = await site(t, {});
  await visit("/login");
  await visit("/logout", new Map([...jar].filter(([name]) => name === "connect.sid")));
  client.settle();
  assert.equal(await visit("/me"), "nobody");
});

const changes: Record<string, [user: string, change: Page]> = {
  "a session that is unset": ["nobody", (request) => Reflect.set(request, "session", null)],
  "a session that is deleted": ["nobody", (request) => Reflect.deleteProperty(request, "session")],
  "a new ID for the same data": ["ada", async (request) => (await call(request.session, "regenerate"), (request.session.user = "ada"))],
};
for (const [name, [user, change]] of Object.entries(changes)) {
  test(`a file does not overtake ${name}`, async (t) => {
    const sendFile: Page = async (request, response) => (await change(request, response), response.setHeader("content-length", 4).write("done"), once(response, "close"));
    const { visit } = await site(t, { unset: "destroy" }, { "/file": sendFile });
    await visit("/login");
    assert.deepEqual([await visit("/file"), await visit("/me")], ["done", user]);
  });
}
