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
