import { AsyncResource } from "node:async_hooks";
import type { IncomingMessage, ServerResponse } from "node:http";
import { Browser, MAX_HEADER_CHARS } from "./cookie.js";
import { WaypointError } from "./errors.js";
import { HEADER, Session } from "./session.js";
import { isWhole } from "./token.js";

export interface MiddlewareOptions {
  /** Says which requests may come without a token. Those continue the session in their cookies, or start a new one. */
  isEntryPoint?: (request: IncomingMessage) => boolean;
  /** False for a site that must set no cookies. A browser's request may then miss what its last one wrote. */
  cookies?: boolean;
}

/** A request has one session, however many layers of middleware it passes. */
const sessions = new WeakMap<IncomingMessage, Session>();
/** Requests that came without a token. Their header is this middleware's own, and counts for nothing in another layer. */
const tokenless = new WeakSet<IncomingMessage>();

/**
 * Middleware for node:http, Express or Connect. It runs `next` in the caller's session. The response has the
 * token as it stands at the first `write` or `end`, and a chunked one has the final token in a trailer.
 * A request with a damaged token, or with none unless it is an entry point, gets 400 Bad Request.
 */
export function middleware({ isEntryPoint, cookies = true }: MiddlewareOptions = {}) {
  return (request: IncomingMessage, response: ServerResponse, next: () => void): void => {
    const token = tokenless.has(request) ? undefined : request.headers[HEADER]?.toString();
    const session = sessions.get(request) ?? new Session();
    let browser: Browser | undefined;
    try {
      if (token !== undefined && !isWhole(token)) throw new WaypointError("BADTOKEN", "the token is empty, damaged or cut short");
      if (token !== undefined || !isEntryPoint?.(request)) session.merge(token);
      if (cookies && token === undefined && !sessions.has(request)) browser = new Browser(session, request.headers.cookie);
    } catch (error) {
      response.writeHead(400, { "content-type": "text/plain; charset=utf-8" }).end(`${error}\n`);
      return;
    }
    session.run(() => {
      if (!sessions.has(request)) {
        sessions.set(request, session);
        if (token === undefined) tokenless.add(request);
        keepCurrent(request, session);
        answerWithToken(response, session, browser);
        // Otherwise their listeners would run in the socket's context.
        request.emit = AsyncResource.bind(request.emit.bind(request));
        response.emit = AsyncResource.bind(response.emit.bind(response));
      }
      next();
    });
  };
}

/** Lets a proxy that forwards the request's headers send the token as it stands then. */
function keepCurrent(request: IncomingMessage, session: Session): void {
  Object.defineProperty(request.headers, HEADER, {
    configurable: true,
    enumerable: true,
    get: () => session.export(),
    set: (token: string) => session.relay(token),
  });
}

/** The forms in which Node takes headers: an object, a list of pairs, or a flat list. */
type Fields = Readonly<Record<string, unknown>> | readonly unknown[];

const isFields = (arg: unknown): arg is Fields => typeof arg === "object" && arg !== null;

/** Divides fields into the values of those with a name, and the others. */
function split(fields: Fields, wanted: string): [values: string[], others: Fields] {
  const values: string[] = [];
  const isOther = ([name, value]: readonly unknown[]) => {
    if (String(name).toLowerCase() !== wanted) return true;
    values.push(...valuesOf(value));
    return false;
  };
  if (!Array.isArray(fields)) return [values, Object.fromEntries(Object.entries(fields).filter(isOther))];
  if (Array.isArray(fields[0])) return [values, fields.filter(isOther)];
  return [values, fields.flatMap((name, i) => (i % 2 === 0 && isOther([name, fields[i + 1]]) ? [name, fields[i + 1]] : []))];
}

const valuesOf = (value: unknown) => (value === undefined ? [] : [value].flat().map(String));

/** Moves the tokens among the fields, as a proxy relays them, into the session, and returns the other fields. */
function takeTokens(fields: Fields, session: Session): Fields {
  const [tokens, others] = split(fields, HEADER);
  for (const token of tokens) session.relay(token);
  return others;
}

/** Adds the browser's cookies to the application's, and returns the arguments for `writeHead`, whose fields would replace them. */
function setCookies(response: ServerResponse, args: unknown[], browser: Browser): unknown[] {
  const header = (name: string) => {
    const [given] = split(args.find(isFields) ?? {}, name);
    return given.length > 0 ? given : valuesOf(response.getHeader(name));
  };
  const cookies = browser.cookies(header("cache-control").join());
  if (cookies.length === 0) return args;
  response.setHeader("set-cookie", [...header("set-cookie"), ...cookies]);
  return args.map((arg) => (isFields(arg) ? split(arg, "set-cookie")[1] : arg));
}

/**
 * Puts the token into the response at the last moment. Node fixes the header in `writeHead`, but sends it only
 * with the body. The caller would miss a cache write between the two, so the call of `writeHead` waits.
 */
function answerWithToken(response: ServerResponse, session: Session, browser?: Browser): void {
  const writeHead = response.writeHead.bind(response) as (...args: unknown[]) => ServerResponse;
  const addTrailers = response.addTrailers.bind(response) as (fields: Fields) => void;
  let held: unknown[] | undefined;
  let sending = false;
  let sentToken: string | undefined;
  let trailers: Fields = {};

  const sendHead = (args: unknown[]) => {
    const relayed = response.getHeader(HEADER);
    if (relayed !== undefined) session.relay(String(relayed));
    sentToken = session.exportToCaller();
    if (browser && sentToken.length > MAX_HEADER_CHARS) response.removeHeader(HEADER);
    else response.setHeader(HEADER, sentToken);
    writeHead(...(browser ? setCookies(response, args, browser) : args));
  };

  response.writeHead = (status: number, ...rest: unknown[]) => {
    const args = [status, ...rest.map((arg) => (isFields(arg) ? takeTokens(arg, session) : arg))];
    if (sentToken !== undefined) return writeHead(...args); // Node reports the mistake
    if (sending) {
      sendHead(args); // Node sends implicit headers through writeHead too
    } else if (!held) {
      held = args;
      response.statusCode = status;
    }
    return response;
  };
  Object.defineProperty(response, "headersSent", { configurable: true, get: () => held !== undefined || sentToken !== undefined });

  response.addTrailers = (fields) => {
    trailers = takeTokens(fields, session);
    addTrailers(trailers);
  };

  for (const method of ["write", "end", "flushHeaders"] as const) {
    const send = response[method].bind(response) as (...args: unknown[]) => never;
    response[method] = (...args: unknown[]) => {
      sending = true;
      if (held && sentToken === undefined) sendHead(held);
      if (method === "end" && sentToken !== undefined && sentToken !== session.exportToCaller()) {
        const token = session.exportToCaller();
        addTrailers(Array.isArray(trailers) ? [...trailers, [HEADER, token]] : { ...trailers, [HEADER]: token });
      }
      return send(...args);
    };
  }
}
