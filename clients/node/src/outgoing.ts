// Follows a session's HTTP requests beneath the client that makes them. fetch hides trailers, a dispatcher that retries
// hides whole responses, and a proxy may send headers that it copied some time ago. Node publishes each request, but
// in a pool with a queue it does so in another's async context. So a request names its session in a header.
import { randomUUID } from "node:crypto";
import { subscribe } from "node:diagnostics_channel";
import { Agent, ClientRequest, type IncomingMessage, type RequestOptions } from "node:http";
import { WaypointError } from "./errors.js";
import { type Field, type Fields, pairsOf, valuesOf } from "./fields.js";
import { copiesOf, DAMAGED, HEADER, type Session } from "./session.js";
import { isWhole, SEPARATOR } from "./token.js";
import { trailersOfEnding, watchTrailers } from "./trailers.js";

/**
 * It means something only to the process that made it. Middleware sends it back, which shows that the response was made
 * for this session, and is no cache's copy of another's.
 */
export const SENDER_HEADER = "waypoint-sender";
/** A response has this if its token will follow in a trailer, whether or not its session moves on. */
export const PROMISE_HEADER = "waypoint-trailer";
const SENDER = new RegExp(`${SENDER_HEADER}(?:,|: )([\\w-]+)`, "i");

const names = new WeakMap<Session, string>();
/** The tokens that a session had when it was named. Every request with that name covers them, even one whose response a cache repeats. */
const first = new WeakMap<Session, string[]>();
const named = new Map<string, WeakRef<Session>>();
const collected = new FinalizationRegistry((name: string) => named.delete(name));

/** The value of SENDER_HEADER. */
export function nameOf(session: Session): string {
  let name = names.get(session);
  if (name === undefined) {
    names.set(session, (name = randomUUID()));
    named.set(name, new WeakRef(session));
    first.set(session, session.tokens());
    collected.register(session, name);
  }
  return name;
}

/** The values of a header, which undici gives in a list, or for HTTP/2 in an object. */
const valuesIn = (fields: Fields | null, header = HEADER) =>
  pairsOf(fields ?? []).flatMap(([name, value]) => (name.toLowerCase() === header ? valuesOf(value) : []));

interface Sent {
  session: Session;
  /** Those of the session's tokens that the request had. */
  tokens: string[];
  host: string;
  /** Whether the request may have asked for trailers. Otherwise a promise of one is in a cache's copy. */
  asked: boolean;
  promised?: boolean;
  /** The tokens that the session took from the header. If it has replaced one, that would look like news in the trailer. */
  taken?: string[];
}

/** A proxy has no client to merge tokens, so without replacing them it would give a browser one more with each response. */
function receive(from: Sent, fields: Fields): void {
  const { session, tokens } = from;
  from.promised = valuesIn(fields, PROMISE_HEADER).length > 0;
  const reply = valuesIn(fields).flatMap((value) => value.split(SEPARATOR)).join(".");
  const replaces = session.inCookies && valuesIn(fields, SENDER_HEADER).includes(nameOf(session));
  const covered = replaces ? tokens.filter((token) => first.get(session)!.includes(token)) : [];
  if (!isWhole(reply)) return; // whoever gets the response reports that
  session.advance(covered, reply);
  from.taken = reply.split(".");
}

/** The hosts that a promised trailer has failed to come from. They are asked for no more, and so break a response off if they must. */
const dropping = new Set<string>();

function receiveTrailer({ session, host, asked, promised, taken }: Sent, fields: Fields | null): void {
  const tokens = valuesIn(fields);
  for (const token of tokens.flatMap((value) => value.split(SEPARATOR))) if (!taken?.includes(token)) session.relay(token);
  if (tokens.length > 0 || !asked || !promised) return;
  dropping.add(host);
  session.relay(DAMAGED);
  process.emitWarning(new WaypointError("NOTOKEN", `a proxy before ${host} passes TE on and drops trailers, so this session has missed a token and will fail`));
}

interface UndiciRequest {
  origin: unknown;
  /** A flat list, or in undici 5 their text. */
  headers: string | unknown[];
  addHeader(name: string, value: string): void;
}

const sent = new WeakMap<object, Sent>();

const withoutTe = (fields: Field[]) => fields.filter(([name]) => name.toLowerCase() !== "te");

subscribe("undici:request:create", (message) => {
  const { request } = message as { request: UndiciRequest };
  const [headers, host] = [String(request.headers), String(request.origin)];
  const session = named.get(SENDER.exec(headers)?.[1] ?? "")?.deref();
  if (!session || !headers.toLowerCase().includes(HEADER)) return;
  const asked = !dropping.has(host);
  sent.set(request, { session, tokens: session.tokens(), host, asked });
  const missing = session.tokens().filter((token) => !headers.includes(token));
  if (missing.length > 0) request.addHeader(HEADER, missing.join("."));
  if (!asked) request.headers = Array.isArray(request.headers) ? withoutTe(pairsOf(request.headers)).flat() : request.headers.replace(/^te: .*\r\n/im, "");
  else if (!/(^|,|\n)te(,|: )/i.test(headers)) request.addHeader("te", "trailers");
});

subscribe("undici:request:headers", (message) => {
  const { request, response } = message as { request: UndiciRequest; response: { headers: Fields } };
  if (sent.has(request)) receive(sent.get(request)!, response.headers);
});

watchTrailers(SENDER_HEADER);

subscribe("undici:request:trailers", (message) => {
  const { request, trailers } = message as { request: UndiciRequest; trailers: Fields | null };
  const from = sent.get(request);
  if (from) receiveTrailer(from, valuesIn(trailers).length > 0 ? trailers : trailersOfEnding(nameOf(from.session)));
});

/** A request's port or socket, which it tells only its agent. One that is made with a list of headers or with Expect does so too late. */
const ports = new WeakMap<ClientRequest, unknown>();

/** Returns the fields with the current token, if they name a session. */
function refreshed(request: ClientRequest, fields: Field[]): Field[] | undefined {
  const session = named.get(String(copiesOf(SENDER_HEADER, fields)))?.deref();
  if (!session) return undefined;
  const given = copiesOf(HEADER, fields).flatMap((value) => value.split(SEPARATOR));
  const tokens = given.length > 0 ? [...new Set([...given, ...session.tokens()])] : []; // a proxy may keep the token from a third party
  const host = ports.has(request) ? `${request.host}:${ports.get(request)}` : request.host;
  const asked = !dropping.has(host);
  sent.set(request, { session, tokens, host, asked });
  const others = (asked ? fields : withoutTe(fields)).filter(([name]) => name.toLowerCase() !== HEADER);
  if (tokens.length === 0) return others;
  if (asked && copiesOf("te", fields).length === 0) others.push(["te", "trailers"]);
  return [...others, [HEADER, tokens.join(".")]];
}

let watching = false;

/** Middleware calls this before its first request. node:http publishes a request only once that has left. */
export function watchRequests(): void {
  if (watching) return;
  watching = true;
  type Store = (this: ClientRequest, line: string, headers: unknown) => void;
  const requests = ClientRequest.prototype as unknown as { _storeHeader: Store };
  const store = requests._storeHeader;
  requests._storeHeader = function (line, headers) {
    const fields = Array.isArray(headers) ? pairsOf(headers) : this.getRawHeaderNames().map((name): Field => [name, this.getHeader(name)]);
    store.call(this, line, refreshed(this, fields) ?? headers);
  };
  type Add = (this: Agent, request: ClientRequest, options?: RequestOptions, ...others: unknown[]) => unknown;
  const agents = Agent.prototype as unknown as { addRequest: Add };
  const add = agents.addRequest;
  agents.addRequest = function (request, options, ...others) {
    ports.set(request, options?.socketPath ?? options?.port);
    return add.call(this, request, options, ...others);
  };
}

// Most proxies on node:http drop trailers.
subscribe("http.client.response.finish", (message) => {
  const { request, response } = message as { request: ClientRequest; response: IncomingMessage };
  const from = sent.get(request);
  if (!from) return;
  receive(from, response.rawHeaders);
  response.once("end", () => receiveTrailer(from, response.rawTrailers));
});
