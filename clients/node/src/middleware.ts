import { AsyncResource } from "node:async_hooks";
import { type IncomingMessage, ServerResponse } from "node:http";
import type { Handle } from "./client.js";
import { Browser, MAX_HEADER_CHARS } from "./cookie.js";
import { bytesOf, Ending, fail, isChunk, mayTakeTrailer, onEnd } from "./ending.js";
import { WaypointError } from "./errors.js";
import { type Field, type Fields, isFields, pairsOf, valuesOf } from "./fields.js";
import { Login } from "./login.js";
import { nameOf, PROMISE_HEADER, SENDER_HEADER, watchRequests } from "./outgoing.js";
import { ambientEnabled, enter, type Scope } from "./scope.js";
import { HEADER, Session } from "./session.js";
import { isWhole } from "./token.js";

declare module "http" {
  interface IncomingMessage {
    /** The cache, bound to this request's session by `middleware({ cache })`. */
    cache: Handle;
  }
}

export interface MiddlewareOptions {
  /** The client that `request.cache` is a handle of. */
  cache?: Handle;
  /** Says which requests may come without a token. Those continue the session in their cookies, or start a new one. */
  isEntryPoint?: (request: IncomingMessage) => boolean;
  /** False for a site that must set no cookies. A browser's request may then miss what its last one wrote. */
  cookies?: boolean;
}

/** A request has one session, however many layers of middleware it passes. */
const scopes = new WeakMap<IncomingMessage, Scope>();
/** Requests that came without a token. Their header is this middleware's own, and counts for nothing in another layer. */
const tokenless = new WeakSet<IncomingMessage>();

/**
 * Middleware for node:http, Express or Connect. It runs `next` in the caller's session. The response has the
 * token as it stands at the first `write` or `end`. If the session then moves on, even by a read, the final token
 * follows in a trailer. That needs a chunked response, and a caller that sent "TE: trailers", as `sessionFetch` does.
 * Otherwise the response is broken off at its end, with a warning. A browser's event stream is left alone.
 * Use a fork of the session for work that the caller need not see.
 * A request with a damaged token, or with none unless it is an entry point, gets 400 Bad Request.
 */
export function middleware({ cache, isEntryPoint, cookies = true }: MiddlewareOptions = {}) {
  watchRequests();
  return (request: IncomingMessage, response: ServerResponse, next: () => void): void => {
    const token = tokenless.has(request) ? undefined : request.headers[HEADER]?.toString();
    const scope = scopes.get(request) ?? { session: new Session(), ended: false };
    const { session } = scope;
    let browser: Browser | undefined;
    try {
      if (token !== undefined && !isWhole(token)) throw new WaypointError("BADTOKEN", "the token is empty, damaged or cut short");
      if (token !== undefined || !isEntryPoint?.(request)) session.merge(token);
      if (cookies && token === undefined && !scopes.has(request)) browser = new Browser(session, request);
    } catch (error) {
      response.writeHead(400, { "content-type": "text/plain; charset=utf-8" }).end(`${error}\n`);
      return;
    }
    if (!scopes.has(request)) {
      scopes.set(request, scope);
      if (token === undefined) tokenless.add(request);
      answerWithToken(request, response, session, browser);
      keepCurrent(request, session);
    }
    if (cache) request.cache = cache.using(session);
    if (cache && !ambientEnabled()) return void next();
    enter(scope, () => {
      // Otherwise their listeners would run in the socket's context.
      request.emit = AsyncResource.bind(request.emit.bind(request));
      response.emit = AsyncResource.bind(response.emit.bind(response));
      // A request whose caller has left is not over while its handler still works towards an answer.
      const end = () => setImmediate(() => (scope.ended = true));
      response.once("close", () => (response.headersSent ? end() : onEnd(response, end)));
      next();
    });
  };
}

/** The session of a request that has passed the middleware. */
export function sessionOf(request: IncomingMessage): Session {
  const scope = scopes.get(request);
  if (!scope) throw new WaypointError("NOSESSION", "this request has not passed Waypoint's middleware");
  return scope.session;
}

/** Lets a proxy that forwards the request's headers send the token as it stands then. */
function keepCurrent(request: IncomingMessage, session: Session): void {
  const follow = (holder: object, key: PropertyKey, get: () => unknown = () => session.export()) =>
    Object.defineProperty(holder, key, { configurable: true, enumerable: true, get, set: (token: unknown) => session.relay(String(token)) });
  const { headers, headersDistinct = {}, rawHeaders = [] } = request; // Node makes the first two from the last
  const sender = nameOf(session);
  follow(headers, HEADER);
  follow(headersDistinct, HEADER, () => [session.export()]);
  [headers[SENDER_HEADER], headersDistinct[SENDER_HEADER]] = [sender, [sender]];
  // Only a client whose trailers are read here may ask for them; see outgoing.ts. gRPC needs the header, and relays trailers.
  const hidden = headers["content-type"]?.startsWith("application/grpc") ? [] : ["te"];
  for (const name of hidden) for (const holder of [headers, headersDistinct]) delete holder[name];
  for (let i = rawHeaders.length - 2; i >= 0; i -= 2) if ([HEADER, SENDER_HEADER, ...hidden].includes(rawHeaders[i]!.toLowerCase())) rawHeaders.splice(i, 2);
  follow(rawHeaders, rawHeaders.push(SENDER_HEADER, sender, HEADER));
}

/** Moves the tokens among the fields, as a proxy relays them, into the session, and returns the other fields. */
function takeTokens(fields: Fields, session: Session): Field[] {
  const isToken = ([name]: Field) => name.toLowerCase() === HEADER;
  for (const [, value] of pairsOf(fields).filter(isToken)) for (const token of valuesOf(value)) session.relay(token);
  return pairsOf(fields).filter((field) => !isToken(field));
}

/** Gives the response the fields of a `writeHead`. Node would keep only the last of a repeated one, once any header is set. */
function setFields(response: ServerResponse, fields: readonly Field[]): void {
  const seen = new Set<string>();
  for (const [name, value] of fields) {
    if (name === "") continue;
    response.setHeader(name, seen.has(name.toLowerCase()) ? [...valuesOf(response.getHeader(name)), ...valuesOf(value)] : (value as string));
    seen.add(name.toLowerCase());
  }
}

/** Returns whether the browser will have the session's past. */
function setCookies(response: ServerResponse, browser: Browser, session: Session): boolean {
  const header = (name: string) => valuesOf(response.getHeader(name));
  const cookies = browser.cookies(response.getHeaders());
  if (cookies.length > 0) response.setHeader("set-cookie", [...header("set-cookie"), ...cookies]);
  return !session.broken && !browser.isShared(response.getHeaders());
}

/** Throws what `writeHead` would, by calling it on a response that goes nowhere. Later, nobody could catch that. */
function rehearse(response: ServerResponse, args: readonly unknown[], fields: readonly Field[]): void {
  // HTTP/2 has no such response, but checks a field as it is set.
  if (!(response instanceof ServerResponse)) return setFields(response, fields);
  const trial = new ServerResponse(response.req);
  setFields(trial, Object.entries(response.getHeaders()));
  trial.statusMessage = response.statusMessage;
  trial.writeHead(...(args as [number]));
}

/** The arguments of a `writeHead`: the status and its text, and the fields but for tokens. */
interface Head {
  line: unknown[];
  fields: Field[];
}

/**
 * Puts the token into the response at the last moment. Node fixes the header in `writeHead`, but sends it only
 * with the body. The caller would miss a cache write between the two, so the call of `writeHead` waits.
 */
function answerWithToken(request: IncomingMessage, response: ServerResponse, session: Session, browser?: Browser): void {
  const writeHead = response.writeHead.bind(response) as (...args: unknown[]) => ServerResponse;
  const addTrailers = response.addTrailers.bind(response) as (fields: Fields) => void;
  const { [SENDER_HEADER]: sender, te } = request.headers;
  let held: Head | undefined;
  let sending = false;
  let sentToken: string | undefined;
  let trailers: Record<string, unknown> = {};
  let ended = false;
  let ending: Ending | undefined;
  let owed: string[] | undefined;
  let owesSave = false;
  /** Whether the header leaves with the body's end, and so covers everything. */
  let whole = false;
  let promised = false;
  const login = new Login(request, response, scopes.get(request)!);
  const failIfMisled = () => {
    // A service's caller refuses such a token, but a browser would go on without it.
    if (browser && session.damaged) fail(response, new WaypointError("BADTOKEN", "a callee's token was damaged or dropped"));
  };
  /** What other middleware writes between the application's `end` and the real one, while the header can still wait. */
  const putOff: Buffer[] = [];

  const sendHead = ({ line, fields }: Head) => {
    held = undefined;
    setFields(response, fields);
    const relayed = response.getHeader(HEADER);
    if (relayed !== undefined) session.relay(String(relayed));
    const token = session.exportToCaller();
    owed &&= [];
    if (browser && token.length > MAX_HEADER_CHARS) response.removeHeader(HEADER);
    else response.setHeader(HEADER, token);
    if (sender !== undefined) response.setHeader(SENDER_HEADER, sender);
    else response.removeHeader(SENDER_HEADER);
    const awaitsToken = browser ? setCookies(response, browser, session) : !tokenless.has(request);
    promised = awaitsToken && !browser && !whole && /trailers/i.test(String(te)) && mayTakeTrailer(request, response, line[0] as number);
    if (promised) response.setHeader(PROMISE_HEADER, "follows");
    else response.removeHeader(PROMISE_HEADER);
    writeHead(...line);
    sentToken = token;
    if (awaitsToken) ending = Ending.of(request, response, session, { browser: browser !== undefined, promised });
  };

  response.writeHead = (...args: unknown[]) => {
    if (sentToken !== undefined) return writeHead(...args); // Node reports the mistake
    if (held) return response;
    const head = { line: args.filter((arg) => !isFields(arg)), fields: takeTokens(args.find(isFields) ?? {}, session) };
    if (sending) {
      sendHead(head); // Node sends implicit headers through writeHead too
    } else {
      rehearse(response, args, head.fields);
      response.statusCode = args[0] as number;
      held = head;
    }
    return response;
  };
  Object.defineProperty(response, "headersSent", { configurable: true, get: () => held !== undefined || sentToken !== undefined });

  response.addTrailers = (fields) => {
    trailers = {}; // HTTP/2 takes no list
    for (const [name, value] of takeTokens(fields, session)) trailers[name] = Object.hasOwn(trailers, name) ? [trailers[name], value].flat() : value;
    addTrailers(trailers);
  };

  const write = response.write.bind(response) as (...args: unknown[]) => boolean;
  for (const method of ["write", "end", "flushHeaders"] as const) {
    const send = response[method].bind(response) as (...args: unknown[]) => never;
    response[method] = (...args: unknown[]) => {
      failIfMisled();
      // Such middleware may be saving to the cache, as express-session does.
      if (method === "write" && owed && !sending && isChunk(args[0])) {
        if (!held) response.writeHead(response.statusCode);
        // The writer may use its buffer again once it has been called back.
        putOff.push(Buffer.from(bytesOf(args[0], args[1])));
        for (const arg of args) if (typeof arg === "function") process.nextTick(arg);
        return true as never;
      }
      sending = true;
      whole ||= method === "end";
      try {
        if (held) sendHead(held);
      } catch (error) {
        // HTTP/2 refuses some fields only as they leave. The caller may be a pipe, and then nobody would catch this.
        process.emitWarning(error as Error);
        response.destroy(error as Error);
      }
      for (const chunk of putOff.splice(0)) {
        if (ending) ending.write(write, [chunk]);
        else write(chunk);
      }
      if (ended) return send(...args); // in HTTP/2 and in Fastify's `inject`, `end` calls `write`
      if (method === "write") {
        if (sentToken === undefined && isChunk(args[0])) response.writeHead(response.statusCode);
        if (ending) return ending.write(write, args) as never;
      } else if (method === "end") {
        const token = session.exportToCaller();
        if (promised || (sentToken !== undefined && sentToken !== token)) addTrailers({ ...trailers, [HEADER]: token });
        ended = true;
        ending?.end(write, owed && !owesSave ? owed : session.tokens());
      }
      return send(...args);
    };
  }
  onEnd(response, () => {
    failIfMisled();
    owesSave ||= sentToken !== undefined && (login.changed || login.heldEnd);
    owed ??= session.tokens();
  });
}
