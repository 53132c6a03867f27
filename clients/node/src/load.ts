import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { isMarked, mark } from "./bypass.js";
import { hasCode, WaypointError } from "./errors.js";
import { beganMs, GROUP_PREFIX, groupKey, newGeneration } from "./group.js";
import type { Argument } from "./server.js";
import { Session } from "./session.js";

/** Which copies of the database a loader may read: also a standby that lags by under a minute, or only the primary. */
export type Source = "any" | "primary";

/** A row's revision in the database. A key's revisions are not negative, and never go down. */
export type Revision = number | bigint;

export interface Loaded {
  value: string | Buffer;
  revision: Revision;
}

/** What a load needs of its client. */
export interface Cache {
  /** Cluster time in milliseconds. */
  now(): number;
  /** Runs "name before... token after..." in the current session, and soon gives up on a cache that is out of reach. */
  call(name: string, before: (string | Buffer)[], after?: Argument[]): Promise<(Buffer | null)[]>;
}

/** How long servers remember a revision, and so how far a standby may lag. */
export const STANDBY_LAG_MS = 60_000;
/** How long a caller waits for others' loads, and the longest pause before it asks again. */
const LOADER_PATIENCE_MS = 2000;
const MAX_POLL_MS = 32;

export function revisionOption(revision: Revision | undefined): Argument[] {
  if (revision === undefined) return [];
  const whole = typeof revision === "bigint" ? revision < 2n ** 63n : Number.isSafeInteger(revision);
  if (!whole || revision < 0) throw new WaypointError("INVALID", `the revision is ${revision}; it must be a whole number from 0 to 2^63 - 1`);
  return ["REV", String(revision)];
}

const outOfReach = (error: unknown) => error instanceof WaypointError && error.retryable;

/** One call of `getOrLoad` or `getOrLoadRow`. */
export class Filler {
  #generation: Buffer = Buffer.alloc(0);
  /** Names the call as the holder of a lease. */
  #id = "";

  constructor(
    private readonly cache: Cache,
    private readonly key: string,
    private readonly expiry: Argument[],
    private readonly load: (from: Source) => Promise<{ value: string | Buffer; revision?: Revision }>,
    private from: Source,
  ) {}

  async get(group?: string): Promise<Buffer> {
    let value: Buffer | null | undefined;
    let ticket: Buffer | null | undefined;
    try {
      value = await this.#read(group);
      if (!value || isMarked(Session.current())) [value, ticket] = await this.#awaitTurn();
    } catch (error) {
      if (!outOfReach(error)) throw error;
      return this.#uncached(Buffer.from((await this.load("primary")).value));
    }
    if (value) return value.subarray(this.#generation.length);
    if (String(ticket).startsWith("!")) this.from = "primary";
    let filled = false;
    try {
      [value, filled] = await this.#loadAndFill(ticket ?? "");
      return filled ? value : this.#uncached(value);
    } finally {
      // That lets another caller load at once. If it fails, the lease soon lapses.
      if (!filled) Session.current().fork().run(() => this.#lookUp("RELEASE", this.#id)).catch(() => {});
    }
  }

  #uncached(row: Buffer): Buffer {
    if (!this.key.startsWith(GROUP_PREFIX)) mark(Session.current(), this.key);
    return row;
  }

  async #read(group?: string): Promise<Buffer | null | undefined> {
    if (!group) return (await this.cache.call("WP.GET", [this.key]))[0];
    const [value, generation] = await this.cache.call("WP.MGET", [this.key, groupKey(group)]);
    const start = async () => ({ value: newGeneration(this.cache.now()) });
    this.#generation = generation ?? (await new Filler(this.cache, groupKey(group), [], start, "primary").get());
    // A standby may lack the change that ended the last generation.
    if (beganMs(this.#generation) > this.cache.now() - STANDBY_LAG_MS) this.from = "primary";
    return generation && value?.subarray(0, generation.length).equals(generation) ? value : null;
  }

  /** The value once another caller has filled it, or else a ticket. */
  async #awaitTurn(): Promise<(Buffer | null)[]> {
    this.#id = randomUUID();
    const giveUpAt = performance.now() + LOADER_PATIENCE_MS;
    for (let pause = 2; performance.now() < giveUpAt; pause = Math.min(2 * pause, MAX_POLL_MS)) {
      const reply = await this.#lookUp("LEASE", this.#id);
      if (reply.some(Boolean)) return reply;
      await sleep((pause * (1 + Math.random())) / 2);
    }
    return this.#lookUp();
  }

  #lookUp(...options: Argument[]): Promise<(Buffer | null)[]> {
    return this.cache.call("WP.LOAD", [this.key], this.#generation.length ? [...options, "PREFIX", this.#generation] : options);
  }

  /** A row that the session may see, and whether the cache took it. */
  async #loadAndFill(ticket: Argument): Promise<[Buffer, boolean]> {
    /** Once set, a revision that the primary had reached before the load began. */
    let known: bigint | undefined;
    for (;;) {
      const row = await this.load(this.from);
      const value = Buffer.from(row.value);
      const options = [ticket, ...this.expiry, ...revisionOption(row.revision)];
      if (known !== undefined && (row.revision ?? 0) < known) {
        throw new WaypointError("STALE", `the primary gave revision ${row.revision} of ${this.key}, and the cache knows of ${known}`);
      }
      try {
        await this.cache.call("WP.FILL", [this.key, Buffer.concat([this.#generation, value])], options);
        return [value, true];
      } catch (error) {
        const unjudged = outOfReach(error) || hasCode(error, "BADID");
        if (!unjudged && !hasCode(error, "STALE", "OOM")) throw error;
        const again = unjudged ? this.from !== "primary" : hasCode(error, "STALE") && known === undefined;
        if (!again) return [value, false];
        known = BigInt(/known revision (\d+)$/.exec(String(error))?.[1] ?? 0);
        this.from = "primary";
      }
    }
  }
}
