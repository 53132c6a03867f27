// Follows a session's HTTP requests beneath the client that makes them. fetch hides trailers, a dispatcher that retries
// hides whole responses, and a proxy may send headers that it copied some time ago. Node publishes each request, but
// in a pool with a queue it does so in another's async context. So a request names its session in a header.
import { randomUUID } from "node:crypto";
import { subscribe } from "node:diagnostics_channel";
import type { ClientRequest, IncomingMessage } from "node:http";
import { HEADER, type Session } from "./session.js";

/** It means something only to the process that made it. */
export const SENDER_HEADER = "waypoint-sender";
const SENDER = new RegExp(`${SENDER_HEADER}(?:,|: )([\\w-]+)`, "i");

const names = new WeakMap<Session, string>();
const named = new Map<string, WeakRef<Session>>();
const collected = new FinalizationRegistry((name: string) => named.delete(name));

/** The value of SENDER_HEADER. */
export function nameOf(session: Session): string {
  let name = names.get(session);
  if (name === undefined) {
    names.set(session, (name = randomUUID()));
    named.set(name, new WeakRef(session));
    collected.register(session, name);
  }
  return name;
}

/** The tokens in a flat list of names and values. */
const tokensIn = (fields: readonly unknown[] | null) => (fields ?? []).filter((_, i) => i % 2 === 1 && String(fields![i - 1]).toLowerCase() === HEADER).map(String);

interface UndiciRequest {
  /** A flat list, or in undici 5 their text. */
  headers: unknown;
  addHeader(name: string, value: string): void;
}

const senders = new WeakMap<UndiciRequest, Session>();

subscribe("undici:request:create", (message) => {
  const { request } = message as { request: UndiciRequest };
  const headers = String(request.headers);
  const session = named.get(SENDER.exec(headers)?.[1] ?? "")?.deref();
  if (!session || !headers.toLowerCase().includes(HEADER)) return;
  senders.set(request, session);
  const missing = session.tokens().filter((token) => !headers.includes(token));
  if (missing.length > 0) request.addHeader(HEADER, missing.join("."));
});

subscribe("undici:request:headers", (message) => {
  const { request, response } = message as { request: UndiciRequest; response: { headers: unknown[] } };
  try {
    for (const token of tokensIn(response.headers)) senders.get(request)?.merge(token);
  } catch {
    // Whoever gets the response reports a damaged token.
  }
});

subscribe("undici:request:trailers", (message) => {
  const { request, trailers } = message as { request: UndiciRequest; trailers: unknown[] | null };
  for (const token of tokensIn(trailers)) senders.get(request)?.relay(token);
});

// Most proxies on node:http drop trailers.
subscribe("http.client.response.finish", (message) => {
  const { request, response } = message as { request: ClientRequest; response: IncomingMessage };
  const session = named.get(String(request.getHeader(SENDER_HEADER)))?.deref();
  if (!session) return;
  const relay = (fields: string[]) => tokensIn(fields).forEach((token) => session.relay(token));
  relay(response.rawHeaders);
  response.once("end", () => relay(response.rawTrailers));
});
