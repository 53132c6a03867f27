import { AsyncResource } from "node:async_hooks";
import type { IncomingMessage, ServerResponse } from "node:http";
import type { Client } from "./client.js";
import { HEADER, Session } from "./session.js";

export interface MiddlewareOptions {
  /** Says which requests may come without a token. Those start a new session. */
  isEntryPoint?: (request: IncomingMessage) => boolean;
}

/**
 * Middleware for node:http, Express or Connect. It runs `next` in the caller's
 * session, and answers with the token as it stands when the response begins.
 * A request with no token, unless it is an entry point, gets 400 Bad Request.
 */
export function middleware({ isEntryPoint }: MiddlewareOptions = {}) {
  return (request: IncomingMessage, response: ServerResponse, next: () => void): void => {
    const token = request.headersDistinct[HEADER]?.join(".");
    const starts = token === undefined && isEntryPoint?.(request);
    let session: Session;
    try {
      session = starts ? new Session() : Session.import(token);
    } catch (error) {
      response.writeHead(400, { "content-type": "text/plain; charset=utf-8" }).end(`${error}\n`);
      return;
    }
    // Node sends implicit headers through writeHead too.
    response.writeHead = new Proxy(response.writeHead, {
      apply(writeHead, self, args) {
        response.setHeader(HEADER, session.export());
        return Reflect.apply(writeHead, self, args);
      },
    });
    session.run(() => {
      // Otherwise listeners for the body would run in the socket's context.
      request.emit = AsyncResource.bind(request.emit.bind(request));
      next();
    });
  };
}

/**
 * A `fetch` that sends the current session's token and merges the one that
 * comes back. Use it only for services that carry the token: a 2xx response
 * without one fails with NOTOKEN. Others may come from a proxy, and pass.
 */
export function sessionFetch(cache: Client): typeof fetch {
  return async (input, init) => {
    const session = Session.current();
    const request = new Request(input, init);
    request.headers.set(HEADER, session.export());
    const response = await fetch(request);
    const token = response.headers.get(HEADER);
    try {
      if (token !== null || response.ok) await cache.compact(session.merge(token));
    } catch (error) {
      await response.body?.cancel();
      throw error;
    }
    return response;
  };
}
