import { hasCode, WaypointError } from "./errors.js";
import { type Backend, type Options, Region, type Stats, type Write } from "./region.js";
import type { Argument } from "./server.js";
import { Session } from "./session.js";

export type { Options, Stats };

export interface WriteOptions {
  /** The key expires after this long; by default, never. */
  ttlMs?: number;
}

type Value = Buffer | null;

// A longer value would end the connection that all calls share.
const MAX_BYTES = 4 << 20;
const MAX_KEYS = 4096;
/** How many tokens a session may hold before they are merged, and how many go in one WP.MERGE. */
const FEW_TOKENS = 8;
const MAX_JOINED = 64;

/** Talks to the servers of one region. Every call uses `Session.current()`. */
export class Client {
  readonly #compacting = new WeakMap<Session, Promise<void>>();

  protected constructor(private readonly region: Backend, private readonly trace?: Options["trace"]) {}

  /** Connects, and resolves once a server has answered. */
  static async connect(options: Options): Promise<Client> {
    const region = new Region(options);
    try {
      await region.connect();
    } catch (error) {
      region.close();
      throw error;
    }
    return new Client(region, options.trace);
  }

  close(): void {
    this.region.close();
  }

  get stats(): Stats {
    return structuredClone(this.region.stats);
  }

  /** The value of a key, or null. */
  async get(key: string): Promise<Value> {
    return (await this.#call("WP.GET", [key]))[0] ?? null;
  }

  /** The values of several keys, from one causal snapshot. */
  async mget(keys: readonly string[]): Promise<Value[]> {
    if (keys.length > MAX_KEYS) throw new WaypointError("INVALID", `${keys.length} keys are over the limit of ${MAX_KEYS}`);
    return keys.length === 0 ? [] : this.#call("WP.MGET", keys);
  }

  /** Stores a value, and resolves once two replicas hold it. */
  async set(key: string, value: string | Buffer, options: WriteOptions = {}): Promise<void> {
    await this.#call("WP.SET", [key, value], expiry(options), options);
  }

  async del(key: string): Promise<void> {
    await this.#call("WP.DEL", [key], [], {});
  }

  /**
   * The value of a key; on a miss, the result of `load`, which is then cached.
   * That fill loses to every write or delete that the miss did not see. If
   * `load` takes over a minute, or the cache is full or unavailable, its result is not cached.
   */
  async getOrLoad(key: string, load: () => Promise<string | Buffer>, options: WriteOptions = {}): Promise<Buffer> {
    const ttl = expiry(options);
    const [cached, ticket] = await this.#call("WP.LOAD", [key]);
    if (cached) return cached;
    const value = Buffer.from(await load());
    try {
      await this.#call("WP.FILL", [key, value], [ticket ?? "", ...ttl]);
    } catch (error) {
      const harmless = error instanceof WaypointError && (error.retryable || hasCode(error, "BADID", "OOM"));
      if (!harmless) throw error;
    }
    return value;
  }

  /** Keeps a session's token short after a wide fan-out. Calls and `sessionFetch` do this themselves. */
  async compact(session: Session): Promise<void> {
    while (session.tokens().length > FEW_TOKENS) {
      let merging = this.#compacting.get(session);
      if (!merging) {
        merging = this.#mergeSome(session).finally(() => this.#compacting.delete(session));
        this.#compacting.set(session, merging);
      }
      await merging;
    }
  }

  async #mergeSome(session: Session): Promise<void> {
    const sent = session.tokens().slice(0, MAX_JOINED);
    session.advance(sent, String(await this.region.run("WP.MERGE", [sent.join(".")])));
  }

  /** Runs "name before... token after...", and returns what follows the token in the reply. */
  async #call(name: string, before: readonly (string | Buffer)[], after: Argument[] = [], write?: WriteOptions): Promise<Value[]> {
    const session = Session.current();
    let total = 0;
    for (const argument of before) {
      const bytes = Buffer.byteLength(argument);
      if (bytes > MAX_BYTES || (total += bytes) > 4 * MAX_BYTES) {
        throw new WaypointError("INVALID", `a key or value of ${bytes} bytes is too large; a value may have ${MAX_BYTES}`);
      }
    }
    await this.compact(session);
    const sent = session.tokens();
    const asSent = session.export();
    const lapsed: Write["lapsed"] = ["WP.DEL", [before[0] ?? "", asSent]];
    const reply = await this.#run(name, [...before, asSent, ...after], write && { ...write, lapsed });
    const [token, ...values] = (Array.isArray(reply) ? reply : [reply]) as Value[];
    session.advance(sent, String(token));
    await this.compact(session);
    return values;
  }

  async #run(command: string, args: Argument[], write?: Write): Promise<unknown> {
    const start = performance.now();
    try {
      const reply = await this.region.run(command, args, write);
      this.trace?.({ command, start, waitedMs: Math.max(0, performance.now() - start - this.region.roundTripMs) });
      return reply;
    } catch (error) {
      this.trace?.({ command, start, waitedMs: performance.now() - start, error });
      throw error;
    }
  }
}

function expiry({ ttlMs }: WriteOptions): Argument[] {
  if (ttlMs === undefined) return [];
  if (!(ttlMs > 0)) throw new WaypointError("INVALID", `ttlMs is ${ttlMs}; it must be positive`);
  return ["PX", Math.ceil(ttlMs)];
}
