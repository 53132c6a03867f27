// express-session saves a user's data inside `end`, when a browser may have acted on a stream's first bytes. So a session that has
// changed, or been replaced or removed, by the first write is stored then, and the stream waits for that. Any response
// waits for a `save`, `destroy` or `regenerate` that its handler has begun.
import { AsyncResource } from "node:async_hooks";
import type { IncomingMessage, ServerResponse } from "node:http";
import { around, fail, isChunk, MAX_WAITING_LENGTH } from "./gate.js";
import { enter, type Scope } from "./scope.js";

interface Store {
  /** Whether a session that is taken from its request is then destroyed. Only `expressSessions` tells. */
  destroysUnset?: boolean;
  destroy(id: unknown, done: (error?: Error) => void): void;
}

interface Data {
  id?: unknown;
  cookie?: { originalMaxAge?: unknown };
  save(done: (error?: Error) => void): void;
}

/** express-session works a cookie's age out anew each time, and may lose a few milliseconds. */
export const SAME_AGE_MS = 1000;

const ageOf = ({ cookie }: Data) => Number(cookie?.originalMaxAge) || 0;

const isData = (value: unknown): value is Data => typeof (value as Partial<Data> | null)?.save === "function";

/** The cookie's expiry changes with every request. */
const textOf = (data: unknown) => (isData(data) ? JSON.stringify([data.id, { ...data, cookie: undefined }]) : undefined);

/**
 * Returns a call that puts back the length as it is now. `finished` is false while an end waits, so a second
 * answer that goes by it may set its own length, for which the caller would wait for ever.
 */
function keepLength(response: ServerResponse): () => void {
  const length = response.getHeader("content-length");
  return () => {
    if (Reflect.get(Object.getPrototypeOf(response) as object, "headersSent", response) || response.getHeader("content-length") === length) return;
    if (length === undefined) response.removeHeader("content-length");
    else response.setHeader("content-length", length);
  };
}

/** Follows `request.session`. */
export class Login {
  /** The last that was assigned. `destroy` takes it from the request without an assignment. */
  #data: unknown;
  #saved: string | undefined;
  /** Its cookie's age when this request last saved it. */
  #savedAge: number | undefined;
  /** The changes of the store that are under way. */
  readonly #underWay = new Set<Promise<void>>();
  /** The application's calls, in order, while the response waits for those. */
  #waiting: (() => void)[] | undefined;

  constructor(private readonly request: IncomingMessage & { session?: unknown; sessionID?: unknown; sessionStore?: Store }, private readonly response: ServerResponse, private readonly scope: Scope) {
    if ("session" in request) return; // it was loaded outside any session, so it is not kept in the cache
    Object.defineProperty(request, "session", { configurable: true, enumerable: true, get: () => this.#data, set: (data: unknown) => this.#take(data) });
  }

  /** Whether the response's end will do more to the store than to keep its data alive. */
  get #changed(): boolean {
    try {
      return this.#saved !== undefined && textOf(this.request.session) !== this.#saved;
    } catch {
      return false; // express-session reports that
    }
  }

  /** Whether the cookie that the browser gets has another age than was saved. express-session would not save again for that. */
  get #aged(): boolean {
    const data = this.#data;
    return data === this.request.session && isData(data) && Math.abs(ageOf(data) - (this.#savedAge ?? NaN)) >= SAME_AGE_MS;
  }

  /** What makes now the change of the store that express-session would make at the response's end, if any. */
  #dueChange(): ((done: (error?: Error) => void) => void) | undefined {
    const [data, { session, sessionID, sessionStore }] = [this.#data, this.request];
    if (data === session && isData(data)) return this.#changed || this.#aged ? (done) => data.save(done) : undefined;
    if (session != null || !sessionStore?.destroysUnset) return undefined;
    return (done) => {
      const args: [typeof done] = [done];
      this.#follow(() => sessionStore.destroy(sessionID, ...args), args);
    };
  }

  #take(data: unknown): void {
    if (data === this.#data) return;
    [this.#data, this.#savedAge] = [data, undefined];
    if (!("sessionStore" in this.request) || !isData(data)) return;
    around(data, "save", (save) => ((this.#saved = textOf(data)), (this.#savedAge = ageOf(data)), save()));
    for (const method of ["save", "destroy", "regenerate"]) around(data, method, (call, args) => this.#follow(call, args));
    // A save that overtook one of these would undo it.
    for (const method of ["save", "destroy", "regenerate", "reload"]) around(data, method, (call) => this.#inTurn(call, data));
    if (this.#saved !== undefined) return;
    this.#saved = textOf(data);
    this.#saveBeforeAnswering();
  }

  /** Makes a call whose first argument is its callback, and counts it as under way until then. */
  #follow(call: () => unknown, args: unknown[]): unknown {
    const [done] = args;
    let over = false;
    const change = new Promise<void>((resolve) => {
      args[0] = (...outcome: unknown[]) => {
        over = true;
        this.#underWay.delete(change);
        resolve();
        return typeof done === "function" ? done(...outcome) : undefined;
      };
    });
    const result = call();
    if (!over) this.#underWay.add(change);
    return result;
  }

  /** Returns what the call does, or `meanwhile` if that must wait. */
  #inTurn(call: () => unknown, meanwhile?: unknown): unknown {
    if (!this.#waiting) return call();
    this.#waiting.push(AsyncResource.bind(call));
    return meanwhile;
  }

  #saveBeforeAnswering(): void {
    const { response } = this;
    let [begun, endWaits, length, takesMore] = [false, false, 0, false];
    const resume = (error?: Error) => {
      const calls = this.#waiting ?? [];
      this.#waiting = undefined;
      if (error) fail(response, error);
      for (const call of calls) {
        try {
          call();
        } catch (error) {
          fail(response, error as Error);
        }
      }
      if (length >= MAX_WAITING_LENGTH && takesMore) response.emit("drain");
    };
    const prototype = Object.getPrototypeOf(response) as object;
    const hasEnded = () => (endWaits && this.#waiting !== undefined) || Reflect.get(prototype, "writableEnded", response);
    Object.defineProperty(response, "writableEnded", { configurable: true, get: hasEnded });
    let failure: Error | undefined;
    const fixHeader = () => response.headersSent || response.writeHead(response.statusCode);
    const wait = () => {
      this.#waiting = [];
      void Promise.all(this.#underWay).then(() => process.nextTick(resume, failure));
    };
    const begin = () => {
      if (begun) return;
      begun = true;
      const change = this.#dueChange();
      if (!change && this.#underWay.size === 0) return;
      fixHeader();
      if (change) enter(this.scope, () => change((error) => (failure = error)));
      wait();
    };
    const finish = (end: () => unknown) => {
      if (this.#aged && !this.#waiting && !response.writableEnded) enter(this.scope, () => (this.#data as Data).save((error) => (failure = error)));
      if (this.#underWay.size > 0 && !this.#waiting && !response.writableEnded) {
        fixHeader();
        wait();
      }
      return this.#inTurn(end, response);
    };
    around(response, "write", (write, [chunk, ...rest]) => {
      if (!isChunk(chunk)) return write(); // Node reports the mistake
      begin();
      if (!this.#waiting) return write();
      if (endWaits) {
        // The writer could not tell from `finished`, so it gets no error.
        const done = rest.at(-1);
        if (typeof done === "function") process.nextTick(done);
        return true;
      }
      length += chunk.length;
      return this.#inTurn(() => (takesMore = write() === true), length < MAX_WAITING_LENGTH);
    });
    around(response, "flushHeaders", (flush) => (begin(), this.#inTurn(flush)));
    around(response, "flush", (flush) => this.#inTurn(flush)); // compression adds it
    around(response, "end", (end) => {
      const first = !endWaits;
      begun = endWaits = true;
      const result = this.#inTurn(() => finish(end), response);
      if (first) this.#waiting?.unshift(keepLength(response));
      return result;
    });
  }
}
