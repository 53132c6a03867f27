import { setMaxListeners } from "node:events";
import { Clock, timeIn } from "./clock.js";
import { type Answer, Delivery, type Request, type Stats, type Write } from "./delivery.js";
import { Detours } from "./detours.js";
import { hasCode, WaypointError } from "./errors.js";
import { Rations } from "./ration.js";
import { Route, Servers } from "./route.js";
import { type Argument, type Credentials, Server } from "./server.js";
import { LargeReads } from "./sizes.js";
import { type Issuer, NEW } from "./token.js";
import type { Call, Wait } from "./trace.js";
import { watch, type WatchEvent, type WatchOptions } from "./watch.js";

export type { Stats, Write };

export interface Options extends Credentials {
  /**
   * Servers as host:port, the nearest first. More of its region are learned from the cluster. Those of other regions
   * take only the calls that its region cannot serve.
   */
  addrs: readonly string[];
  /**
   * Lets sessions bring the past of other clusters, up to four in all. Set it in every client that such a session
   * reaches. Without it, another cluster's token fails with BADTOKEN, since a service that is pointed at the wrong
   * cluster would read with no past.
   */
  severalClusters?: boolean;
  /**
   * Lets calls on the client itself use the session of the async context: that of the enclosing request or
   * `session.run`. It is off because a queue's jobs and a pool's callbacks run in another request's context, and so can
   * read stale values. Turn it on for code that cannot be given a handle. See journal/decisions/clients/handles-in-nodejs.md.
   */
  ambient?: boolean;
  /** Bounds a call, retries included. The default is 5,000. */
  timeoutMs?: number;
  /** How long a read-through call waits for a silent cache before it turns to the database. The default is 300. */
  fallbackAfterMs?: number;
  /** Told of each call as it ends, in the caller's async context. `spans` makes one for OpenTelemetry. */
  trace?: (call: Call) => void;
}

/** What a client sends its commands to: a region, or a fake. */
export interface Backend extends Issuer {
  readonly stats: Stats;
  /** Cluster time in milliseconds. */
  readonly now: number;
  /** The mark of its region, for streams' headers, once that is known and until it is closed. */
  readonly mark?: string | undefined;
  /** When a call that begins now gives up, if ever. A `quick` call can turn to the database, and so soon does. */
  deadline?(quick: boolean): number;
  /** A command that is part of a call under way is given that call's deadline. */
  run(name: string, args: Argument[], write?: Write, quick?: boolean, wait?: Wait, deadline?: number): Promise<unknown>;
  watch(options: WatchOptions, token: () => string): AsyncGenerator<WatchEvent, void>;
  close(): void;
}

const REFRESH_MS = 10_000;
/** Until a client has its region's mark, a stream cannot use the cache. */
const REFRESH_WITHOUT_MARK_MS = 250;
const QUICK_MS = 300;

type SlotRange = [first: number, last: number, ...seats: [host: Buffer | null, port: number][]];

/** Runs a client's commands on the cluster, and keeps up with the cluster's time and map. */
export class Region implements Backend {
  readonly stats: Stats = { retries: 0, failures: {} };
  readonly #servers: Servers;
  readonly #timeoutMs: number;
  readonly #quickMs: number;
  readonly #clock = new Clock();
  readonly #large = new LargeReads();
  readonly #detours = new Detours();
  readonly #rations = new Rations();
  readonly #underWay = new Set<Delivery>();
  #refresher: NodeJS.Timeout | undefined;
  #mark: string | undefined;
  #closed = false;
  readonly #life = new AbortController();
  readonly #wantsSample: boolean;
  sample: string | undefined;

  constructor(options: Options) {
    const { addrs, timeoutMs = 5000, fallbackAfterMs = QUICK_MS, trace } = options;
    if (addrs.length === 0) throw new WaypointError("INVALID", "addrs is empty; give at least one server as host:port");
    if (!(timeoutMs > 0)) throw new WaypointError("INVALID", `timeoutMs is ${timeoutMs}; it must be positive`);
    if (!(fallbackAfterMs > 0)) throw new WaypointError("INVALID", `fallbackAfterMs is ${fallbackAfterMs}; it must be positive`);
    this.#wantsSample = options.severalClusters === true;
    this.#timeoutMs = timeoutMs;
    this.#quickMs = fallbackAfterMs;
    this.#servers = new Servers(addrs, (addr) => new Server(addr, options, trace !== undefined));
  }

  /** Fails as soon as every server has. */
  async connect(): Promise<void> {
    await this.#deliver({ name: "PING", args: [], deadline: this.deadline(), quick: true }, new Route(this.#servers, true)).catch((error: unknown) => {
      if (!hasCode(error, "TRYAGAIN", "LOADING")) throw error; // a server that is starting is waited for
    });
    await this.#refresh();
    this.#refreshLater();
  }

  /** If a refresh fails the old view stands; calls report an outage themselves. */
  #refreshLater(): void {
    const refresh = () => this.#refresh().catch(() => {}).then(() => this.#refreshLater());
    if (!this.#closed) this.#refresher = setTimeout(refresh, this.#mark ? REFRESH_MS : REFRESH_WITHOUT_MARK_MS).unref();
  }

  get now(): number {
    return this.#clock.now;
  }

  get mark(): string | undefined {
    return this.#closed ? undefined : this.#mark;
  }

  get cluster(): string | undefined {
    return this.#mark?.slice(5, 13);
  }

  close(): void {
    this.#closed = true;
    this.#life.abort(closed());
    clearInterval(this.#refresher);
    for (const delivery of this.#underWay) delivery.cancel(closed());
    this.#servers.close();
  }

  /** Runs a command. A `write` gets its ID here, and keeps it across retries for as long as a copy may land. */
  async run(name: string, args: Argument[], write?: Write, quick = false, wait?: Wait, deadline = this.deadline(quick)): Promise<unknown> {
    if (write && this.#clock.jumped) await this.#readTime(deadline).catch(() => {}); // the write reports an outage itself
    const detour = this.#detours.of(name, args);
    const [{ contests }, bulk] = [this.#servers, this.#large.expects(name, args)];
    const [timed, began] = [!write && !bulk && !detour && name.startsWith("WP."), performance.now()];
    const side = timed ? contests.sideFor() : undefined;
    const route = new Route(this.#servers, true, detour?.server, side?.server ?? contests.chosen);
    let answer: Answer | undefined;
    try {
      answer = await this.#deliver({ name, args, deadline, write, quick, wait, bulk }, route);
    } finally {
      const now = performance.now();
      if (timed) contests.note(side, now - began, !answer, now);
    }
    const { reply, server } = answer;
    if (route.isDetour(server)) this.#detours.note(reply, server, detour);
    this.#large.note(name, args, reply);
    if (name === "WP.PIN") this.#mark = String(reply);
    return reply;
  }

  watch(options: WatchOptions, token: () => string): AsyncGenerator<WatchEvent, void> {
    setMaxListeners(0, this.#life.signal); // one for each watch
    return watch({ servers: this.#servers, life: this.#life.signal, timeoutMs: this.#timeoutMs, token }, options);
  }

  deadline(quick = false): number {
    return performance.now() + Math.min(this.#timeoutMs, quick ? this.#quickMs : Infinity);
  }

  async #deliver(request: Request, route: Route): Promise<Answer> {
    if (this.#closed) throw closed();
    const delivery = new Delivery(request, route, this.#clock, this.#rations, this.stats);
    this.#underWay.add(delivery);
    try {
      return await delivery.run();
    } finally {
      this.#underWay.delete(delivery);
    }
  }

  #readTime(deadline?: number): Promise<void> {
    return this.#clock.read(() => this.run("TIME", [], undefined, false, undefined, deadline).then(timeIn));
  }

  async #readMap(): Promise<void> {
    const request = { name: "CLUSTER", args: ["SLOTS"], deadline: this.deadline(), quick: true };
    const { reply, server } = await this.#deliver(request, new Route(this.#servers, false));
    const seats = (reply as SlotRange[]).flatMap(([, , ...seats]) => seats).filter(([host]) => host?.length);
    const addrs = seats.map(([host, port]) => (host?.includes(":") ? `[${host}]:${port}` : `${host}:${port}`));
    if (!this.#closed) this.#servers.learn(new Set(addrs), server);
  }

  async #refresh(): Promise<void> {
    await this.#readTime();
    const ask = (name: string) => this.run(name, [NEW], undefined, true, undefined, this.deadline());
    const sampled = this.#wantsSample && ask("WP.MERGE").then((token) => (this.sample = String(token)));
    const results = await Promise.allSettled([this.#readMap(), ask("WP.PIN"), sampled]);
    // A server that has no map or mark yet still takes any key.
    for (const result of results) if (result.status === "rejected" && !(result.reason instanceof WaypointError)) throw result.reason;
  }
}

const closed = () => new WaypointError("CLOSED", "the client is closed");
