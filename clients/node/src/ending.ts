// A response's token leaves with its header. If the session then moves on, the caller must get a trailer, or else must
// not get the response's end.
import { type IncomingMessage, ServerResponse } from "node:http";
import type { Session } from "./session.js";

const WITHOUT_BODY = [101, 204, 304];
const LATE_CALL =
  "broke off a response, since its session moved on after it had begun, and the caller takes no trailer; " +
  "use the cache before the first write, or in Session.current().fork().run()";

interface Caller {
  browser: boolean;
  /** Whether it sent "TE: trailers", which a proxy that drops them must not pass on. */
  trailers: boolean;
}

type Write = (...args: unknown[]) => boolean;

/** Watches the body of a response whose header has left with the session's token. */
export class Ending {
  readonly #told: ReadonlySet<string>;
  readonly #takesTrailer: boolean;
  #bytesLeft: number;
  /** The end of a body with a Content-Length, held so that the response can still be broken off. */
  #tail: Buffer | undefined;

  /** Returns nothing if the header is the whole response. */
  static of(request: IncomingMessage, response: ServerResponse, session: Session, caller: Caller): Ending | undefined {
    const length = Number(response.getHeader("content-length") ?? NaN);
    if (request.method === "HEAD" || WITHOUT_BODY.includes(response.statusCode) || length === 0) return undefined;
    // An EventSource reconnects however its stream ends, so it would not notice a failure.
    if (caller.browser && request.method === "GET" && String(response.getHeader("content-type")).startsWith("text/event-stream")) return undefined;
    return new Ending(request, response, session, caller, length);
  }

  private constructor(private readonly request: IncomingMessage, private readonly response: ServerResponse, session: Session, caller: Caller, length: number) {
    this.#told = new Set(session.tokens());
    this.#bytesLeft = length;
    this.#takesTrailer = !caller.browser && caller.trailers && (response.chunkedEncoding || request.httpVersionMajor > 1);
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
    if (this.#takesTrailer || owed.every((token) => this.#told.has(token))) return this.#releaseTail(write);
    if (this.response.destroyed) return;
    process.emitWarning(LATE_CALL, { code: "LATEWRITE" });
    const { socket } = this.response;
    // In HTTP/1.0, a connection that is closed ends the body. In HTTP/2, so does a stream that is closed without an error.
    if (this.request.httpVersion === "1.0" && socket?.remotePort && !("encrypted" in socket)) socket.resetAndDestroy();
    this.response.destroy(this.response instanceof ServerResponse ? undefined : new Error(LATE_CALL));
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
