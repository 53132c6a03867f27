// Follows a session's HTTP requests beneath the client that makes them. fetch hides trailers, a dispatcher that retries
// hides whole responses, and a proxy may send headers that it copied some time ago. Node publishes each request, but
// in a pool with a queue it does so in another's async context. So a request names its session in a header.
import { randomUUID } from "node:crypto";
import { subscribe } from "node:diagnostics_channel";
import type { ClientRequest, IncomingMessage } from "node:http";
import { HEADER, type Session } from "./session.js";
import { isWhole, SEPARATOR } from "./token.js";

/**
 * It means something only to the process that made it. Middleware sends it back, which shows that the response was made
 * for this session, and is no cache's copy of another's.
 */
export const SENDER_HEADER = "waypoint-sender";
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

/** The values of a header, in a flat list of names and values. */
const valuesIn = (fields: readonly unknown[] | null, header = HEADER) =>
  (fields ?? []).filter((_, i) => i % 2 === 1 && String(fields![i - 1]).toLowerCase() === header).map(String);

interface Sent {
  session: Session;
  /** Those of the session's tokens that the request had. */
  tokens: string[];
}

/** A proxy has no client to merge tokens, so without replacing them it would give a browser one more with each response. */
function receive({ session, tokens }: Sent, fields: readonly unknown[]): void {
  const reply = valuesIn(fields).flatMap((value) => value.split(SEPARATOR)).join(".");
  const replaces = session.inCookies && valuesIn(fields, SENDER_HEADER).includes(nameOf(session));
  const covered = replaces ? tokens.filter((token) => first.get(session)!.includes(token)) : [];
  if (isWhole(reply)) session.advance(covered, reply); // whoever gets the response reports a bad one
}

interface UndiciRequest {
  /** A flat list, or in undici 5 their text. */
  headers: unknown;
  addHeader(name: string, value: string): void;
}

const sent = new WeakMap<UndiciRequest, Sent>();

subscribe("undici:request:create", (message) => {
  const { request } = message as { request: UndiciRequest };
  const headers = String(request.headers);
  const session = named.get(SENDER.exec(headers)?.[1] ?? "")?.deref();
  if (!session || !headers.toLowerCase().includes(HEADER)) return;
  sent.set(request, { session, tokens: session.tokens() });
  const missing = session.tokens().filter((token) => !headers.includes(token));
  if (missing.length > 0) request.addHeader(HEADER, missing.join("."));
  if (!/(^|,|\n)te(,|: )/i.test(headers)) request.addHeader("te", "trailers");
});

subscribe("undici:request:headers", (message) => {
  const { request, response } = message as { request: UndiciRequest; response: { headers: unknown[] } };
  if (sent.has(request)) receive(sent.get(request)!, response.headers);
});

subscribe("undici:request:trailers", (message) => {
  const { request, trailers } = message as { request: UndiciRequest; trailers: unknown[] | null };
  for (const token of valuesIn(trailers)) sent.get(request)?.session.relay(token);
});

// Most proxies on node:http drop trailers.
subscribe("http.client.response.finish", (message) => {
  const { request, response } = message as { request: ClientRequest; response: IncomingMessage };
  const session = named.get(String(request.getHeader(SENDER_HEADER)))?.deref();
  if (!session) return;
  receive({ session, tokens: String(request.getHeader(HEADER)).split(".") }, response.rawHeaders);
  response.once("end", () => valuesIn(response.rawTrailers).forEach((token) => session.relay(token)));
});
