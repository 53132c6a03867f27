// express-session saves a user's data inside `end`, when a stream's header has long left with the token. So data that has
// changed by the first write is saved then, and the stream waits for that.
import { AsyncResource } from "node:async_hooks";
import type { IncomingMessage, ServerResponse } from "node:http";
import { fail, isChunk } from "./ending.js";
import type { Session } from "./session.js";

/**
 * How much is taken during a save before the writer is told to pause. Compression keeps the listeners for "drain" to
 * itself, so this must be enough to fill its buffer too, and have it call them.
 */
const MAX_WAITING_LENGTH = 256 << 10;

interface Data {
  save(done: (error?: Error) => void): void;
}

const isData = (value: unknown): value is Data => typeof (value as Partial<Data> | null)?.save === "function";

/** The cookie's expiry changes with every request. */
const textOf = (data: unknown) => (isData(data) ? JSON.stringify({ ...data, cookie: undefined }) : undefined);

/** Follows `request.session`. */
export class Login {
  #data: unknown;
  #saved: string | undefined;

  constructor(request: IncomingMessage, private readonly response: ServerResponse, private readonly session: Session) {
    if ("session" in request) return; // it was loaded outside any session, so it is not kept in the cache
    Object.defineProperty(request, "session", { configurable: true, enumerable: true, get: () => this.#data, set: (data: unknown) => this.#take(data, "sessionStore" in request) });
  }

  /** Whether the response's end will do more to the store than to keep its data alive. */
  get changed(): boolean {
    try {
      return this.#saved !== undefined && textOf(this.#data) !== this.#saved;
    } catch {
      return false; // express-session reports that
    }
  }

  #take(data: unknown, stored: boolean): void {
    this.#data = data;
    if (this.#saved !== undefined || !stored || !isData(data)) return;
    this.#saved = textOf(data);
    this.#saveBeforeStreaming();
  }

  #saveBeforeStreaming(): void {
    const { response } = this;
    let [begun, length] = [false, 0];
    let waiting: (() => unknown)[] | undefined;
    const resume = (error?: Error) => {
      const calls = waiting ?? [];
      waiting = undefined;
      try {
        if (error) throw error;
        const takesMore = calls.map((call) => call()).at(-1);
        if (length >= MAX_WAITING_LENGTH && takesMore === true) response.emit("drain");
      } catch (error) {
        fail(response, error as Error);
      }
    };
    for (const method of ["write", "end", "flushHeaders"] as const) {
      const send = response[method].bind(response) as (...args: unknown[]) => never;
      response[method] = (...args: unknown[]) => {
        if (method === "write" && !isChunk(args[0])) return send(...args); // Node reports the mistake
        const data = this.#data;
        if (!begun && method !== "end" && isData(data) && this.changed) {
          if (!response.headersSent) response.writeHead(response.statusCode);
          [this.#saved, waiting] = [textOf(data), []];
          this.session.run(() => data.save(AsyncResource.bind((error?: Error) => process.nextTick(resume, error))));
        }
        begun = true;
        if (!waiting) return send(...args);
        waiting.push(() => send(...args));
        if (method !== "write") return (method === "end" ? response : undefined) as never;
        length += (args[0] as string | Uint8Array).length;
        return (length < MAX_WAITING_LENGTH) as never;
      };
    }
  }
}
