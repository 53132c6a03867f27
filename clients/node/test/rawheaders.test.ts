import assert from "node:assert/strict";
import { request } from "node:http";
import { test } from "node:test";
import { HEADER, sessionOf } from "../src/index.js";
import { serve, service } from "./serve.js";

test("a request with a list of headers has the token as it stands when that leaves", async (t) => {
  const callee = await serve(t, ({ headers }, response) => response.end(headers[HEADER]));
  const proxy = await service(t, undefined, (incoming, response) => {
    const outgoing = request(callee, { headers: incoming.rawHeaders as never }, (back) => back.pipe(response));
    sessionOf(incoming).merge("later");
    incoming.pipe(outgoing);
  });
  assert.equal(await (await fetch(proxy)).text(), "later");
});
