import { setTimeout as sleep } from "node:timers/promises";
import { Fallbacks } from "./bypass.js";
import { Decisions, type IdOptions, type WriteOptions } from "./decisions.js";
import { deniesWrite } from "./doubt.js";
import { WaypointError } from "./errors.js";
import { fetchIn } from "./fetch.js";
import { groupKey } from "./group.js";
import { type Cache, Filler, type Group, type Loaded, type LoadOptions, type RevisedOptions, type Revision, revisionOption, type Source } from "./load.js";
import { failIn, FEW_TOKENS, MAX_JOINED, Merger, type Patience } from "./merge.js";
import { MESSAGE_HEADER } from "./message.js";
import { type Home, MAX_CLUSTERS, openHomes } from "./home.js";
import { type Backend, type Options, Region, type Stats, type Write } from "./region.js";
import type { Reply } from "./resp.js";
import { enableAmbient, notAmbient } from "./scope.js";
import type { Argument } from "./server.js";
import { HEADER, Session } from "./session.js";
import { forServer } from "./token.js";
import { traced, type Wait } from "./trace.js";
import { type Warmed, Warmer, type WarmLoader, type WarmOptions } from "./warm.js";
import type { WatchEvent, WatchOptions } from "./watch.js";
import { checkChanges, checkCommand, checkedTtl, checkKey, checkKeys, checkValue, expiry, withId } from "./words.js";

export type { IdOptions, Options, Stats, WriteOptions };

/** One key's part of an atomic write. A null value deletes the key. */
export interface Change extends WriteOptions {
  key: string;
  value: string | Buffer | null;
}

export interface RevisionOptions {
  /** The revision with which the database committed the change. No `getOrLoadRow` then caches a lower one. */
  revision?: Revision;
}

export interface RowOptions extends RevisedOptions {
  /** Lets `invalidate` drop the row. Every read of the key must then name it. */
  group?: string;
}

export interface PageOptions extends RevisedOptions {
  group?: Group;
}

interface CallOptions {
  write?: WriteOptions & RevisionOptions & IdOptions;
  /** Those that a write changes, if not its first argument. */
  keys?: readonly string[];
  /** What follows the token, with each TTL so much longer. */
  prolonged?: (extraMs: number) => Argument[];
  quick?: boolean;
}

type Value = Buffer | null;

/** The commands whose second argument is a value. */
const STORES = new Set(["WP.SET", "WP.FILL"]);

/** The most that the session of a watch gathers, if its loop makes no calls that would shorten it. */
const TOKENS_IN_A_WATCH = 64;

/** A client that is bound to one session. It shares that client's connections, and needs no closing. */
export type Handle = Omit<Client, "close">;

/** What a client and its handles have in common. */
interface Shared extends Home {
  merger: Merger;
  fallbacks: Fallbacks;
}

/** Talks to the servers of the nearest region that can serve a call. Make calls through a handle: `using(session)`, or `request.cache`. */
export class Client extends Decisions {
  readonly #shared: Shared;
  readonly #merger: Merger;
  readonly #session: Session | undefined;

  protected constructor(
    private readonly region: Backend,
    private readonly options: Pick<Options, "trace" | "severalClusters" | "ambient">,
    handle?: { shared: Shared; session: Session },
  ) {
    super();
    const severalClusters = options.severalClusters === true;
    this.#shared = handle?.shared ?? { region, severalClusters, merger: new Merger(region, severalClusters, options.trace), fallbacks: new Fallbacks() };
    this.#merger = this.#shared.merger;
    this.#session = handle?.session;
    if (handle) this.#noteUse(handle.session);
    else openHomes.add(this.#shared);
    if (options.ambient) enableAmbient();
  }

  /** Connects, and resolves once a server has answered. */
  static async connect(options: Options): Promise<Client> {
    const region = new Region(options);
    try {
      await region.connect();
    } catch (error) {
      region.close();
      throw error;
    }
    return new Client(region, { trace: options.trace, severalClusters: options.severalClusters, ambient: options.ambient });
  }

  /** A handle whose calls all use this session, from whatever callback they are made. */
  using(session: Session): Handle {
    if (!(session instanceof Session)) throw new WaypointError("INVALID", "using takes a Session; for a token, pass Session.import(token)");
    return this.#using(session);
  }

  #using(session: Session): Client {
    return new Client(this.region, this.options, { shared: this.#shared, session });
  }

  #noteUse(session: Session): void {
    if (session.homes[0] !== this.#shared) session.homes = [...new Set([this.#shared, ...session.homes])];
  }

  /** The session that calls use: a handle's own, or with the option `ambient` the current one. */
  get session(): Session {
    if (!this.#session && !this.options.ambient) throw notAmbient();
    return this.#session ?? Session.current();
  }

  /**
   * A `fetch` that sends the session's token, joined with any that the request has, and merges the one that comes back.
   * Use it only for services that carry the token: a 2xx response without one fails with NOTOKEN. Others may come from
   * a proxy, and pass.
   */
  readonly fetch: typeof fetch = async (input, init) => fetchIn(this.#using(this.session), input, init);

  close(): void {
    openHomes.delete(this.#shared);
    this.region.close();
  }

  get stats(): Stats {
    return structuredClone(this.region.stats);
  }

  /** How many rows read-through calls have given from the database without caching them. */
  get fallbacks(): number {
    return this.#shared.fallbacks.count;
  }

  /** The value of a key, or null. */
  async get(key: string): Promise<Value> {
    return (await this.#call("WP.GET", [key]))[0] ?? null;
  }

  /** The values of several keys, from one causal snapshot. */
  async mget(keys: readonly string[]): Promise<Value[]> {
    checkKeys(keys);
    return keys.length === 0 ? [] : this.#call("WP.MGET", keys);
  }

  /** Stores a value, and resolves once that is acknowledged. */
  async set(key: string, value: string | Buffer, options: WriteOptions & RevisionOptions & IdOptions = {}): Promise<void> {
    const { ttlMs, revision } = options;
    const prolonged = (extraMs: number) => [...expiry({ ttlMs: longer(ttlMs, extraMs) }), ...revisionOption(revision)];
    await this.#call("WP.SET", [key, value], prolonged(0), { write: options, prolonged });
  }

  async del(key: string, options: RevisionOptions & IdOptions = {}): Promise<void> {
    await this.#call("WP.DEL", [key], revisionOption(options.revision), { write: { id: options.id } });
  }

  /**
   * Makes changes to keys on any shards. They become visible together or not at all, also if this fails. The last
   * change of a key counts. It takes up to 4,096 keys, and 4 MiB in all.
   */
  async atomic(changes: readonly Change[], { id }: IdOptions = {}): Promise<void> {
    if (changes.length === 0) return;
    checkChanges(changes);
    const given = changes.map(({ key, value, ttlMs }) => ({ key, value, ttlMs })); // the caller may reuse its objects
    const prolonged = (extraMs: number) =>
      given.flatMap(({ key, value, ttlMs }) => (value === null ? ["DEL", key] : ["SET", key, value, ...expiry({ ttlMs: longer(ttlMs, extraMs) })]));
    const ttlMs = Math.min(...changes.map((change) => (change.value === null ? undefined : ttlOf(change)) ?? Infinity));
    await this.#call("WP.ATOMIC", [], prolonged(0), { write: { id, ttlMs }, keys: changes.map(({ key }) => key), prolonged });
  }

  async do(key: string, command: readonly Argument[], { id }: IdOptions = {}): Promise<Reply> {
    checkCommand(command);
    return unlessFailed(await this.#call("WP.DO", [key], command, { write: { id } }));
  }

  async read(key: string, command: readonly Argument[]): Promise<Reply> {
    checkCommand(command);
    return unlessFailed(await this.#call("WP.READ", [key], command));
  }

  /**
   * The value of a key; on a miss, the result of `load`, which is then cached. That fill loses to every write or
   * delete that the miss did not see. `load` must read the primary database; to read standbys, use `getOrLoadRow`.
   *
   * Of the callers in a region that miss a key together, one loads it and the others wait. If the cache is full,
   * unreachable or not the user's to write, or `load` takes over a minute, its result is not cached. `fallbacks` counts
   * that, and the process gets a WaypointWarning. Either way, no later read-through gives the session an older row.
   * A session that has set or read a value, which no database has, loads only after a miss, and otherwise fails as `get` does.
   */
  async getOrLoad(key: string, load: () => Promise<string | Uint8Array>, options: LoadOptions = {}): Promise<Buffer> {
    return new Filler(this.#quick, options, async () => new Map([[key, { value: await load() }]]), "primary").getOne(key);
  }

  /**
   * `getOrLoad` for a row with a revision, which may come from a standby. It neither returns nor caches a row below
   * a revision that the session knows of. It calls `load` again with "primary" instead, and fails with STALE if even
   * that row is lower.
   */
  async getOrLoadRow(key: string, load: (from: Source) => Promise<Loaded>, options: RowOptions = {}): Promise<Buffer> {
    const [row] = await this.getOrLoadRows([key], async (from) => new Map([[key, await load(from)]]), options);
    if (!row) throw new WaypointError("NOROW", "the database has no such row");
    return row;
  }

  /**
   * `getOrLoadRow` for a page of keys, with one round trip, and one call of `load` for all the misses. That leaves out
   * the keys that have no row. Their values are null, which is cached only with `absentTtlMs`. The rows that a standby
   * lacks, or has too old, take a second call with "primary".
   */
  async getOrLoadRows(keys: readonly string[], load: (from: Source, keys: string[]) => Promise<ReadonlyMap<string, Loaded>>, options: PageOptions = {}): Promise<Value[]> {
    const checked = async (from: Source, missing: string[]) => {
      const rows = await load(from, missing);
      if (typeof rows?.has !== "function") throw new WaypointError("INVALID", "the loader must return a Map from keys to rows");
      for (const [key, row] of rows) if (row?.revision === undefined) throw new WaypointError("INVALID", `the row of ${key} has no revision`);
      return rows;
    };
    return new Filler(this.#quick, options, checked, "any").get(keys, options.group);
  }

  /** Drops every row of a group in one write, which beats loads that are under way. Call it once the database has committed. */
  async invalidate(group: string): Promise<void> {
    if (!group) throw new WaypointError("INVALID", "the group's name is empty");
    await this.del(groupKey(group));
  }

  /**
   * Fills the cache in bulk. It calls `load` for a batch of missing keys at a time, always with "primary". That must
   * read the rows then, and answer within a minute: each row loses to the writes, deletes and invalidations that were
   * made after the call.
   */
  async warm(keys: Iterable<string> | AsyncIterable<string>, load: WarmLoader, options: WarmOptions = {}): Promise<Warmed> {
    const { session } = this;
    const merge = async (token: string) => {
      session.merge(token);
      await this.#merger.afterCall(session, this.#merger.patience(false));
    };
    const token = this.#merger.join(await this.#merger.beforeCall(session, this.#merger.patience(false)));
    return new Warmer({ region: this.region, token, expiry: expiry(options), merge }, load, options).run(keys);
  }

  /**
   * Adds to the session every write that any region has acknowledged. It is for a task that came without a token, such as
   * a webhook's. It takes a round trip to the furthest region, and fails while one is cut off.
   */
  async sync(): Promise<void> {
    const { session } = this;
    await this.#merger.sync(session, session.marks(), "ALL");
  }

  /**
   * Yields the changes of some keys or of a prefix, each once it is visible in the region. The token of a change or a reset
   * is first merged into the session, so a read in the loop reflects it. A watch has a connection of its own, and moves to
   * another server if that fails. It throws the last failure once no server has given it progress for `timeoutMs`.
   */
  watch(options: WatchOptions): AsyncGenerator<WatchEvent, void> {
    return this.#watch(this.session, options);
  }

  async *#watch(session: Session, options: WatchOptions): AsyncGenerator<WatchEvent, void> {
    this.#noteUse(session);
    try {
      for await (const event of this.region.watch(options, () => this.#merger.join(session.tokens()))) {
        if (event.kind !== "progress") session.merge(event.token);
        if (session.tokens().length > TOKENS_IN_A_WATCH) await this.compactAfterCall(session);
        yield event;
      }
    } catch (error) {
      failIn(session)(error);
    }
  }

  /**
   * The headers for one outgoing message: the session's token, and a server's stamp, which a `MessageId` needs. If the
   * worker writes to other clusters with that ID, pass a client of each.
   */
  async messageHeaders(...otherClusters: Handle[]): Promise<Record<string, string>> {
    if (otherClusters.length >= MAX_CLUSTERS) throw new WaypointError("INVALID", `a message takes the stamps of up to ${MAX_CLUSTERS} clusters`);
    const { session } = this;
    await session.unanswered.leaving;
    const stamps = await Promise.all([this, ...otherClusters].map((client) => (client as Client).#using(session).#call("WP.STAMP", [])));
    return { [HEADER]: session.export(), [MESSAGE_HEADER]: stamps.join(".") };
  }

  /** Shortens a token that is about to leave for another service. Calls and `fetch` do this themselves. In an outage it stays long, which is still right. */
  async compact(session: Session): Promise<void> {
    await this.#merger.downTo(FEW_TOKENS, session, this.#merger.patienceOfAHop(session)).catch((error: unknown) => {
      if (!(error instanceof WaypointError && error.retryable)) throw error;
    });
  }

  /** `compact` for a token that has come back, so that a bad branch is left for the next call to report. It leaves a browser one token. @internal */
  compactAfterCall(session: Session, quick = false): Promise<void> {
    return this.#merger.afterCall(session, quick ? this.#merger.patience(true) : this.#merger.patienceOfAHop(session));
  }

  get #quick(): Cache {
    const { session } = this;
    const handle = this.#session ? this : this.#using(session);
    return {
      session,
      fallbacks: this.#shared.fallbacks,
      now: () => this.region.now,
      isNeeded: () => this.#merger.needsCache(session),
      using: (other) => this.#using(other).#quick,
      call: (name, before, after) => handle.#call(name, before, after, { quick: name === "WP.FILL" || !this.#merger.needsCache(session) }),
      together: (calls) => handle.#together(calls),
    };
  }

  /** See `Cache.together`. */
  async #together<T>(calls: ((cache: Cache) => Promise<T>)[]): Promise<T[]> {
    if (calls.length < 2) return Promise.all(calls.map((call) => call(this.#quick)));
    const { session } = this;
    const quick = !this.#merger.needsCache(session);
    const sent = await this.#merger.beforeCall(session, this.#merger.patience(quick));
    const page = Session.import(forServer(sent));
    const cache = this.#using(page).#quick;
    const results = await Promise.all(calls.map((call) => call(cache))).finally(() => (session.broken ||= page.broken));
    const patience = this.#merger.patience(quick);
    await this.#merger.downTo(FEW_TOKENS, page, patience);
    session.advance(sent, page.export());
    await this.#merger.afterCall(session, patience);
    return results;
  }

  /** Runs "name before... token after...", and returns what follows the token in the reply. */
  async #call(name: string, before: readonly (string | Buffer)[], after: readonly Argument[] = [], { write, keys, prolonged, quick = false }: CallOptions = {}): Promise<Value[]> {
    const { session } = this;
    before.forEach((word, i) => (i === 1 && STORES.has(name) ? checkValue(word) : checkKey(word)));
    this.#noteUse(session);
    const written = write && (keys ?? before.slice(0, 1));
    if (written) session.unanswered.passThoseOf(written);
    const patience = this.#merger.patience(quick);
    const earlier = written && session.unanswered.leavingFor(this.#shared);
    let [sent, id] = [[] as string[], write?.id?.text];
    const waitMs = written ? this.#merger.unansweredMs(session) : 0;
    if (written && !earlier && waitMs <= 0 && this.#merger.isReady(session)) {
      sent = session.tokens(); // it waits for no merge, so that even the caller's next statement finds it under way
    } else {
      const left = written ? session.unanswered.awaitsSync(this.#shared) : undefined;
      // A decision takes its place when it is decided, whatever its ID.
      const stampedId = written && !id && name !== "WP.DO" ? session.unanswered.hold(this.#shared) : undefined;
      try {
        if (waitMs > 0) {
          await sleep(waitMs);
          patience.deadline += waitMs;
        }
        sent = await this.#merger.beforeCall(session, patience);
        if (earlier) {
          await earlier;
          session.unanswered.passThoseOf(written);
          sent = session.tokens();
          if (sent.length > MAX_JOINED) sent = await this.#merger.beforeCall(session, patience);
        }
      } finally {
        id ??= stampedId?.();
        left?.(); // it leaves before anybody hears of that
      }
    }
    const asSent = this.#merger.join(sent);
    const args = [...before, asSent, ...after];
    // A write with a message's ID is complete, and is sent again just as it is.
    const own: Write | undefined = write && !id ? { ...write, prolonged: prolonged && ((extraMs) => [...before, asSent, ...prolonged(extraMs)]) } : undefined;
    const ended = own && session.unanswered.add(written!, { write: own, isDecision: name === "WP.DO", sent, home: this.#shared });
    let reply: unknown;
    try {
      reply = await this.#run(name, id ? withId(name, args, id) : args, patience, own);
    } catch (error) {
      ended?.(own?.unsent || (error instanceof WaypointError && deniesWrite(error)) ? "unmade" : "in doubt");
      failIn(session)(error);
    }
    const [token, ...values] = (Array.isArray(reply) ? reply : [reply]) as Value[];
    session.advance(sent, String(token));
    ended?.("made");
    await this.#merger.afterCall(session, patience);
    return values;
  }

  async #run(command: string, args: Argument[], { deadline, quick }: Patience, write?: Write): Promise<unknown> {
    const run = (wait?: Wait) => this.region.run(command, args, write, quick, wait, deadline);
    return this.options.trace ? traced(this.options.trace, command, run) : run();
  }
}

/** The `fetch` of a handle, or of a client with the option `ambient`. */
export const sessionFetch = (cache: Handle): typeof fetch => cache.fetch;

function unlessFailed([reply = null]: Reply[]): Reply {
  if (reply instanceof WaypointError) throw reply;
  return reply;
}

const longer = (ttlMs: number | undefined, extraMs: number) => (ttlMs === undefined ? undefined : checkedTtl(ttlMs) + extraMs);

function ttlOf({ ttlMs }: WriteOptions): number | undefined {
  return ttlMs === undefined ? undefined : checkedTtl(ttlMs);
}
