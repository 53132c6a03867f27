// Follows a session's HTTP requests beneath the client that makes them. fetch hides a body's end, a dispatcher that retries
// hides whole responses, and a proxy may send headers that it copied some time ago. Node publishes each request, but
// in a pool with a queue it does so in another's async context. So a request names its session in a header.
import { randomUUID } from "node:crypto";
import { subscribe } from "node:diagnostics_channel";
import { ClientRequest, type IncomingMessage } from "node:http";
import { type Field, type Fields, pairsOf, valuesOf } from "./fields.js";
import { copiesOf, HEADER, type Session } from "./session.js";
import { isWhole, joined, NEW, SEPARATOR, withoutCopyMarks } from "./token.js";

/**
 * It means something only to the process that made it. Middleware sends it back, which shows that the response was made
 * for this session, and is no cache's copy of another's.
 */
export const SENDER_HEADER = "waypoint-sender";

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
  /** Whether the response has ended or failed. */
  over?: boolean;
}

/** A proxy has no client to merge tokens, so without replacing them it would give a browser one more with each response. */
function receive({ session, tokens }: Sent, fields: Fields, isOpen: () => boolean): void {
  const reply = valuesIn(fields).flatMap((value) => value.split(SEPARATOR)).join(".");
  const replaces = session.inCookies && valuesIn(fields, SENDER_HEADER).includes(nameOf(session));
  const covered = replaces ? tokens.filter((token) => first.get(session)!.includes(token)) : [];
  if (!isWhole(reply)) return; // whoever gets the response reports that
  session.advance(covered, reply);
  session.follow(reply, isOpen);
}

const sent = new WeakMap<object, Sent>();

/** Returns the fields with the current token, if they name a session. */
function refreshed(request: object, fields: Field[]): Field[] | undefined {
  const session = named.get(String(copiesOf(SENDER_HEADER, fields)))?.deref();
  if (!session) return undefined;
  const given = copiesOf(HEADER, fields).map(withoutCopyMarks);
  sent.set(request, { session, tokens: given.length > 0 ? session.tokens() : [] });
  if (given.length === 0) return undefined; // a proxy may keep the token from a third party
  const parts = new Set([session.export(), ...given].flatMap((value) => value.split(SEPARATOR)));
  parts.delete(NEW);
  return [...fields.filter(([name]) => name.toLowerCase() !== HEADER), [HEADER, joined([...parts])]];
}

interface UndiciRequest {
  /** A flat list, or in undici 5 their text. */
  headers: string | unknown[];
}

subscribe("undici:request:create", (message) => {
  const { request } = message as { request: UndiciRequest };
  const { headers } = request;
  const isText = typeof headers === "string";
  const fields = refreshed(request, isText ? [...headers.matchAll(/^(.+?): (.*)$/gm)].map(([, name, value]) => [name!, value]) : pairsOf(headers));
  if (fields) request.headers = isText ? fields.map(([name, value]) => `${name}: ${value}\r\n`).join("") : fields.flat();
});

subscribe("undici:request:headers", (message) => {
  const { request, response } = message as { request: UndiciRequest; response: { headers: Fields } };
  const from = sent.get(request);
  if (from) receive(from, response.headers, () => !from.over);
});

// undici publishes "trailers" at the end of every response.
for (const ending of ["undici:request:trailers", "undici:request:error"]) {
  subscribe(ending, (message) => {
    const from = sent.get((message as { request: UndiciRequest }).request);
    if (from) from.over = true;
  });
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
}

subscribe("http.client.response.finish", (message) => {
  const { request, response } = message as { request: ClientRequest; response: IncomingMessage };
  const from = sent.get(request);
  if (from) receive(from, response.rawHeaders, () => !response.complete && !response.destroyed);
});
