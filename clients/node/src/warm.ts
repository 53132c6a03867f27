import { setTimeout as sleep } from "node:timers/promises";
import { timeIn } from "./clock.js";
import { hasCode, WaypointError } from "./errors.js";
import { groupKey, newGeneration } from "./group.js";
import { type Revision, revisionOption, STANDBY_LAG_MS } from "./load.js";
import type { Backend } from "./region.js";
import type { Argument } from "./server.js";
import { forServer, latestIn } from "./token.js";
import { checkKey, checkValue, rowBytes } from "./words.js";

export interface Row {
  key: string;
  value: string | Uint8Array;
  revision?: Revision;
  group?: string;
}

export interface Warmed {
  /** Rows that were filled, or whose keys had values already. */
  cached: number;
  /** Rows that may be outdated by a write, an invalidation or a revision, or that repeat a key. */
  skipped: number;
}

export interface WarmOptions {
  ttlMs?: number;
  /**
   * How far the rows may be behind the primary database when `warm` is called. Without it they may be from a
   * standby, so those that were written or invalidated in the last minute are skipped.
   */
  ageMs?: number;
  /** Told the totals after each batch. */
  onProgress?: (totals: Warmed) => void;
}

/** What warming needs of its client. */
export interface Target {
  region: Backend;
  /** The session's token at the start. It goes with every row, so that none waits for another. */
  token: string;
  expiry: Argument[];
  /** Adds a token to the session. */
  merge(token: string): Promise<void>;
}

const BATCHES = 8;
const BATCH_ROWS = 256;
const BATCH_BYTES = 256 << 10;
/** How long before a dated row a change counts against it, since clocks disagree. */
const LOOK_BACK_MS = 250;
/** A little over that. */
const CLOCK_DOUBT_MS = 300;

/** One call of `warm`. */
export class Warmer {
  readonly #totals: Warmed = { cached: 0, skipped: 0 };
  /** Null for a group that may have been invalidated since the rows were read. */
  readonly #generations = new Map<string, Buffer | null>();
  /** When the rows were current, and that as servers are told it. */
  #readAtMs = 0;
  #ticket = "";

  constructor(private readonly target: Target, private readonly options: WarmOptions) {}

  async run(rows: Iterable<Row> | AsyncIterable<Row>): Promise<Warmed> {
    const { ageMs } = this.options;
    if (ageMs !== undefined && !(Number.isFinite(ageMs) && ageMs >= 0)) throw new WaypointError("INVALID", `ageMs is ${ageMs}; it must be a number, and not negative`);
    const called = performance.now();
    const pastMs = ageMs === 0 ? await this.#endOfPast() : 0;
    // A shard that misses this refuses the rows that it cannot judge.
    if (ageMs === undefined) await this.target.region.run("WP.RETAIN", ["STANDBY"]).catch(() => {});
    // The pause keeps what was written or forgotten before the call from counting against it.
    if (!ageMs) await sleep(CLOCK_DOUBT_MS);
    this.#readAtMs = this.target.region.now - (ageMs ?? 0);
    if (ageMs === 0) {
      // The rows may have been read before the pause, so every change since the call must count.
      const since = Math.max(this.#readAtMs - (performance.now() - called), pastMs + 0.002);
      this.#readAtMs = Math.min(this.#readAtMs, since + LOOK_BACK_MS);
    }
    this.#ticket = `${ageMs === undefined ? "~" : "@"}${Math.floor(1000 * this.#readAtMs)}`;
    if (ageMs === undefined) this.#readAtMs -= STANDBY_LAG_MS;
    const sending: { byKey: Map<string, Row>; sent: Promise<void> }[] = [];
    try {
      for await (const batch of batches(rows)) {
        // Two rows of a key that raced would cancel each other.
        const byKey = newestRows(batch);
        this.#totals.skipped += batch.length - byKey.size;
        const earlier = sending.filter((other) => batch.some(({ key }) => other.byKey.has(key)));
        const commands = await this.#commands(byKey.values());
        const sent = Promise.all(earlier.map((other) => other.sent)).then(() => this.#send(commands));
        sent.catch(() => {}); // it is awaited in its turn
        if (sending.push({ byKey, sent }) === BATCHES) await sending.shift()?.sent;
      }
      await Promise.all(sending.map(({ sent }) => sent));
    } finally {
      await Promise.allSettled(sending.map(({ sent }) => sent));
    }
    return this.#totals;
  }

  /**
   * The time of the session's latest version, which this client's clock may be short of. It is zero if that is a fast
   * clock's, and so ahead of a server's too. With no answer, more rows are skipped.
   */
  async #endOfPast(): Promise<number> {
    const latest = latestIn(this.target.token) / 1000;
    return latest > this.target.region.now && latest > (await this.target.region.run("TIME", []).then(timeIn, () => 0)) ? 0 : latest;
  }

  async #commands(batch: Iterable<Row>): Promise<Argument[][]> {
    const commands: Argument[][] = [];
    for (const { key, value, revision = 0, group } of batch) {
      const generation = group ? await this.#generationOf(group) : undefined;
      if (generation === null) {
        this.#totals.skipped++;
        continue;
      }
      const stored = generation ? Buffer.concat([generation, rowBytes(value)]) : rowBytes(value);
      checkKey(key);
      checkValue(stored);
      commands.push([...this.#fillArguments(key, stored), ...(generation ? ["PREFIX", generation] : []), ...this.target.expiry, ...revisionOption(revision)]);
    }
    return commands;
  }

  #fillArguments(key: string, value: string | Buffer, token = this.target.token): Argument[] {
    return [key, value, token, this.#ticket];
  }

  /** The reply's token, or null if the row is outdated. */
  #fill(args: Argument[]): Promise<string | null> {
    return this.target.region.run("WP.FILL", args).then(String, (error: unknown) => (hasCode(error, "STALE") ? null : Promise.reject(error)));
  }

  async #send(commands: Argument[][]): Promise<void> {
    const tokens = (await Promise.all(commands.map((args) => this.#fill(args)))).filter((token) => token !== null);
    if (tokens.length > 0) await this.target.merge(String(await this.target.region.run("WP.MERGE", [forServer([...new Set(tokens.flatMap((token) => token.split(".")))])])));
    this.#totals.cached += tokens.length;
    this.#totals.skipped += commands.length - tokens.length;
    this.options.onProgress?.({ ...this.#totals });
  }

  /**
   * A group's generation, unless the group has been invalidated since the rows were read. A fill of its key tells that,
   * and starts a generation if there is none. The second fill covers the one that was found.
   */
  async #generationOf(group: string): Promise<Buffer | null> {
    let generation = this.#generations.get(group);
    if (generation !== undefined) return generation;
    const own = newGeneration(this.#readAtMs - CLOCK_DOUBT_MS);
    const filled = await this.#fill(this.#fillArguments(groupKey(group), own));
    const [token, found] = filled ? ((await this.target.region.run("WP.GET", [groupKey(group), forServer([filled])])) as (Buffer | null)[]) : [];
    if (token) await this.target.merge(String(token));
    generation = found && (await this.#fill(this.#fillArguments(groupKey(group), own, forServer([String(token)])))) ? found : null;
    this.#generations.set(group, generation);
    return generation;
  }
}

/** Each key's row with the highest revision, or else its first. */
function newestRows(rows: Row[]): Map<string, Row> {
  const byKey = new Map<string, Row>();
  for (const row of rows) {
    const other = byKey.get(row.key);
    if (!other || (other.revision ?? 0) < (row.revision ?? 0)) byKey.set(row.key, row);
  }
  return byKey;
}

async function* batches(rows: Iterable<Row> | AsyncIterable<Row>): AsyncGenerator<Row[]> {
  let batch: Row[] = [];
  let bytes = 0;
  for await (const row of rows) {
    bytes += row.value.length;
    if (batch.push(row) === BATCH_ROWS || bytes >= BATCH_BYTES) {
      yield batch;
      [batch, bytes] = [[], 0];
    }
  }
  yield batch;
}
