import assert, { type AssertPredicate } from "node:assert";
import { once } from "node:events";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { type Handle, middleware, Session } from "../src/index.js";
import { enableAmbient } from "../src/scope.js";

export function inSession(name: string, body: (t: TestContext) => Promise<void>): void {
  enableAmbient();
  test(name, (t) => new Session().run(() => body(t)));
}

export async function serve(t: TestContext, listener: RequestListener): Promise<string> {
  const server = createServer(listener).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Serves a handler behind the middleware, as an entry point. */
export function service(t: TestContext, cache: Handle | undefined, handler: (...args: Parameters<RequestListener>) => unknown): Promise<string> {
  const carry = middleware({ cache, isEntryPoint: () => true });
  return serve(t, (request, response) => carry(request, response, () => handler(request, response)));
}

export function signal() {
  let resolve = () => {};
  return { promise: new Promise<void>((done) => (resolve = done)), resolve };
}

/** Runs the test of a bug that is still open. It is skipped if it fails as expected, and fails if it passes. */
export async function expectFailure(t: TestContext, bug: string, expected: AssertPredicate, body: () => unknown): Promise<void> {
  await assert.rejects(async () => body(), expected, `this should fail, since ${bug}; if it passes now, make it an ordinary test`);
  t.skip(`expected to fail: ${bug}`);
}
