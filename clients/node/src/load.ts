import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { type Fallbacks, isMarked, mark } from "./bypass.js";
import { hasCode, WaypointError } from "./errors.js";
import { beganMs, groupKey, newGeneration } from "./group.js";
import type { Argument } from "./server.js";
import type { Session } from "./session.js";
import { checkedTtl, checkKeys, MAX_KEYS, rowBytes } from "./words.js";

/** Which copies of the database a loader may read: also a standby, or only the primary. */
export type Source = "any" | "primary";

/** A row's revision in the database. A key's revisions are not negative, and never go down. */
export type Revision = number | bigint;

export interface Loaded {
  value: string | Uint8Array;
  revision: Revision;
}

/** The group of all of a page's keys, or a function that names each key's. */
export type Group = string | ((key: string) => string | undefined);

/** Reports how many milliseconds the loader's slowest standby is behind the primary. */
export type LagReport = () => number | Promise<number>;

export interface LoadOptions {
  /** The row expires after this long; by default, never. */
  ttlMs?: number;
  /** After waiting so long for another caller's load, the call fails with TRYAGAIN. By default it waits while that load is alive, and falls back after a minute. */
  waitMs?: number;
}

export interface RevisedOptions extends LoadOptions {
  /**
   * How long to cache that the primary has no row. Calls that set it then load nothing, and other reads miss. The loader
   * of one row says so by throwing a WaypointError with the code NOROW, as `getOrLoadRow` then does.
   */
  absentTtlMs?: number;
  /** Is called after a miss. If it is absent, fails, or reports 30 s or more, the loader is asked for "primary". */
  standbyLagMs?: LagReport;
}

/** What a load needs of its client. */
export interface Cache {
  readonly session: Session;
  readonly fallbacks: Fallbacks;
  using(session: Session): Cache;
  /** Cluster time in milliseconds. */
  now(): number;
  /** Whether the session's past may have a value that no database could give. */
  isNeeded(): boolean;
  /** Runs "name before... token after..." in the session, and soon gives up on a cache that is out of reach, if it can do without. */
  call(name: string, before: (string | Buffer)[], after?: Argument[]): Promise<(Buffer | null)[]>;
  /**
   * Makes calls in parallel. Each reply has a token. If they cannot be merged, this fails and the session gains none, or
   * an outage would leave it with more than a header can hold.
   */
  together<T>(calls: ((cache: Cache) => Promise<T>)[]): Promise<T[]>;
}

/** How long servers remember a revision, and so how far a standby may lag. */
export const STANDBY_LAG_MS = 60_000;
/** Half of that, since a report may be some seconds old. */
const MAX_REPORTED_LAG_MS = 30_000;
/** How long a caller waits for others' loads, and makes them wait for its own. No slower load could be cached. */
const LOADER_PATIENCE_MS = 60_000;
/** The longest pause before it asks again. */
const MAX_POLL_MS = 32;
/** Under a third of a lease's term. */
const RENEW_MS = 150;
const EMPTY = Buffer.alloc(0);

export function revisionOption(revision: Revision | undefined): Argument[] {
  if (revision === undefined) return [];
  const whole = typeof revision === "bigint" ? revision < 2n ** 63n : Number.isSafeInteger(revision);
  if (!whole || revision < 0) throw new WaypointError("INVALID", `the revision is ${revision}; it must be a whole number from 0 to 2^63 - 1`);
  return ["REV", String(revision)];
}

/** The caller's own time has run out, so it does not fall back. */
class WaitedOut extends WaypointError {}

const outOfReach = (error: unknown) => error instanceof WaypointError && error.retryable && !(error instanceof WaitedOut);

type Rows = ReadonlyMap<string, { value: string | Uint8Array; revision?: Revision }>;

/** The work on one key. */
class Slot {
  generation: Buffer = EMPTY;
  value: Buffer | null = null;
  /** The cache, or else the last load, has found no row. */
  absent = false;
  ticket: Buffer | null = null;
  /** A revision that the primary had reached before the last load began. */
  known = 0n;
  /** What that load gave. */
  row: Buffer = EMPTY;
  revision: Argument[] = [];

  constructor(readonly key: string, readonly group: string | undefined) {}

  get found(): boolean {
    return this.value !== null || this.absent;
  }

  /** Takes the reply to a WP.LOAD, whose server has judged the value. One that was set has no generation. */
  takeReply(stored: Buffer | null = null, ticket: Buffer | null = null): void {
    this.absent = String(ticket) === "ABSENT";
    if (this.absent) return;
    [this.value, this.ticket] = [stored, ticket];
    if (String(ticket) !== "WRITTEN") this.take(stored);
  }

  /** Takes a stored value, if that is of its generation. */
  take(stored?: Buffer | null): void {
    if (stored?.subarray(0, this.generation.length).equals(this.generation)) this.value = stored.subarray(this.generation.length);
  }
}

/** One read-through call. */
export class Filler {
  #missing: Slot[] = [];
  /** Names the call as the holder of a lease. */
  #id = "";
  /** When its turn to load began. */
  #began = 0;
  /** The cache has taken the leased key's row. */
  #filled = false;
  /** The call does without the cache. */
  #uncached = false;

  constructor(
    private readonly cache: Cache,
    private readonly options: RevisedOptions,
    private readonly load: (from: Source, keys: string[]) => Promise<Rows>,
    private from: Source,
  ) {
    const { ttlMs, absentTtlMs, waitMs = 0 } = options;
    for (const ms of [ttlMs, absentTtlMs]) if (ms !== undefined) checkedTtl(ms);
    if (typeof waitMs !== "number" || !(waitMs >= 0)) throw new WaypointError("INVALID", `waitMs is ${waitMs}; it must be a number from 0`);
  }

  async get(keys: readonly string[], group?: Group): Promise<(Buffer | null)[]> {
    checkKeys(Array.isArray(keys) ? [...new Set(keys)] : keys);
    const slots = new Map(keys.map((key) => [key, new Slot(key, typeof group === "function" ? group(key) : group)]));
    this.#missing = [...slots.values()];
    let refusal: unknown;
    try {
      // Only WP.LOAD knows which values are too old for a session that has bypassed the cache.
      await this.#read(!isMarked(this.cache.session));
      refusal = await this.#awaitTurn();
    } catch (error) {
      if (!outOfReach(error) || this.cache.isNeeded()) throw error;
      refusal = error;
    }
    if (refusal) await this.#fallBack(refusal);
    else if (this.#missing[0]) await this.#loadUnderLease(this.#missing[0]);
    return keys.map((key) => slots.get(key)!.value);
  }

  async getOne(key: string, group?: string): Promise<Buffer> {
    return (await this.get([key], group))[0]!;
  }

  #dropFound(): void {
    this.#missing = this.#missing.filter((slot) => !slot.found);
  }

  /** Takes the groups' generations, and perhaps the values, from one snapshot. */
  async #read(withValues: boolean): Promise<void> {
    const groups = [...new Set(this.#missing.flatMap((slot) => slot.group || []))];
    if (this.#missing.length + groups.length > MAX_KEYS) throw new WaypointError("INVALID", `a page takes up to ${MAX_KEYS} keys and groups`);
    const slots = withValues ? this.#missing : [];
    const keys = [...slots.map((slot) => slot.key), ...groups.map(groupKey)];
    const values = keys.length ? await this.cache.call("WP.ROWS", keys) : [];
    const generations = new Map(groups.map((group, i) => [group, values[slots.length + i]]));
    const unstarted = groups.filter((group) => !generations.get(group));
    const started = await this.cache.together(unstarted.map((group) => (cache) => this.#startGeneration(cache, groupKey(group))));
    unstarted.forEach((group, i) => generations.set(group, started[i]));
    for (const slot of this.#missing) if (slot.group) slot.generation = generations.get(slot.group)!;
    slots.forEach((slot, i) => slot.take(values[i]));
    this.#dropFound();
  }

  #startGeneration(cache: Cache, key: string): Promise<Buffer> {
    return new Filler(cache, {}, async () => new Map([[key, { value: newGeneration(this.cache.now()) }]]), "primary").getOne(key);
  }

  /**
   * Gives each key a value, once another caller has filled it, or else a ticket. Returns why it may not fill.
   * The lease is on one key: callers that held some of each other's keys would each wait, or each query.
   */
  async #awaitTurn(): Promise<unknown> {
    const came = performance.now();
    for (let leased; (leased = this.#missing[0]); ) {
      const refusal = await this.#awaitLease(leased, came);
      this.#began = performance.now();
      const rest = this.#missing.slice(1);
      // No reply is taken unless all are, or a late one would give a value to a key that has fallen back.
      (await this.cache.together(rest.map((slot) => (cache) => this.#lookUp(cache, slot)))).forEach((reply, i) => rest[i]!.takeReply(...reply));
      this.#dropFound();
      if (!leased.found) return refusal;
    }
    return undefined;
  }

  async #awaitLease(slot: Slot, came: number): Promise<unknown> {
    this.#id = randomUUID();
    let refusal: unknown;
    try {
      for (let pause = 2; performance.now() < came + LOADER_PATIENCE_MS; pause = Math.min(2 * pause, MAX_POLL_MS)) {
        slot.takeReply(...(await this.#lookUp(this.cache, slot, "LEASE", this.#id)));
        if (slot.found || slot.ticket) return undefined;
        if (performance.now() - came >= (this.options.waitMs ?? Infinity)) throw new WaitedOut("TRYAGAIN", "another caller is still loading the key");
        await sleep((pause * (1 + Math.random())) / 2);
      }
      // The call falls back. A fill out of turn could cancel that of the lease's holder.
      throw new WaypointError("TRYAGAIN", "another caller has been loading the key for too long");
    } catch (error) {
      if (!hasCode(error, "NOPERM")) throw error;
      refusal = error;
    }
    slot.takeReply(...(await this.#lookUp(this.cache, slot)));
    return refusal;
  }

  #lookUp(cache: Cache, { key, generation }: Slot, ...options: Argument[]): Promise<(Buffer | null)[]> {
    if (generation.length) options.push("GROUP", generation);
    if (this.options.absentTtlMs) options.push("ABSENT");
    return cache.call("WP.LOAD", [key], options);
  }

  /** Loads the missing keys. Returns those that have a row or an absence to cache, and the others. */
  async #query(): Promise<[present: Slot[], absent: Slot[]]> {
    const keys = this.#missing.map((slot) => slot.key);
    const rows = await this.load(this.from, keys).catch(async (error: unknown): Promise<Rows> => {
      if (this.options.absentTtlMs && keys.length === 1 && hasCode(error, "NOROW")) return new Map();
      // An error is how the loader of one row says that there is none. A result of the wrong type says nothing.
      if (keys.length === 1 && !hasCode(error, "INVALID")) await this.#noteAbsent(this.#missing);
      throw error;
    });
    const present = this.#missing.filter((slot) => rows.has(slot.key));
    for (const slot of present) {
      const { value, revision } = rows.get(slot.key)!;
      [slot.row, slot.revision] = [rowBytes(value), revisionOption(revision)];
      if ((revision ?? 0) < slot.known) {
        throw new WaypointError("STALE", `the primary gave revision ${revision} of ${slot.key}, and the cache knows of ${slot.known}`);
      }
    }
    const absent = this.#missing.filter((slot) => !rows.has(slot.key));
    if (this.options.absentTtlMs && this.from === "primary" && !this.#uncached) {
      for (const slot of absent) slot.absent = true;
      return [this.#missing, []];
    }
    if (this.from === "primary") await this.#noteAbsent(absent);
    return [present, absent];
  }

  /**
   * Keeps from the session any older rows of keys that have none. It tells the cache, or else marks the token, which
   * costs other keys their hits too.
   */
  async #noteAbsent(slots: Slot[]): Promise<void> {
    if (slots.length === 0) return;
    const calls = slots.map(({ key, ticket }) => (cache: Cache) => cache.call("WP.FILL", [key, EMPTY], [ticket ?? "", "ABSENT"]));
    const told = !this.#uncached && (await this.cache.together(calls).then(() => true, () => false));
    if (!told) for (const slot of slots) mark(this.cache.session, slot.key);
  }

  #giveUncached(slot: Slot, cause: unknown): void {
    slot.value = slot.row;
    this.cache.fallbacks.note(this.cache.session, slot.key, cause);
  }

  async #fallBack(cause: unknown): Promise<void> {
    this.#dropFound();
    [this.from, this.#uncached] = ["primary", true];
    for (const slot of (await this.#query())[0]) this.#giveUncached(slot, cause);
  }

  async #loadUnderLease(leased: Slot): Promise<void> {
    const aside = this.cache.using(this.cache.session.fork());
    // If that fails, the lease soon lapses.
    const tend = (verb: string) => void this.#lookUp(aside, leased, verb, this.#id).catch(() => {});
    const renewals = setInterval(() => (performance.now() < this.#began + LOADER_PATIENCE_MS ? tend("RENEW") : clearInterval(renewals)), RENEW_MS);
    try {
      await this.#loadAndFill(leased);
    } finally {
      clearInterval(renewals);
      if (!this.#filled) tend("RELEASE");
    }
  }

  /** Whether a standby may be behind what the session has been given, or lack the change that ended a generation. */
  #needsPrimary({ ticket, generation }: Slot): boolean {
    return String(ticket).startsWith("!") || (generation.length > 0 && beganMs(generation) > this.cache.now() - STANDBY_LAG_MS);
  }

  /** Whether the cache still knows of every change that a standby may lack. */
  async #allowsStandby(): Promise<boolean> {
    try {
      const lag = await this.options.standbyLagMs?.();
      return typeof lag === "number" && lag >= 0 && lag < MAX_REPORTED_LAG_MS;
    } catch {
      return false;
    }
  }

  /** Gives the missing keys rows that the session may see. */
  async #loadAndFill(leased: Slot): Promise<void> {
    if (this.#missing.some((slot) => this.#needsPrimary(slot)) || !(await this.#allowsStandby())) this.from = "primary";
    for (let again = false; this.#missing.length > 0; again = true, this.from = "primary") {
      const [present, absent] = await this.#query();
      this.#missing = this.from === "primary" ? [] : absent;
      // The leased key goes last, so that whoever waits for it finds the rest too.
      for (const slots of [present.filter((slot) => slot !== leased), present.filter((slot) => slot === leased)]) {
        const refusals = await this.cache.together(slots.map((slot) => (cache) => this.#fill(cache, slot))).catch((error: unknown) => slots.map(() => error));
        slots.forEach((slot, i) => this.#judge(slot, refusals[i], again));
        this.#filled ||= slots[0] === leased && !refusals[0];
      }
    }
  }

  /** Returns why the cache did not take the row, if it did not. */
  #fill(cache: Cache, slot: Slot): Promise<unknown> {
    const took = performance.now() - this.#began; // servers count a TTL from the miss
    const ttlMs = slot.absent ? this.options.absentTtlMs : this.options.ttlMs;
    const expiry = ttlMs === undefined ? [] : ["PX", Math.ceil(checkedTtl(ttlMs) + (took > RENEW_MS ? took : 0))];
    const [row, options] = slot.absent ? [EMPTY, ["ABSENT", ...expiry]] : [slot.row, [...expiry, ...slot.revision]];
    const filling = cache.call("WP.FILL", [slot.key, Buffer.concat([slot.generation, row])], [slot.ticket ?? "", ...options]);
    return filling.then(() => undefined, (error: unknown) => error);
  }

  /** A row that was refused is given uncached, or is missing again. */
  #judge(slot: Slot, refusal: unknown, again: boolean): void {
    const unjudged = outOfReach(refusal) || hasCode(refusal, "BADID", "NOPERM", "OOM");
    if (slot.absent) {
      if (refusal) mark(this.cache.session, slot.key);
    } else if (!refusal) {
      slot.value = slot.row;
    } else if (!unjudged && !hasCode(refusal, "STALE")) {
      throw refusal;
    } else if (unjudged ? this.from !== "primary" : !again) {
      slot.known = BigInt(/known revision (\d+)$/.exec(String(refusal))?.[1] ?? 0);
      this.#missing.push(slot);
    } else {
      this.#giveUncached(slot, refusal);
    }
  }
}
