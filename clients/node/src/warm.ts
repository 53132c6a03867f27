import { hasCode, WaypointError } from "./errors.js";
import { groupKey, newGeneration } from "./group.js";
import { type Group, type Revision, revisionOption, type Source } from "./load.js";
import type { Backend } from "./region.js";
import type { Argument } from "./server.js";
import { forServer } from "./token.js";
import { checkKey, checkValue, rowBytes } from "./words.js";

/** Reads the rows of some keys when it is called, and leaves out the keys that have none. */
export type WarmLoader = (from: Source, keys: string[]) => Promise<ReadonlyMap<string, { value: string | Uint8Array; revision?: Revision }>>;

export interface Warmed {
  /** Keys that were filled, or had values already. */
  cached: number;
  /** Keys that have no row, or one below a revision that the cache knows of, or are repeated. */
  skipped: number;
}

export interface WarmOptions {
  ttlMs?: number;
  group?: Group;
  /** Told the totals after each batch. */
  onProgress?: (totals: Warmed) => void;
}

/** What warming needs of its client. */
export interface Target {
  region: Backend;
  /** The session's token at the start. Every batch begins from it, so that none waits for another. */
  token: string;
  expiry: Argument[];
  /** Adds a token to the session. */
  merge(token: string): Promise<void>;
}

const BATCH_KEYS = 256;
const BATCH_BYTES = 256 << 10;
const NO_GENERATION = Buffer.alloc(0);
const UPGRADE = "warm no longer takes rows; call warm(keys, load), with a loader like that of getOrLoadRows";

/** What `WP.LOAD` found for a key. */
interface Lookup {
  key: string;
  generation: Buffer;
  token: string;
  value: Buffer | null;
  ticket: Buffer | null;
}

/** One call of `warm`. It gets each batch's tickets before its rows are read, so a row loses to every write that it may not reflect. */
export class Warmer {
  readonly #totals: Warmed = { cached: 0, skipped: 0 };

  constructor(private readonly target: Target, private readonly load: WarmLoader, private readonly options: WarmOptions) {}

  async run(keys: Iterable<string> | AsyncIterable<string>): Promise<Warmed> {
    if (typeof this.load !== "function") throw new WaypointError("INVALID", UPGRADE);
    if (typeof keys === "string") throw new WaypointError("INVALID", "warm takes a list of keys");
    let batch: string[] = [];
    for await (const key of keys) {
      checkKey(key);
      if (batch.push(key) === BATCH_KEYS) {
        await this.#warm(batch);
        batch = [];
      }
    }
    if (batch.length > 0) await this.#warm(batch);
    return this.#totals;
  }

  async #warm(keys: string[]): Promise<void> {
    const lookups = await this.#lookUpAll([...new Set(keys)]);
    const misses = lookups.filter(({ value, ticket }) => ticket && !value);
    const filled = misses.length > 0 ? await this.#loadAndFill(misses) : [];
    const tokens = new Set([...lookups.map(({ token }) => token), ...filled].flatMap((token) => token.split(".")));
    await this.target.merge(String(await this.target.region.run("WP.MERGE", [forServer([...tokens])])));
    const cached = lookups.length - misses.length + filled.length;
    this.#totals.cached += cached;
    this.#totals.skipped += keys.length - cached;
    this.options.onProgress?.({ ...this.#totals });
  }

  #lookUpAll(keys: string[]): Promise<Lookup[]> {
    const { group } = this.options;
    const names = keys.map((key) => (typeof group === "function" ? group(key) : group));
    const generations = new Map([...new Set(names)].map((name) => [name, this.#generationOf(name)]));
    return Promise.all(keys.map(async (key, i) => this.#lookUp(key, ...(await generations.get(names[i])!))));
  }

  async #lookUp(key: string, generation: Buffer, past: string): Promise<Lookup> {
    const reply = await this.target.region.run("WP.LOAD", [key, past, ...(generation.length > 0 ? ["GROUP", generation] : [])]);
    const [token, value = null, ticket = null] = reply as (Buffer | null)[];
    return { key, generation, token: forServer([String(token)]), value, ticket };
  }

  /** A group's generation, which is started if there is none, and a token that covers it. */
  async #generationOf(group: string | undefined): Promise<[generation: Buffer, token: string]> {
    if (!group) return [NO_GENERATION, this.target.token];
    const { key, token, value, ticket } = await this.#lookUp(groupKey(group), NO_GENERATION, this.target.token);
    if (value) return [value, token];
    const generation = newGeneration(this.target.region.now);
    return [generation, forServer([String(await this.target.region.run("WP.FILL", [key, generation, token, ticket!]))])];
  }

  /** Returns a token for each row that the cache took. */
  async #loadAndFill(misses: Lookup[]): Promise<string[]> {
    const rows = await this.load("primary", misses.map(({ key }) => key));
    if (typeof rows?.get !== "function") throw new WaypointError("INVALID", "the loader must return a Map from keys to rows");
    const tokens: string[] = [];
    let fills: Argument[][] = [];
    let bytes = 0;
    for (const { key, generation, token, ticket } of misses) {
      const row = rows.get(key);
      if (!row) continue;
      const stored = Buffer.concat([generation, rowBytes(row.value)]);
      checkValue(stored);
      fills.push([key, stored, token, ticket!, ...this.target.expiry, ...revisionOption(row.revision || undefined)]);
      bytes += stored.length;
      if (bytes >= BATCH_BYTES) {
        tokens.push(...(await this.#fill(fills)));
        [fills, bytes] = [[], 0];
      }
    }
    return [...tokens, ...(await this.#fill(fills))];
  }

  async #fill(fills: Argument[][]): Promise<string[]> {
    const unlessStale = (error: unknown) => (hasCode(error, "STALE") ? null : Promise.reject(error));
    const tokens = await Promise.all(fills.map((args) => this.target.region.run("WP.FILL", args).then(String, unlessStale)));
    return tokens.filter((token) => token !== null);
  }
}
