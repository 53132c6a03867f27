// Tokens are opaque to this package, so these tests stand in for cache writes with tokens that only hold a name, such as "w1".
import assert from "node:assert/strict";
import { AsyncResource } from "node:async_hooks";
import { once } from "node:events";
import { request as forward, type IncomingMessage, type OutgoingHttpHeaders, type RequestListener, type ServerResponse } from "node:http";
import http2 from "node:http2";
import { createRequire } from "node:module";
import { connect, type AddressInfo } from "node:net";
import { Readable } from "node:stream";
import { text } from "node:stream/consumers";
import { beforeEach, test, type TestContext } from "node:test";
import { setImmediate as later } from "node:timers/promises";
import { bodyOf, isSealed, seal } from "../src/checksum.js";
import { fetchIn } from "../src/fetch.js";
import { type Handle, HEADER, middleware, Session } from "../src/index.js";
import { openHomes } from "../src/home.js";
import type { Backend } from "../src/region.js";
import { expectFailure, inSession, serve, signal } from "./serve.js";

const call = ((input, init) => fetchIn({ session: Session.current(), compact: async () => {}, compactAfterCall: async () => {} } as unknown as Handle, input, init)) as typeof fetch;
const tokenOf = (name: string) => seal(Buffer.from(name.padEnd(12)));
const MARK = "open-0123456789";
/** All that the mark stands for. */
const pinned: string[] = [];
beforeEach(() => void pinned.splice(0));
const pin = (_: string, [token]: string[]) => later().then(() => pinned.push(...token!.split(".")));
openHomes.add({ region: { mark: MARK, run: pin } as unknown as Backend, severalClusters: false });

/** The writes that a read with the tokens and marks in this text would see. */
function namesIn(text: string): string {
  const parts = [...text.split(/[^\w-]/), ...(text.includes(MARK) ? pinned : [])];
  return [...new Set(parts.flatMap((part) => (isSealed(part) ? bodyOf(part).toString().trim() : [])))].sort().join(" ");
}

const seen = () => namesIn(Session.current().export());

async function write(name: string): Promise<void> {
  await later();
  Session.current().merge(tokenOf(name));
}

function carry(listener: (request: IncomingMessage, response: ServerResponse) => unknown): RequestListener {
  const layer = middleware();
  return (request, response) => layer(request, response, () => listener(request, response));
}

/** Each makes the write "w1" at another point of its response, whose body is "ok". */
const answers: Record<string, (response: ServerResponse) => Promise<unknown>> = {
  "before the header": async (response) => write("w1").then(() => response.end("ok")),
  "after writeHead": async (response) => {
    response.writeHead(409, { "content-length": 2 });
    await write("w1");
    response.end("ok");
  },
  "in a stream": async (response) => {
    response.write("o");
    await write("w1");
    response.end("k");
  },
  "in a stream with trailers": async (response) => {
    response.flushHeaders();
    response.addTrailers({ sum: "42" });
    await write("w1");
    response.end("ok");
  },
};

/** The ways in which proxies copy a response's headers. */
const copies: Record<string, (from: IncomingMessage, to: ServerResponse) => void> = {
  object: (from, to) => to.writeHead(from.statusCode!, from.headers),
  list: (from, to) => to.writeHead(from.statusCode!, from.statusMessage, from.rawHeaders),
  setHeader: (from, to) => Object.entries(from.headers).forEach(([name, value]) => to.setHeader(name, value!)),
};

for (const [when, answer] of Object.entries(answers)) {
  inSession(`a write ${when} comes back`, async (t) => {
    assert.equal(await (await call(await serve(t, carry((_, response) => answer(response))))).text(), "ok");
    assert.equal(seen(), "w1");
  });

  inSession(`a write ${when} comes back through nested middleware`, async (t) => {
    const inner = carry((_, response) => answer(response));
    const outer = carry(async (request, response) => write("outer").then(() => inner(request, response)));
    assert.equal(await (await call(await serve(t, outer))).text(), "ok");
    assert.equal(seen(), "outer w1");
  });

  for (const [how, copy] of Object.entries(copies)) {
    inSession(`a write ${when} comes back through a proxy that copies by ${how}`, async (t) => {
      let upstreamSaw = "";
      const upstream = await serve(t, carry((_, response) => ((upstreamSaw = seen()), answer(response))));
      const proxy = carry(async (request, response) => {
        await write("before");
        const [reply] = (await once(forward(upstream, { headers: request.headers }).end(), "response")) as [IncomingMessage];
        await write("after");
        copy(reply, response);
        reply.on("end", () => response.addTrailers(reply.trailers)).pipe(response);
      });
      assert.equal(await (await call(await serve(t, proxy))).text(), "ok");
      assert.deepEqual([upstreamSaw, seen()], ["before", "after before w1"]);
    });
  }
}

inSession("a held header keeps its status, fields and trailers", async (t) => {
  const url = await serve(
    t,
    carry(async (_, response) => {
      response.writeHead(201, "Made", { "set-cookie": ["a=1", "b=2"] });
      response.write(`${response.headersSent} ${response.statusCode}`);
      response.addTrailers([["sum", "42"]]);
      await write("w1");
      response.end();
    }),
  );
  const [reply] = (await once(forward(url, { headers: { [HEADER]: "new" } }).end(), "response")) as [IncomingMessage];
  assert.equal(await text(reply), "true 201");
  assert.deepEqual([reply.statusCode, reply.statusMessage, reply.headers["set-cookie"]], [201, "Made", ["a=1", "b=2"]]);
  assert.deepEqual({ ...reply.trailers }, { sum: "42" });
  assert.equal(namesIn(String(reply.headers[HEADER])), "w1");
});

inSession("a handler that throws still answers with its writes", async (t) => {
  const handler = carry(() => {
    Session.current().merge(tokenOf("w1"));
    throw new Error("after writing");
  });
  const url = await serve(t, (request, response) => {
    assert.throws(() => handler(request, response));
    response.writeHead(500).end();
  });
  assert.equal((await call(url)).status, 500);
  assert.equal(seen(), "w1");
});

for (const status of [301, 302, 303, 307, 308]) {
  inSession(`a ${status} carries the token, and is followed as fetch follows it`, async (t) => {
    let targetSaw = "";
    const echo = carry(async (request, response) => {
      targetSaw = seen();
      const { method, headers } = request;
      const body = await text(request);
      await write("w2");
      response.end(JSON.stringify([method, body, headers["content-type"], headers.authorization, headers.extra]));
    });
    const elsewhere = await serve(t, echo);
    const redirect = carry(async (request, response) => {
      await write("w1");
      response.writeHead(status, { location: request.url === "/away" ? elsewhere : "/echo" }).end("moved");
    });
    const url = await serve(t, (request, response) => (request.url === "/echo" ? echo : redirect)(request, response));
    for (const path of ["/here", "/away"]) {
      for (const method of ["GET", "POST", "PUT"]) {
        const init = { method, body: method === "GET" ? null : "form", headers: { authorization: "secret", extra: "1", [HEADER]: "new" } };
        const stock = await fetch(url + path, init);
        const want = [await stock.text(), stock.url, stock.redirected];
        for (const send of [() => call(url + path, init), () => call(new Request(url + path, init))]) {
          await new Session().run(async () => {
            const ours = await send();
            assert.deepEqual([await ours.text(), ours.url, ours.redirected], want);
            assert.deepEqual([targetSaw, seen()], ["w1", "w1 w2"]);
          });
        }
      }
    }
  });
}

inSession("a redirect that is not followed carries the token too", async (t) => {
  let requests = 0;
  const url = await serve(
    t,
    carry(async (request, response) => {
      requests++;
      await write(request.url!.slice(1));
      response.writeHead(307, { location: request.url === "/data" ? "data:,x" : request.url }).end();
    }),
  );
  await assert.rejects(call(`${url}/loop`), TypeError);
  assert.equal(requests, 21);
  assert.equal((await call(`${url}/manual`, { redirect: "manual" })).status, 307);
  await assert.rejects(call(`${url}/error`, { redirect: "error" }), TypeError);
  await assert.rejects(call(`${url}/data`), TypeError);
  await assert.rejects(call(`${url}/stream`, { method: "POST", body: new Blob(["x"]).stream(), duplex: "half" } as RequestInit), TypeError);
  assert.equal(seen(), "data error loop manual stream");
});

inSession("a signal still ends a request after a redirect", async (t) => {
  const controller = new AbortController();
  const url = await serve(t, (request, response) => (request.url === "/" ? response.writeHead(303, { location: "/hang" }).end() : controller.abort()));
  await assert.rejects(call(new Request(url, { signal: controller.signal })), { name: "AbortError" });
});

const badHeads: Record<string, (response: ServerResponse) => unknown> = {
  value: (response) => response.writeHead(200, { "content-disposition": "attachment; filename=билет.pdf" }),
  name: (response) => response.writeHead(200, ["a b", "c"]),
  status: (response) => response.writeHead(20),
  trailer: (response) => response.writeHead(200, { trailer: "sum", "content-length": 2 }),
};

for (const [what, writeHead] of Object.entries(badHeads)) {
  inSession(`a bad ${what} is thrown by writeHead, and leaves the response to be sent`, async (t) => {
    const url = await serve(t, carry((_, response) => {
      try {
        writeHead(response);
        response.destroy();
      } catch {
        response.writeHead(response.headersSent ? 502 : 500).end();
      }
    }));
    assert.equal((await call(url)).status, 500);
  });
}

for (const fields of [["set-cookie", "a=1", "Set-Cookie", "b=2"], [["set-cookie", "a=1"], ["set-cookie", "b=2"]]]) {
  inSession(`the repeated fields of ${JSON.stringify(fields)} are all sent`, async (t) => {
    const response = await call(await serve(t, carry((_, response) => response.writeHead(200, fields as string[]).end())));
    assert.deepEqual(response.headers.getSetCookie(), ["a=1", "b=2"]);
  });
}

const callers: Record<string, typeof fetch> = {
  service: call,
  proxy: (url) => fetch(url, { headers: { [HEADER]: "new" } }),
  browser: fetch,
};

inSession("work after an end that other middleware puts off does not fail the response", async (t) => {
  const url = await serve(t, carry(async (_, response) => {
    const [end, { promise, resolve }] = [response.end.bind(response), signal()];
    response.end = ((body: string) => (response.write(body), promise.then(() => end()), response)) as typeof end;
    response.flushHeaders();
    response.end("ok");
    await write("w1");
    resolve();
  }));
  assert.equal(await (await callers.proxy!(url)).text(), "ok");
});

const forwards: Record<string, (request: IncomingMessage) => Promise<Record<string, string>>> = {
  rawHeaders: async ({ rawHeaders: raw }) => write("w1").then(() => ({ [HEADER]: raw[raw.indexOf(HEADER) + 1]! })),
  headersDistinct: async ({ headersDistinct }) => write("w1").then(() => ({ [HEADER]: String(headersDistinct[HEADER]) })),
  "an earlier copy": async (request) => {
    const copy = Object.entries(request.headers).filter(([name]) => name.startsWith("waypoint"));
    return write("w1").then(() => Object.fromEntries(copy) as Record<string, string>);
  },
};

for (const [what, headersOf] of Object.entries(forwards)) {
  inSession(`a proxy that forwards ${what} sends the current token`, async (t) => {
    const upstream = await serve(t, carry((_, response) => response.end(seen())));
    const proxy = carry(async (request, response) => response.end(await (await fetch(upstream, { headers: await headersOf(request) })).text()));
    assert.equal(await (await call(await serve(t, proxy))).text(), "w1");
  });
}

inSession("a stream's write comes back through a proxy that drops its headers", async (t) => {
  const upstream = await serve(t, carry((_, response) => answers["in a stream"]!(response)));
  const proxy = carry((request, response) => forward(upstream, { headers: request.headers }, (reply) => reply.pipe(response)).end());
  const url = await serve(t, proxy);
  assert.equal(await (await call(url)).text(), "ok");
  assert.equal(seen(), "w1");
});

inSession("a request that leaves in another's context gets its own stream's writes", async (t) => {
  const url = await serve(t, carry((_, response) => answers["in a stream"]!(response)));
  await (await fetch(url)).text(); // which makes the dispatcher
  const pool = Reflect.get(globalThis, Symbol.for("undici.globalDispatcher.1")) as { dispatch(...args: unknown[]): boolean };
  const elsewhere = AsyncResource.bind((...args: unknown[]) => pool.dispatch(...args));
  await new Session().run(async () => {
    await (await call(url, { dispatcher: { dispatch: elsewhere } } as unknown as RequestInit)).text();
    assert.equal(seen(), "w1");
  });
  assert.equal(seen(), "");
});

inSession("a token that a request is given counts too", async (t) => {
  await write("own");
  const url = await serve(t, carry((_, response) => response.end(seen())));
  assert.equal(await (await call(url, { headers: { [HEADER]: tokenOf("given") } })).text(), "given own");
});

inSession("only a response that a CDN may share lacks the cookie", async (t) => {
  const layer = middleware({ isEntryPoint: () => true });
  const url = await serve(t, (request, response) =>
    layer(request, response, () => write("w1").then(() => response.setHeader("cache-control", request.headers.control!).end())),
  );
  const hasCookie = async (method: string, control: string) => (await fetch(url, { method, headers: { control } })).headers.has("set-cookie");
  for (const control of ["public", "max-age=0, s-maxage=60"]) assert.deepEqual([await hasCookie("GET", control), await hasCookie("POST", control)], [false, true]);
  for (const control of ["public, max-age=0", "public, no-store"]) assert.ok(await hasCookie("GET", control), control);
});

async function serveHttp2(t: TestContext, listener: RequestListener) {
  const server = http2.createServer(listener as () => void).listen(0, "127.0.0.1");
  await once(server, "listening");
  const connection = http2.connect(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  t.after(() => (connection.destroy(), server.close()));
  return (path: string, fields = {}) => connection.request({ ":path": path, [HEADER]: "new", ...fields });
}

inSession("in HTTP/2 a bad header fails only its own response", async (t) => {
  const fields: Record<string, OutgoingHttpHeaders> = { "/value": { etag: undefined }, "/field": { "transfer-encoding": "chunked" }, "/": {} };
  const get = await serveHttp2(t, carry((request, response) => {
    try {
      Readable.from(["ok"]).pipe(response.writeHead(200, fields[request.url!]));
    } catch {
      response.writeHead(500).end("caught");
    }
  }));
  assert.equal(await text(get("/value")), "caught");
  await assert.rejects(text(get("/field")));
  assert.equal(await text(get("/")), "ok");
});

inSession("in HTTP/2 a body is whole, and a late call comes back", async (t) => {
  const listener = carry(async (request, response) => {
    response.setHeader("content-length", 2);
    if (request.url === "/") return response.end("ok");
    response.write("o");
    response.addTrailers({ sum: "42" });
    await write("w1");
    response.end("k");
  });
  const get = await serveHttp2(t, listener);
  assert.equal(await text(get("/")), "ok");
  const stream = get("/late");
  const [[headers], [trailers], body] = await Promise.all([once(stream, "response"), once(stream, "trailers"), text(stream)]);
  assert.deepEqual([body, trailers.sum, namesIn(headers[HEADER])], ["ok", "42", "w1"]);
});

for (const cached of [false, true]) {
  inSession(`a proxy ${cached ? "keeps" : "replaces"} a browser's cookie for a response that is ${cached ? "a cache's copy" : "fresh"}`, async (t) => {
    const service = carry((_, response) => {
      Session.current().advance(Session.current().tokens(), tokenOf("next"));
      response.end();
    });
    const upstream = await serve(t, cached ? (_, response) => response.setHeader(HEADER, tokenOf("next")).end() : service);
    const layer = middleware({ isEntryPoint: () => true });
    const url = await serve(t, (request, response) =>
      layer(request, response, () => forward(upstream, { headers: request.headers }, (reply) => reply.pipe(response.writeHead(200, reply.headers))).end()),
    );
    const cookies = (await fetch(url, { headers: { cookie: `wp.${tokenOf("last")}=1` } })).headers.getSetCookie();
    assert.deepEqual(cookies.map((cookie) => cookie.split(";")[0]), [`wp.${tokenOf("next")}=1`, ...(cached ? [] : [`wp.${tokenOf("last")}=`])]);
  });
}

inSession("a handler whose caller has left keeps its session in its own connection's callbacks", async (t) => {
  const other = await serve(t, () => {});
  const [caller, written] = [new AbortController(), signal()];
  let outcome: unknown;
  const url = await serve(t, carry(async (_, response) => {
    caller.abort();
    await once(response, "close");
    await later();
    const socket = connect(Number(new URL(other).port), "127.0.0.1").end("junk");
    socket.once("data", () => write("w1").then(() => (outcome = "ok"), (error) => (outcome = error)).then(written.resolve));
  }));
  await assert.rejects(call(url, { signal: caller.signal }));
  await written.promise;
  assert.equal(outcome, "ok");
});

for (const asList of [false, true]) {
  test(`node:http sends the current token with an earlier copy of the headers, as ${asList ? "a list" : "an object"}`, async (t) => {
    const upstream = await serve(t, carry((_, response) => response.end(seen())));
    const proxy = carry(async (request, response) => {
      const copy = { host: "upstream", ...(await forwards["an earlier copy"]!(request)) };
      forward(upstream, { headers: asList ? (Object.entries(copy).flat() as never) : copy }, (reply) => reply.pipe(response)).end();
    });
    assert.equal(await (await callers.proxy!(await serve(t, proxy))).text(), "w1");
  });
}

for (const begun of [false, true]) {
  test(`a write that other middleware makes inside the end of a ${begun ? "stream" : "response"} is not missed`, async (t) => {
    const url = await serve(t, carry((_, response) => {
      const end = response.end.bind(response);
      response.end = ((body: string) => (response.write(body), write("w1").then(() => end()), response)) as typeof end;
      if (begun) response.flushHeaders();
      response.end("ok");
    }));
    const response = await callers.proxy!(url);
    assert.deepEqual([await response.text(), namesIn(response.headers.get(HEADER)!)], ["ok", "w1"]);
  });
}

/** The copy that the tests of Redis clients have. */
const expressSession = createRequire(new URL("../../../../test/compat/clients/", import.meta.url))("express-session");

for (const when of ["before", "during", "never"]) {
  test(`a stream whose login changes ${when === "never" ? "nowhere" : `${when} it`} does not miss the save`, async (t) => {
    const store = new expressSession.MemoryStore();
    const set = store.set.bind(store);
    store.set = (...args: unknown[]) => write("saved").then(() => set(...args));
    const [layer, logins] = [middleware({ isEntryPoint: () => true }), expressSession({ store, secret: "s", resave: false, saveUninitialized: true })];
    const url = await serve(t, (request, response) => layer(request, response, () => logins(request, response, async () => {
      const { session } = request as unknown as { session: { user?: string } };
      if (when === "before") session.user = "ada";
      assert.ok(response.write("o"), "a writer behind compression would wait for ever");
      if (!response.write(" ".repeat(1 << 20))) await once(response, "drain");
      if (when === "during") session.user = "ada";
      response.end("k");
    })));
    const got = await fetch(url).then(async (response) => {
      const cookies = String(response.headers.getSetCookie());
      assert.match(cookies, /connect\.sid/);
      return (await response.text()).replaceAll(" ", "") + (namesIn(cookies) === "saved" ? " saved" : "");
    }).catch(() => "failed");
    assert.equal(got, "ok saved");
  });
}

/** Each makes a call that it does not wait for. A browser that is answered must have its token. */
const hasty: Record<string, [string, (response: ServerResponse, call: () => void) => unknown]> = {
  "before a whole answer": ["ok", (response, call) => (call(), response.end("ok"))],
  "before a stream": ["ok", (response, call) => (call(), response.write("o"), later().then(() => response.end("k")))],
  "in a stream": ["ok", (response, call) => (response.write("o"), call(), response.end("k"))],
};

for (const [when, [want, answer]] of Object.entries(hasty)) {
  for (const method of ["save", "destroy"]) {
    test(`a login's ${method} ${when} is not missed, though its handler does not wait`, async (t) => {
      const store = new expressSession.MemoryStore();
      store.set = store.destroy = (...args: unknown[]) => write("stored").then(args.at(-1) as Done);
      const [layer, login] = [middleware({ isEntryPoint: () => true }), expressSession({ store, secret: "s", resave: false, saveUninitialized: false })];
      const url = await serve(t, (request, response) =>
        layer(request, response, () => login(request, response, () => answer(response, () => Reflect.get(request, "session")[method]()))),
      );
      const got = await fetch(url).then(async (response) => {
        return (await response.text()) + (namesIn(String(response.headers.getSetCookie())) === "stored" ? "" : " without the token");
      }).catch(() => "failed");
      assert.equal(got, want);
    });
  }
}

for (const flag of ["writableEnded", "finished"] as const) {
  test(`a response whose end waits for a logout says that it has ended, in ${flag}`, async (t) => {
    const [layer, login] = [middleware({ isEntryPoint: () => true }), expressSession({ secret: "s", resave: false, saveUninitialized: false })];
    const ended: boolean[] = [];
    const url = await serve(t, (request, response) =>
      layer(request, response, () => login(request, response, () => {
        Reflect.get(request, "session").destroy();
        ended.push(response[flag], response.end("bye")[flag]);
      })),
    );
    assert.equal(await (await fetch(url)).text(), "bye");
    const check = () => assert.deepEqual(ended, [false, true]);
    if (flag === "finished") await expectFailure(t, "Node.js itself goes by that", { actual: [false, false] }, check);
    else check();
  });
}

type Done = () => void;
type Stream = ServerResponse & { flush: Done };

/** Each comes after a change of the login. The store and the response must see these calls. */
const logins: Record<string, [string, (login: Record<"save" | "destroy", (done: Done) => void>, response: Stream) => unknown]> = {
  "is destroyed before": ["destroy write", (login, response) => login.destroy(() => (response.write("ok"), response.end()))],
  "is destroyed during": ["set write destroy", (login, response) => (response.write("ok"), login.destroy(() => response.end()))],
  "is saved before": ["set write", (login, response) => login.save(() => (response.write("ok"), response.end()))],
  "is still being saved before": ["set write", (login, response) => (login.save(undefined as never), response.write("ok"), response.end())],
  "holds up the end, before a guarded write, of": ["set write", (_, response) => (response.write("ok"), response.end(), response.writableEnded || assert.ok(response.write("late")))],
  "waits beside a flush of": ["set write flush", (_, response) => (response.write("ok"), response.flush(), response.end())],
};

for (const [how, [want, handle]] of Object.entries(logins)) {
  test(`a login that ${how} a stream is saved once at most, and in its turn`, async (t) => {
    const [store, calls] = [new expressSession.MemoryStore(), [] as string[]];
    store.set = (_id: string, _data: unknown, done: Done) => later().then(() => (calls.push("set"), done()));
    store.destroy = (_id: string, done: Done) => (calls.push("destroy"), done());
    const [layer, login] = [middleware({ isEntryPoint: () => true }), expressSession({ store, secret: "s", resave: false, saveUninitialized: false })];
    const url = await serve(t, (request, response) => layer(request, response, () => {
      const write = response.write.bind(response);
      const stream = Object.assign(response, { write: (chunk: string) => (calls.push("write"), write(chunk)), flush: () => calls.push("flush") });
      login(request, response, () => handle(Object.assign(Reflect.get(request, "session"), { user: "ada" }), stream));
    }));
    assert.equal(await (await fetch(url)).text(), "ok");
    assert.equal(calls.join(" "), want);
  });
}

for (const length of ["3", null]) {
  test(`a second answer does not change the length of one that waits for a logout, from ${length}`, async (t) => {
    const [layer, login] = [middleware({ isEntryPoint: () => true }), expressSession({ secret: "s", resave: false, saveUninitialized: false })];
    const url = await serve(t, (request, response) =>
      layer(request, response, () => login(request, response, () => {
        Reflect.get(request, "session").destroy();
        if (length) response.setHeader("content-length", length);
        response.end("bye");
        if (!response.finished) response.setHeader("content-length", 12).end("no such page");
      })),
    );
    const reply = await fetch(url);
    assert.equal(reply.headers.get("content-length"), length);
    assert.equal(await reply.text(), "bye");
  });
}

inSession("a response that is ended twice beside a login has its token", async (t) => {
  const login = expressSession({ secret: "s", resave: false, saveUninitialized: false });
  const url = await serve(t, carry((request, response) => login(request, response, async () => {
    await write("w1");
    Reflect.get(request, "session").user = "ada";
    response.end("hi");
    response.end();
  })));
  assert.deepEqual([await (await call(url)).text(), seen()], ["hi", "w1"]);
});
