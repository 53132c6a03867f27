// Follows a session's HTTP requests beneath the client that makes them. fetch hides a body's end, a dispatcher that retries
// hides whole responses, and a proxy may send headers that it copied some time ago. Node publishes each request, but
// in a pool with a queue it does so in another's async context. So a request names its session in a header.
import { randomUUID } from "node:crypto";
import { subscribe } from "node:diagnostics_channel";
import { ClientRequest, type IncomingMessage } from "node:http";
import { type Duplex, pipeline, type Readable, Transform } from "node:stream";
import { WaypointError } from "./errors.js";
import { type Field, type Fields, pairsOf, valuesOf } from "./fields.js";
import { around, fail, Gate } from "./gate.js";
import { Outlet } from "./outlet.js";
import { copiesOf, HEADER, type Session } from "./session.js";
import { COPY_MARK, EVERYWHERE, isRegionMark, isWhole, joined, mayBeUndated, NEW, SEPARATOR, withoutCopyMarks } from "./token.js";

/**
 * It means something only to the process that made it: a session's name, and as a request leaves, "+" and its number.
 * Middleware sends it back, which shows that the response was made for this request, and is no cache's copy of another's.
 */
export const SENDER_HEADER = "waypoint-sender";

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

/** The session that a value of SENDER_HEADER names. */
export const sessionNamed = (sender: string): Session | undefined => named.get(sender.split("+")[0]!)?.deref();

const OWN_REQUEST = "+own";
/** A fallback's time also does for one this much later, since servers allow for a standby that is further behind than any may be. */
const SAME_FALLBACK_MS = 5000;
let sentCount = 0;

/** The values of a header, which undici gives in a list, or for HTTP/2 in an object. */
const valuesIn = (fields: Fields | null, header = HEADER) =>
  pairsOf(fields ?? []).flatMap(([name, value]) => (name.toLowerCase() === header ? valuesOf(value) : []));

interface Sent {
  session: Session;
  /** Its value of SENDER_HEADER. */
  sender: string;
  /** A proxy's callee need not carry the token, but one that is given `requestHeaders` must. */
  demandsToken: boolean;
  /** Those of the session's tokens that the request had. */
  tokens: string[];
  /** The session's count as it left. */
  undatedArrivals: number;
  sentAt: number;
  /** It is set if the request goes on after its header. */
  outlet?: Outlet;
  /** undici's, in HTTP/1. */
  socket?: Duplex;
  /** Whether the response has ended or failed. */
  over?: boolean;
}

/** A proxy may have no client to merge tokens, so without replacing them it would gain one with each response. */
function receive({ session, sender, tokens, undatedArrivals, sentAt, outlet }: Sent, fields: Fields, isOpen: () => boolean): void {
  const reply = valuesIn(fields).flatMap((value) => value.split(SEPARATOR)).join(".");
  if (!isWhole(reply)) return; // whoever gets the response reports that
  const covered = valuesIn(fields, SENDER_HEADER).includes(sender) ? tokens : [];
  // The reply does not cover a fallback that has come again since the request left, with the same text.
  const keepsUndated = undatedArrivals !== session.undatedArrivals && performance.now() - sentAt > SAME_FALLBACK_MS;
  session.advance(covered.filter((part) => !keepsUndated || !mayBeUndated(part)), joined(reply.split(".").filter((part) => !isRegionMark(part))));
  session.follow(reply, isOpen, outlet);
  outlet?.hear(reply);
}

/**
 * After a switch of protocols, as to a WebSocket, the socket is a stream in both directions. If its server owes a token and
 * gives none, this closes it and returns the error.
 */
function receiveSwitch(from: Sent, fields: Fields, socket: Duplex): Error | undefined {
  if (from.demandsToken && !isWhole(valuesIn(fields).join("."))) {
    const error = new WaypointError("NOTOKEN", `the server switched protocols without a good ${HEADER} header`);
    fail(socket, error);
    return error;
  }
  receive(from, fields, () => !socket.destroyed);
  new Gate(socket).outlet = from.outlet;
  return undefined;
}

const sent = new WeakMap<object, Sent>();

/**
 * Returns the fields with the current token, if they name a session.
 *
 * @param goesOn Whether more may be sent after the header has left. A handle's `fetch` sees to that itself, and sends no copy.
 */
function refreshed(request: object, fields: Field[], goesOn: boolean): Field[] | undefined {
  const name = String(copiesOf(SENDER_HEADER, fields));
  const session = sessionNamed(name);
  if (!session) return undefined;
  const given = copiesOf(HEADER, fields);
  const outlet = goesOn && given.some((value) => value !== withoutCopyMarks(value)) ? new Outlet(session) : undefined;
  const sender = `${nameOf(session)}+${++sentCount}`;
  sent.set(request, { session, sender, demandsToken: name.endsWith(OWN_REQUEST), tokens: given.length > 0 ? session.tokens() : [], undatedArrivals: session.undatedArrivals, sentAt: performance.now(), outlet });
  if (given.length === 0) return undefined; // a proxy may keep the token from a third party
  const parts = new Set([session.export(), ...given.map(withoutCopyMarks), ...(outlet?.marks ?? [])].flatMap((value) => value.split(SEPARATOR)));
  parts.delete(NEW);
  return [...fields.filter(([name]) => ![HEADER, SENDER_HEADER].includes(name.toLowerCase())), [HEADER, joined([...parts])], [SENDER_HEADER, sender]];
}

interface UndiciRequest {
  /** A flat list, or in undici 5 their text. */
  headers: string | unknown[];
  body: unknown;
  upgrade: string | null;
}

const isReadable = (body: unknown): body is Readable => typeof (body as Partial<Readable> | null)?.pipe === "function";
const isStream = (body: unknown): body is AsyncIterable<unknown> => (isReadable(body) ? !body.readableEnded : Symbol.asyncIterator in Object(body));

/** Passes each piece of a body on, and its end, once the request's header stands for all that the session has done. */
async function* covered<T>(body: AsyncIterable<T>, outlet: Outlet): AsyncGenerator<T> {
  for await (const piece of body) {
    await outlet.cover();
    yield piece;
  }
  await outlet.cover();
}

/** undici destroys a stream of the old kind, such as form-data's, as it ends. So later listeners hear "close" before "end". */
function pipeOldStream(body: Readable, to: Transform): void {
  body.on("end", () => to.end()).on("close", () => process.nextTick(() => to.writableEnded || to.destroy()));
  body.pipe(to, { end: false });
}

/** The same for a Readable, whose methods undici goes on using. It is left unread until undici reads, since a retry may need it. */
function coveredReadable(body: Readable, outlet: Outlet): Readable {
  const pass = (done: (error?: Error | null, piece?: unknown) => void, piece?: unknown) => void Promise.resolve(outlet.cover()).then(() => done(null, piece), done);
  const passed = new Transform({ objectMode: true, highWaterMark: 1, transform: (piece, _, done) => pass(done, piece), flush: pass });
  const connect = () => (Symbol.asyncIterator in Object(body) ? pipeline(body, passed, () => {}) : pipeOldStream(body, passed));
  // undici hears of each failure through listeners of its own.
  return passed.on("error", () => {}).once("resume", connect);
}

/** The method of a request that takes the socket after a switch of protocols: up to undici 7, and from 8. */
const SWITCH_METHODS = ["onUpgrade", "onRequestUpgrade"];

subscribe("undici:request:create", (message) => {
  const { request } = message as { request: UndiciRequest };
  const { headers, body, upgrade } = request;
  const isText = typeof headers === "string";
  const given = isText ? [...headers.matchAll(/^(.+?): (.*)$/gm)].map(([, name, value]): Field => [name!, value]) : pairsOf(headers);
  const fields = refreshed(request, given, isStream(body) || Boolean(upgrade));
  if (!fields) return;
  const onSwitch = SWITCH_METHODS.find((name) => name in request);
  if (upgrade && !onSwitch) {
    process.emitWarning(new WaypointError("UNSUPPORTED", "this version of undici hides a WebSocket's socket, so its server will refuse it; use the package ws"));
    fields.push([HEADER, "unsupported"]);
  }
  request.headers = isText ? fields.map(([name, value]) => `${name}: ${value}\r\n`).join("") : fields.flat();
  const from = sent.get(request)!;
  if (from.outlet && isStream(body)) request.body = isReadable(body) ? coveredReadable(body, from.outlet) : covered(body, from.outlet);
  // undici does not publish that socket.
  if (upgrade && onSwitch) around(request, onSwitch, (pass, [, fields, socket]) => (receiveSwitch(from, fields as Fields, socket as Duplex), pass()));
});

/** Has `listener` hear an event of undici's for the requests that name a session. */
function onUndici<T>(event: string, listener: (from: Sent, message: T) => void): void {
  subscribe(`undici:${event}`, (message) => {
    const from = sent.get((message as { request: UndiciRequest }).request);
    if (from) listener(from, message as T);
  });
}

onUndici<{ socket: Duplex }>("client:sendHeaders", (from, { socket }) => (from.socket = socket));
onUndici<{ response: { headers: Fields } }>("request:headers", (from, { response }) => {
  receive(from, response.headers, () => !from.over);
  if (!valuesIn(response.headers).some((value) => value.split(SEPARATOR).some(isRegionMark))) from.socket = undefined; // it is no stream
});
onUndici("request:error", (from) => (from.over = true));
// This comes at the end of every response. With "Connection: close", undici takes the connection's end for that, even in the
// middle of a chunked body. So the sender may have broken the stream off, after calls that it could not pin.
onUndici("request:trailers", (from) => {
  from.over = true;
  if (from.socket?.readable === false) from.session.merge(EVERYWHERE);
});

/** Whether a body may follow the header later. One that is given whole to `end` leaves with it. */
function streamsBody(request: ClientRequest, fields: Field[]): boolean {
  const isFramed = request.useChunkedEncodingByDefault || Number(copiesOf("content-length", fields)) > 0 || copiesOf("transfer-encoding", fields).length > 0;
  return isFramed && !ending.has(request);
}

/** Node writes out a list of headers as the request is made, but sends that text only with the body or the end. */
function refreshAsItLeaves(request: ClientRequest, fields: Field[]): void {
  const head = request as unknown as { _header: string; _headerSent: boolean };
  const refresh = () => {
    const own = head._headerSent ? [] : (refreshed(request, fields, false)?.slice(-2) ?? []);
    for (const [name, value] of own) head._header = head._header.replace(new RegExp(`^${name}: .*$`, "m"), () => `${name}: ${value}`);
  };
  for (const method of ["write", "end", "flushHeaders"]) around(request, method, (call) => (refresh(), call()));
}

const ending = new WeakSet<ClientRequest>();
let watching = false;

/** Comes before the first request that is to be followed. node:http publishes a request only once that has left. */
export function watchRequests(): void {
  if (watching) return;
  watching = true;
  type Method = (this: ClientRequest, ...args: unknown[]) => unknown;
  const requests = ClientRequest.prototype as unknown as { _storeHeader: Method; end: Method };
  const { _storeHeader: store, end } = requests;
  requests.end = function (...args) {
    ending.add(this);
    return end.apply(this, args);
  };
  requests._storeHeader = function (line, headers) {
    const fields = Array.isArray(headers) ? pairsOf(headers) : this.getRawHeaderNames().map((name): Field => [name, this.getHeader(name)]);
    const [streams, switches] = [streamsBody(this, fields), copiesOf("upgrade", fields).length > 0];
    store.call(this, line, refreshed(this, fields, streams || switches) ?? headers);
    const from = sent.get(this);
    if (streams && from?.outlet) new Gate(this).outlet = from.outlet;
    if (from && !streams && !switches && Array.isArray(headers)) refreshAsItLeaves(this, fields);
    if (!switches || !from) return;
    // Node does not publish such a response, and a listener would keep it from closing the socket.
    around(this, "emit", (emit, [event, response, socket]) => {
      const error = event === "upgrade" && receiveSwitch(from, (response as IncomingMessage).rawHeaders, socket as Duplex);
      return error ? this.emit("error", error) : emit();
    });
  };
}

subscribe("http.client.response.finish", (message) => {
  const { request, response } = message as { request: ClientRequest; response: IncomingMessage };
  const from = sent.get(request);
  if (from) receive(from, response.rawHeaders, () => !response.complete && !response.destroyed);
});

/**
 * The headers that make a request part of a session, for a client that is built on node:http or undici, such as a WebSocket's.
 * Each side then sees all that the other did before it sent a message.
 */
export function requestHeaders(session: Session): Record<string, string> {
  watchRequests();
  return { [HEADER]: session.export() + COPY_MARK, [SENDER_HEADER]: nameOf(session) + OWN_REQUEST };
}
