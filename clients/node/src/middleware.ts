import { AsyncResource } from "node:async_hooks";
import type { IncomingMessage, ServerResponse } from "node:http";
import { Http2ServerRequest } from "node:http2";
import type { Duplex } from "node:stream";
import type { Handle } from "./client.js";
import { Browser, checkDomain } from "./cookie.js";
import { WaypointError } from "./errors.js";
import { around } from "./gate.js";
import { Login } from "./login.js";
import { nameOf, SENDER_HEADER, watchRequests } from "./outgoing.js";
import { answerWithToken } from "./response.js";
import { ambientEnabled, enter, type Scope } from "./scope.js";
import { HEADER, Session } from "./session.js";
import { COPY_MARK, EVERYWHERE, isWhole, withoutCopyMarks } from "./token.js";
import { switchWithToken } from "./upgrade.js";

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
  /**
   * Says which requests come from callers that keep no cookies, but may know of recent writes. With no token, such a request
   * sees every write acknowledged so far. Its first cache call takes a round trip to the furthest region, and fails while
   * any is cut off.
   */
  isWebhook?: (request: IncomingMessage) => boolean;
  /**
   * Treats as a webhook every request that would be refused for having no token. It is off because it hides a dropped token
   * behind that cost. Turn it on while callers are being upgraded. See journal/decisions/clients/finding-a-dropped-token.md.
   */
  allowTokenless?: boolean;
  /** False for a site that must set no cookies. A browser's request may then miss what its last one wrote. */
  cookies?: boolean;
  /** A domain such as "example.com", whose hosts all get a browser's token. By default only this host does. */
  cookieDomain?: string;
}

export interface Middleware {
  (request: IncomingMessage, response: ServerResponse, next: () => void): void;
  /** The same for a server's "upgrade" event. `next` hands the socket to a WebSocket server. */
  upgrade(request: IncomingMessage, socket: Duplex, next: () => void): void;
}

const PLAIN = "text/plain; charset=utf-8";

/** A request has one session, however many layers of middleware it passes. */
const scopes = new WeakMap<IncomingMessage, Scope<Session>>();
/** Requests that came without a token. Their header is this middleware's own, and counts for nothing in another layer. */
const tokenless = new WeakSet<IncomingMessage>();

/**
 * Middleware for node:http, Express or Connect. It binds `request.cache` to the caller's session. The caller sees all
 * that the session did before the bytes that it has read were written, also in a stream.
 * A request with a damaged token, or with none unless it is an entry point, gets 400 Bad Request.
 */
export function middleware({ cache, isEntryPoint, isWebhook, allowTokenless, cookies = true, cookieDomain }: MiddlewareOptions = {}): Middleware {
  checkDomain(cookieDomain);
  watchRequests();

  /** Throws if the request is to be refused. */
  function accept(request: IncomingMessage, response?: ServerResponse): Scope<Session> {
    const scope = scopes.get(request) ?? { session: new Session(), ended: false };
    const { session } = scope;
    const token = tokenless.has(request) ? undefined : request.headers[HEADER]?.toString();
    if (token !== undefined && !isWhole(token)) throw new WaypointError("BADTOKEN", "the token is empty, damaged or cut short");
    const entry = token === undefined && isEntryPoint?.(request);
    const fresh = token === undefined && (isWebhook?.(request) || (allowTokenless && !entry));
    if (fresh) session.merge(EVERYWHERE);
    else if (!entry) session.merge(scopes.has(request) ? token && withoutCopyMarks(token) : token);
    if (cache) request.cache = cache.using(session);
    if (scopes.has(request)) return scope;
    const browser = cookies && entry && !fresh ? new Browser(session, request, cookieDomain) : undefined;
    scopes.set(request, scope);
    if (token === undefined) tokenless.add(request);
    else session.follow(token, () => mayBringMore(request));
    if (isUpgrade(request)) switchWithToken(request.socket, session, browser);
    if (response) {
      answerWithToken(request, response, session, browser);
      new Login(request, response, scope);
    }
    keepCurrent(request, session);
    return scope;
  }

  function pass(request: IncomingMessage, response: ServerResponse | undefined, refuse: (text: string) => void, next: () => void): void {
    let scope: Scope;
    try {
      scope = accept(request, response);
    } catch (error) {
      return refuse(`${error}\n`);
    }
    if (cache && !ambientEnabled()) next();
    else enter(scope, () => (keepAmbient(scope, request, response), next()));
  }

  const carry: Middleware = (request, response, next) => pass(request, response, (text) => void response.writeHead(400, { "content-type": PLAIN }).end(text), next);
  carry.upgrade = (request, socket, next) => pass(request, undefined, (text) => refuseUpgrade(socket, text), next);
  return carry;
}

function refuseUpgrade(socket: Duplex, text: string): void {
  socket.on("error", () => {}).end(`HTTP/1.1 400 Bad Request\r\nconnection: close\r\ncontent-type: ${PLAIN}\r\n\r\n${text}`, () => socket.destroy());
}

/** Whether the server has handed the socket to a listener for "upgrade". Some frameworks then run their middleware. */
const isUpgrade = (request: IncomingMessage) => Reflect.get(request, "upgrade") === true;

function mayBringMore(request: IncomingMessage): boolean {
  if (isUpgrade(request)) return !request.socket.destroyed;
  return !request.complete && !request.destroyed && !(request instanceof Http2ServerRequest && request.stream.endAfterHeaders);
}

/** Gives the request's listeners its ambient session, until the request is over. They would run in the socket's context. */
function keepAmbient(scope: Scope, request: IncomingMessage, response?: ServerResponse): void {
  const answer = response ?? request.socket;
  for (const emitter of [request, answer] as NodeJS.EventEmitter[]) emitter.emit = AsyncResource.bind(emitter.emit.bind(emitter));
  const over = () => setImmediate(() => (scope.ended = true));
  // A request whose caller has left is not over while its handler still works towards an answer.
  answer.once("close", () => (response?.headersSent === false ? around(response, "end", (end) => (over(), end())) : over()));
}

/** The session of a request that has passed the middleware. */
export function sessionOf(request: IncomingMessage): Session {
  const scope = scopes.get(request);
  if (!scope) throw new WaypointError("NOSESSION", "this request has not passed Waypoint's middleware");
  return scope.session;
}

/**
 * Lets a proxy forward the request's headers. A copy may leave at any later time, so it ends in COPY_MARK. The clients
 * that outgoing.ts follows replace that with the token as it stands then.
 */
function keepCurrent(request: IncomingMessage, session: Session): void {
  const current = () => session.export() + COPY_MARK;
  const follow = (holder: object, key: PropertyKey, get: () => unknown = current) =>
    Object.defineProperty(holder, key, { configurable: true, enumerable: true, get, set: (token: unknown) => session.relay(withoutCopyMarks(String(token))) });
  const { headers, headersDistinct = {}, rawHeaders = [] } = request; // Node makes the first two from the last
  const sender = nameOf(session);
  follow(headers, HEADER);
  follow(headersDistinct, HEADER, () => [current()]);
  [headers[SENDER_HEADER], headersDistinct[SENDER_HEADER]] = [sender, [sender]];
  for (let i = rawHeaders.length - 2; i >= 0; i -= 2) if ([HEADER, SENDER_HEADER].includes(rawHeaders[i]!.toLowerCase())) rawHeaders.splice(i, 2);
  follow(rawHeaders, rawHeaders.push(SENDER_HEADER, sender, HEADER));
}
