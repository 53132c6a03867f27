// Gives a response its session's token.
import { type IncomingMessage, ServerResponse } from "node:http";
import { type Browser, MAX_HEADER_CHARS } from "./cookie.js";
import { WaypointError } from "./errors.js";
import { type Field, isFields, pairsOf, valuesOf } from "./fields.js";
import { fail, Gate, isChunk } from "./gate.js";
import { SENDER_HEADER } from "./outgoing.js";
import { Outlet } from "./outlet.js";
import { HEADER, type Session } from "./session.js";
import { isRegionMark, SEPARATOR } from "./token.js";

const WITHOUT_BODY = [101, 204, 304];

const encodingOf = (arg: unknown) => (typeof arg === "string" ? (arg as BufferEncoding) : "utf8");

export const bytesOf = (chunk: string | Uint8Array, encoding: unknown): Uint8Array => (typeof chunk === "string" ? Buffer.from(chunk, encodingOf(encoding)) : chunk);

/** Splits the arguments of a `writeHead`, and gives the session the tokens that a proxy relays in them. */
function headOf(args: unknown[], session: Session): Head {
  const fields = pairsOf(args.find(isFields) ?? {});
  const isToken = ([name]: Field) => name.toLowerCase() === HEADER;
  const relayed = fields.filter(isToken).flatMap(([, value]) => valuesOf(value));
  for (const token of relayed) session.relay(token);
  const marks = relayed.flatMap((token) => token.split(SEPARATOR)).filter(isRegionMark);
  return { line: args.filter((arg) => !isFields(arg)), fields: fields.filter((field) => !isToken(field)), marks };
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
  /** Those of a relayed stream. A cache call may resolve them before the header leaves, but the stream goes on. */
  marks: string[];
}

/**
 * Puts the token into the response at the last moment. Node fixes the header in `writeHead`, but sends it only
 * with the body. The caller would miss a cache write between the two, so the call of `writeHead` waits.
 */
export function answerWithToken(request: IncomingMessage, response: ServerResponse, session: Session, browser?: Browser): void {
  const writeHead = response.writeHead.bind(response) as (...args: unknown[]) => ServerResponse;
  const sender = request.headers[SENDER_HEADER];
  const gate = new Gate(response);
  let held: Head | undefined;
  let [sending, sent] = [false, false];
  /** Whether the application has called `end`, and whether that has come through other middleware. */
  let [ending, ended] = [false, false];
  /** Those of the body so far, with the write under way. */
  let bytes = 0;
  /** What other middleware writes between the application's `end` and the real one, while the header can still wait. */
  const putOff: Buffer[] = [];
  const hasAllBytes = () => bytes >= Number(response.getHeader("content-length") ?? Infinity);
  const lacksBody = (status: unknown) => request.method === "HEAD" || WITHOUT_BODY.includes(status as number);

  const sendHead = ({ line, fields, marks }: Head) => {
    held = undefined;
    for (const mark of marks) session.relay(mark);
    setFields(response, fields);
    const relayed = response.getHeader(HEADER);
    if (relayed !== undefined) session.relay(String(relayed));
    // A service's caller refuses such a token, but a browser would go on without it.
    if (browser && session.damaged) fail(response, new WaypointError("BADTOKEN", "a callee's token was damaged"));
    const whole = ended || hasAllBytes() || lacksBody(line[0]);
    gate.outlet = whole ? undefined : new Outlet(session);
    const token = session.exportToCaller(gate.outlet?.marks);
    if (browser && token.length > MAX_HEADER_CHARS) response.removeHeader(HEADER);
    else response.setHeader(HEADER, token);
    if (sender !== undefined) response.setHeader(SENDER_HEADER, sender);
    else response.removeHeader(SENDER_HEADER);
    const cookies = browser?.cookies(response.getHeaders(), gate.outlet?.marks) ?? [];
    if (cookies.length > 0) response.setHeader("set-cookie", [...valuesOf(response.getHeader("set-cookie")), ...cookies]);
    writeHead(...line);
    sent = true;
  };

  response.writeHead = (...args: unknown[]) => {
    if (sent) return writeHead(...args); // Node reports the mistake
    if (held) return response;
    const head = headOf(args, session);
    if (sending) {
      sendHead(head); // Node sends implicit headers through writeHead too
    } else {
      rehearse(response, args, head.fields);
      response.statusCode = args[0] as number;
      held = head;
    }
    return response;
  };
  Object.defineProperty(response, "headersSent", { configurable: true, get: () => held !== undefined || sent });

  const write = response.write.bind(response) as (...args: unknown[]) => boolean;
  for (const method of ["write", "end", "flushHeaders"] as const) {
    const send = response[method].bind(response) as (...args: unknown[]) => never;
    response[method] = (...args: unknown[]) => {
      if (isChunk(args[0])) bytes += Buffer.byteLength(args[0], encodingOf(args[1]));
      // In HTTP/1, Node drops the writes of a response that has no body, and keeps its header until the end.
      const isDropped = response instanceof ServerResponse && lacksBody(held?.line[0] ?? response.statusCode);
      // Middleware that puts the end off may be saving to the cache, as express-session does.
      if (method === "write" && (ending || isDropped) && !sending && isChunk(args[0])) {
        if (!held) response.writeHead(response.statusCode);
        // The writer may use its buffer again once it has been called back.
        if (!isDropped) putOff.push(Buffer.from(bytesOf(args[0], args[1])));
        for (const arg of args) if (typeof arg === "function") process.nextTick(arg);
        return true as never;
      }
      sending = true;
      ended ||= method === "end";
      try {
        if (held) sendHead(held);
      } catch (error) {
        // HTTP/2 refuses some fields only as they leave. The caller may be a pipe, and then nobody would catch this.
        process.emitWarning(error as Error);
        response.destroy(error as Error);
      }
      for (const chunk of putOff.splice(0)) write(chunk);
      const result = send(...args);
      if (sent && hasAllBytes()) gate.release();
      return result;
    };
  }
  onEnd(response, () => {
    if (!ending) session.unanswered.stopResending();
    ending = true;
  });
}

/**
 * Calls `ended` when the application calls `end`, even through middleware that replaces that later and puts the real one
 * off, as for compression.
 */
function onEnd(response: ServerResponse, ended: () => void): void {
  type End = (this: unknown, ...args: unknown[]) => unknown;
  const watched = (end: End): End =>
    function (...args) {
      ended();
      return end.apply(this, args);
    };
  let end = watched(response.end as End);
  Object.defineProperty(response, "end", { configurable: true, enumerable: true, get: () => end, set: (next: End) => (end = watched(next)) });
}
