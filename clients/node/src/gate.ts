// Node's writes cannot wait, so those of a stream that must wait are queued.
import { AsyncResource } from "node:async_hooks";
import { ServerResponse } from "node:http";
import type { Writable } from "node:stream";
import type { Outlet } from "./outlet.js";

/**
 * How much is queued before the writer is told to pause. Compression keeps the listeners for "drain" to itself, so this
 * must be enough to fill its buffer too, and have it call them.
 */
export const MAX_WAITING_LENGTH = 256 << 10;

export const isChunk = (chunk: unknown): chunk is string | Uint8Array => typeof chunk === "string" || chunk instanceof Uint8Array;

/** Ends a stream so that its receiver cannot take it for whole, and warns. */
export function fail(stream: Writable, error: Error): void {
  if (stream.destroyed) return;
  process.emitWarning(error);
  const { socket, req } = stream as Partial<ServerResponse>;
  // In HTTP/1.0, a connection that is closed ends the body. In HTTP/2, so does a stream that is closed without an error.
  if (req?.httpVersion === "1.0" && socket) {
    if (socket.remotePort && !("encrypted" in socket)) socket.resetAndDestroy();
    else (stream as ServerResponse).detachSocket(socket); // it cannot be reset, so it stays open until its caller gives up
  }
  stream.destroy(req && !(stream instanceof ServerResponse) ? error : undefined);
}

/** Has `instead` decide when the holder's method, if it has one, is called. It may change the arguments. */
export function around(holder: object, name: string, instead: (call: () => unknown, args: unknown[]) => unknown): void {
  const method: unknown = Reflect.get(holder, name);
  if (typeof method !== "function") return;
  if (!Object.hasOwn(holder, name)) Object.defineProperty(holder, name, { configurable: true, writable: true }); // no part of the data
  Reflect.set(holder, name, (...args: unknown[]) => instead(() => method.apply(holder, args), args));
}

/** Holds back a stream's writes and its end, in order, until its header stands for all that the session did before them. */
export class Gate {
  /** It is set while the receiver is owed more of the stream. */
  outlet: Outlet | undefined;
  #waiting: (() => unknown)[] | undefined;
  /** That of the writes since a batch was last passed on. */
  #length = 0;
  #takesMore = true;
  /** Whether a call is being passed on. In HTTP/2 and in Fastify's `inject`, `end` calls `write`. */
  #passing = false;

  constructor(private readonly stream: Writable) {
    around(stream, "write", (write, [chunk]) => {
      if (!isChunk(chunk)) return write(); // Node reports the mistake
      return this.#inTurn(() => (this.#takesMore = write() !== false), () => (this.#length += chunk.length) < MAX_WAITING_LENGTH);
    });
    around(stream, "flush", (flush) => this.#inTurn(flush, () => {})); // compression adds it
    around(stream, "end", (end) => this.#inTurn(() => ((this.outlet = undefined), end()), () => Object.defineProperty(stream, "writableEnded", { configurable: true, value: true })));
  }

  /** Comes after the last of a known number of bytes. The receiver waits for nothing more. */
  release(): void {
    if (this.#waiting) this.#waiting.push(() => (this.outlet = undefined));
    else this.outlet = undefined;
  }

  /** Returns what the call does, or what `meanwhile` does if the call must wait. */
  #inTurn(call: () => unknown, meanwhile: () => unknown): unknown {
    if (this.#passing || this.stream.destroyed) return call();
    const pin = this.#waiting ? undefined : this.outlet?.cover();
    if (this.#waiting) this.#waiting.push(AsyncResource.bind(call));
    else if (pin) void this.#passAfter(pin, [AsyncResource.bind(call)]);
    else return this.#pass(call);
    return meanwhile();
  }

  #pass(call: () => unknown): unknown {
    this.#passing = true;
    try {
      return call();
    } finally {
      this.#passing = false;
    }
  }

  /** A pin covers only the calls from before it began. */
  async #passAfter(first: Promise<void>, calls: (() => unknown)[]): Promise<void> {
    const waiting: typeof calls = (this.#waiting = []);
    const abort = (error: unknown) => ((this.outlet = undefined), fail(this.stream, error as Error));
    let paused = false;
    for (let pin: Promise<void> | undefined = first; ; pin = this.outlet?.cover()) {
      if (pin) await pin.catch(abort); // the calls then send nothing, and tell their callbacks so
      try {
        for (const call of calls) this.#pass(call);
      } catch (error) {
        abort(error);
      }
      paused ||= this.#length >= MAX_WAITING_LENGTH;
      [calls, this.#length] = [waiting.splice(0), 0];
      if (calls.length === 0) break;
    }
    this.#waiting = undefined;
    if (paused && this.#takesMore) this.stream.emit("drain");
  }
}
