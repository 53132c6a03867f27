// Requests made with the package undici, which takes more kinds of body than fetch does.
import assert from "node:assert/strict";
import { channel } from "node:diagnostics_channel";
import { EventEmitter, once } from "node:events";
import { PassThrough, Stream, type Writable } from "node:stream";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { request as send } from "undici";
import { FakeClient, type Handle, HEADER, requestHeaders, Session } from "../src/index.js";
import { isWhole } from "../src/token.js";
import { service } from "./serve.js";

test("a proxy forwards a Readable, and its callee sees its write before each piece", async (t) => {
  const [client, turns] = [new FakeClient(), new EventEmitter()];
  t.after(() => client.close());
  const callee = await service(t, client, async (request, response) => {
    for await (const _ of request) turns.emit("read", String(await request.cache.get("fare")));
    response.end("quoted");
  });
  let proxys!: Handle;
  const proxy = await service(t, client, async (request, response) => {
    const { "transfer-encoding": _, ...headers } = request.headers;
    proxys = request.cache;
    response.end(await (await send(callee, { method: "POST", headers, body: request })).body.text());
  });
  const body = new PassThrough();
  const reply = send(proxy, { method: "POST", body });
  const seenAfter = async (piece: string) => (await Promise.all([once(turns, "read"), body.write(piece)]))[0][0];
  await seenAfter("0");
  await proxys.set("fare", "399");
  assert.equal(await seenAfter("1"), "399");
  body.end();
  assert.equal(await (await reply).body.text(), "quoted");
});

test("a Readable that fails, or is aborted, fails only its request", async (t) => {
  const begun = new EventEmitter();
  const url = await service(t, undefined, (request) => (begun.emit("now"), text(request).catch(() => {})));
  for (const abort of [false, true]) {
    const [body, stop] = [new PassThrough().on("error", () => {}), new AbortController()];
    const reply = send(url, { method: "POST", headers: requestHeaders(new Session()), body, signal: stop.signal });
    await Promise.all([once(begun, "now"), body.write("0")]);
    if (abort) stop.abort(new Error("enough"));
    else body.destroy(new Error("enough"));
    await assert.rejects(reply, /enough/);
  }
});

/** Publishes a WebSocket's request as an undici with these methods would. */
function upgrade(session: Session, methods: object) {
  const request = { headers: Object.entries(requestHeaders(session)).flat(), body: null, upgrade: "websocket", ...methods };
  channel("undici:request:create").publish({ request });
  return request;
}

test("a WebSocket of undici 8 follows its server's mark", () => {
  const [session, mark] = [new Session(), "open-0000000101"];
  Reflect.get(upgrade(session, { onRequestUpgrade() {} }), "onRequestUpgrade")(101, [HEADER, `new.${mark}`], new PassThrough());
  session.resolved(session.marks());
  assert.ok(session.marks().has(mark));
});

test("a WebSocket that cannot be followed is refused", (t) => {
  const { mock } = t.mock.method(process, "emitWarning", () => {});
  const { headers } = upgrade(new Session(), {});
  assert.deepEqual([isWhole(headers.filter((_, i) => headers[i - 1] === HEADER).join(", ")), mock.callCount()], [false, 1]);
});

test("a stream of the old kind, as form-data makes, is sent whole", async (t) => {
  const url = await service(t, undefined, async (request, response) => response.end(await text(request)));
  const body: Stream = Object.assign(new Stream(), {
    readable: true,
    writable: false,
    write() {},
    destroy: () => void body.emit("close"),
    pipe(to: Writable, options: { end?: boolean }) {
      Stream.prototype.pipe.call(body, to, options);
      for (const piece of ["seat=", Buffer.from("12A")]) body.emit("data", piece);
      body.emit("end");
      return to;
    },
  });
  const reply = await send(url, { method: "POST", headers: requestHeaders(new Session()), body: body as never });
  assert.equal(await reply.body.text(), "seat=12A");
});
