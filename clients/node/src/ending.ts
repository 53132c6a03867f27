// A response's token leaves with its header. If the session then moves on, the caller must get a trailer, or else must
// not get the response's end.
import { type IncomingMessage, ServerResponse } from "node:http";
import { WaypointError } from "./errors.js";
import type { Session } from "./session.js";

const WITHOUT_BODY = [101, 204, 304];
const LATE_CALL =
  "broke off a response, since its session moved on after it had begun, and the caller takes no trailer; " +
  "use the cache before the first write, or in Session.current().fork().run()";

interface Caller {
  browser: boolean;
  /** Whether it was promised a trailer, and so fails if a proxy drops that. */
  promised: boolean;
}

const lengthOf = (response: ServerResponse) => Number(response.getHeader("content-length") ?? NaN);

const hasBody = (request: IncomingMessage, response: ServerResponse, status: number) =>
  request.method !== "HEAD" && !WITHOUT_BODY.includes(status) && lengthOf(response) !== 0;

/** Whether a trailer could follow the body of a response whose header is about to leave. */
export const mayTakeTrailer = (request: IncomingMessage, response: ServerResponse, status: number): boolean =>
  hasBody(request, response, status) && (request.httpVersionMajor > 1 || (request.httpVersion === "1.1" && Number.isNaN(lengthOf(response))));

/** Breaks a response off, so that its caller cannot take it for whole, and warns. */
export function fail(response: ServerResponse, error: Error): void {
  if (response.destroyed) return;
  process.emitWarning(error);
  const { socket, req } = response;
  // In HTTP/1.0, a connection that is closed ends the body. In HTTP/2, so does a stream that is closed without an error.
  if (req?.httpVersion === "1.0" && socket?.remotePort && !("encrypted" in socket)) socket.resetAndDestroy();
  response.destroy(response instanceof ServerResponse ? undefined : error);
}

type Write = (...args: unknown[]) => boolean;

/** Watches the body of a response whose header has left with the session's token. */
export class Ending {
  readonly #told: ReadonlySet<string>;
  #bytesLeft: number;
  /** The end of a body with a Content-Length, held so that the response can still be broken off. */
  #tail: Buffer | undefined;

  /** Returns nothing if the header is the whole response. */
  static of(request: IncomingMessage, response: ServerResponse, session: Session, caller: Caller): Ending | undefined {
    if (!hasBody(request, response, response.statusCode)) return undefined;
    // An EventSource reconnects however its stream ends, so it would not notice a failure.
    if (caller.browser && request.method === "GET" && String(response.getHeader("content-type")).startsWith("text/event-stream")) return undefined;
    return new Ending(response, session, caller.promised);
  }

  private constructor(private readonly response: ServerResponse, session: Session, private readonly promised: boolean) {
    this.#told = new Set(session.tokens());
    this.#bytesLeft = lengthOf(response);
  }

  write(write: Write, args: unknown[]): boolean {
    const [chunk, encoding] = args;
    this.#releaseTail(write);
    if (!(this.#bytesLeft > 0) || !isChunk(chunk)) return write(...args);
    const bytes = bytesOf(chunk, encoding);
    this.#bytesLeft -= bytes.length;
    if (this.#bytesLeft !== 0) return write(...args);
    this.#tail = Buffer.from(bytes.subarray(-1));
    return write(bytes.subarray(0, -1), ...args.slice(1).filter((arg) => typeof arg === "function"));
  }

  /** Comes just before the response's `end`. The caller is owed these tokens. */
  end(write: Write, owed: readonly string[]): void {
    if (this.promised || owed.every((token) => this.#told.has(token))) return this.#releaseTail(write);
    fail(this.response, new WaypointError("LATEWRITE", LATE_CALL));
  }

  #releaseTail(write: Write): void {
    if (this.#tail) write(this.#tail);
    this.#tail = undefined;
  }
}

export const isChunk = (chunk: unknown): chunk is string | Uint8Array => typeof chunk === "string" || chunk instanceof Uint8Array;

export const bytesOf = (chunk: string | Uint8Array, encoding: unknown): Uint8Array =>
  typeof chunk === "string" ? Buffer.from(chunk, typeof encoding === "string" ? (encoding as BufferEncoding) : "utf8") : chunk;

/**
 * Calls `ended` when the application calls `end`, even through middleware that replaces that later and puts the real one
 * off, as for compression. What the application does next is work after the response.
 */
export function onEnd(response: ServerResponse, ended: () => void): void {
  type End = (this: unknown, ...args: unknown[]) => unknown;
  const watched = (end: End): End =>
    function (...args) {
      ended();
      return end.apply(this, args);
    };
  let end = watched(response.end as End);
  Object.defineProperty(response, "end", { configurable: true, enumerable: true, get: () => end, set: (next: End) => (end = watched(next)) });
}
