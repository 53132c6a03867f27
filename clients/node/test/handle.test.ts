// No client in this file has the option `ambient`.
import assert from "node:assert/strict";
import { AsyncResource } from "node:async_hooks";
import { spawn } from "node:child_process";
import { EventEmitter, once } from "node:events";
import type { IncomingMessage } from "node:http";
import { type AddressInfo, connect, createServer } from "node:net";
import { test, type TestContext } from "node:test";
import { Worker } from "node:worker_threads";
import { FakeClient, messageHeaders, middleware, Session, sessionFetch, sessionOf } from "../src/index.js";
import { serve, service, signal } from "./serve.js";

test("a call that names no session gets an error that names the option", async (t) => {
  const [client, carry] = [new FakeClient(), middleware({ isEntryPoint: () => true })];
  const uses = [() => client.get("k"), () => client.getOrLoad("k", async () => "v"), () => sessionFetch(client)(url), Session.current, () => messageHeaders()];
  const refuseAll = () => Promise.all(uses.map((use) => assert.rejects(async () => use(), { code: "NOSESSION", message: /ambient: true/ })));
  const url: string = await serve(t, (request, response) => carry(request, response, () => refuseAll().then(() => "refused", String).then((got) => response.end(got))));
  await new Session().run(refuseAll);
  assert.equal(await (await fetch(url)).text(), "refused");
  assert.throws(() => client.using("new" as never), { code: "INVALID" });
  assert.throws(() => sessionOf({} as IncomingMessage), { code: "NOSESSION" });
});

type Query = (callback: () => void) => unknown;

/** Each opens a channel to something that echoes. The port is a server's. */
const channels: Record<string, (t: TestContext, port: number) => Query> = {
  queue: () => setImmediate,
  socket: (t, port) => {
    const socket = connect(port, "127.0.0.1");
    t.after(() => socket.destroy());
    return (callback) => socket.once("data", callback).write("query");
  },
  "forked worker": (t) => {
    const child = spawn(process.execPath, ["-e", "process.on('message', (job) => process.send(job))"], { stdio: ["ignore", "ignore", "ignore", "ipc"] });
    t.after(() => child.kill());
    return (callback) => child.once("message", callback).send("query");
  },
  "worker thread": (t) => {
    const worker = new Worker("const { parentPort: port } = require('worker_threads'); port.on('message', (job) => port.postMessage(job))", { eval: true });
    t.after(() => worker.terminate());
    return (callback) => worker.once("message", callback).postMessage("query");
  },
};

async function echoPort(t: TestContext): Promise<number> {
  const echo = createServer((socket) => socket.pipe(socket)).listen(0, "127.0.0.1");
  await once(echo, "listening");
  t.after(() => echo.close());
  return (echo.address() as AddressInfo).port;
}

for (const [what, open] of Object.entries(channels)) {
  test(`a callback from a shared ${what} reads and writes in its own request's session`, async (t) => {
    const [client, port, opened, released] = [new FakeClient(), await echoPort(t), signal(), signal()];
    let query: Query;
    const url = await service(t, client, async ({ url, cache }, response) => {
      if (url === "/opener") {
        await cache.set("opener's", "seen");
        query = AsyncResource.bind(open(t, port));
        query(opened.resolve);
        return released.promise.then(() => response.end());
      }
      const job = () => cache.set(`${url}:charge`, "paid").then(() => cache.get(`${url}:fare`));
      if (url!.endsWith("stream")) response.flushHeaders();
      if (url!.endsWith("promise")) return response.end(await new Promise<unknown>((resolve) => query(() => resolve(job()))));
      return query(async () => response.end(await job()));
    });
    const opener = client.using(new Session()).fetch(`${url}/opener`);
    await opened.promise;
    for (const when of ["during", "after"]) {
      for (const path of ["callback", "promise", "stream"].map((how) => `/${when}/${how}`)) {
        const cache = client.using(new Session());
        await cache.set(`${path}:fare`, "399");
        assert.equal(await (await cache.fetch(url + path)).text(), "399", path);
        assert.deepEqual((await cache.mget([`${path}:charge`, "opener's"])).map(String), ["paid", "null"], path);
      }
      released.resolve();
      await opener;
    }
  });

  test(`work after the response keeps its session through a dialogue with a ${what}`, async (t) => {
    const [client, port, results] = [new FakeClient(), await echoPort(t), new EventEmitter()];
    const url = await service(t, client, async ({ cache }, response) => {
      await cache.set("fare", "399");
      await once(response.end(), "close");
      const query = open(t, port);
      query(() => query(async () => results.emit("read", String(await cache.get("fare")))));
    });
    assert.deepEqual((await Promise.all([once(results, "read"), fetch(url)]))[0], ["399"]);
  });
}

test("a call to another service from a queue's job carries its own request's session", async (t) => {
  const [client, jobs] = [new FakeClient(), new EventEmitter()];
  const pricing = await service(t, client, async ({ cache }, response) => response.end(await cache.get("fare")));
  const url = await service(t, client, ({ url, cache }, response) => {
    if (url === "/runner") return jobs.emit("run"), response.end();
    return jobs.once("run", async () => response.end(await (await cache.fetch(pricing)).text())).emit("queued");
  });
  const cache = client.using(new Session());
  await cache.set("fare", "399");
  const [reply] = await Promise.all([cache.fetch(url), once(jobs, "queued").then(() => fetch(`${url}/runner`))]);
  assert.equal(await reply.text(), "399");
});

for (const begun of [false, true]) {
  for (const merged of [false, true]) {
    test(`a ${begun ? "stream" : "long poll"} that another request ends takes ${merged ? "the past that it is given" : "none of its past"}`, async (t) => {
      const [client, news] = [new FakeClient(), new EventEmitter()];
      const url = await service(t, client, async ({ url, cache }, response) => {
        if (url === "/") return news.once("news", (token: string) => (merged && cache.session.merge(token), response.end("news"))).emit("waits");
        await cache.set("fare", "399");
        news.emit("news", cache.session.export());
        return response.end();
      });
      const cache = client.using(new Session());
      const [reply] = await Promise.all([cache.fetch(url), once(news, "waits").then(() => fetch(`${url}/publish`))]);
      assert.deepEqual([await reply.text(), String(await cache.get("fare"))], ["news", merged ? "399" : "null"]);
    });
  }
}
