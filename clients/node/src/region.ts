import { setTimeout as sleep } from "node:timers/promises";
import { RetryBudget } from "./budget.js";
import { Clock, WriteId } from "./clock.js";
import { hasCode, WaypointError } from "./errors.js";
import { type Argument, type Credentials, Server } from "./server.js";
import type { Call } from "./trace.js";
import type { OnWait } from "./waits.js";

export interface Options extends Credentials {
  /** Servers of one region as host:port, the nearest first. Fallbacks are also learned from the cluster. */
  addrs: readonly string[];
  /** Bounds a call, retries included. The default is 5,000. */
  timeoutMs?: number;
  /** Told of each call as it ends, in the caller's async context. `spans` makes one for OpenTelemetry. */
  trace?: (call: Call) => void;
}

export interface Stats {
  /** Commands sent again, for any reason. */
  retries: number;
  /** Failed attempts by error code, including those that a retry cured. */
  failures: Record<string, number>;
}

/** A command that needs an ID. */
export interface Write {
  ttlMs?: number;
  /** The command that does what this one would have, once its TTL has run out. */
  lapsed?: [name: string, args: Argument[]];
}

/** What a client sends its commands to: a region, or a fake. */
export interface Backend {
  readonly stats: Stats;
  /** Cluster time in milliseconds. */
  readonly now: number;
  /** A `quick` call can turn to the database, and so soon gives up. */
  run(name: string, args: Argument[], write?: Write, quick?: boolean, onWait?: OnWait): Promise<unknown>;
  close(): void;
}

/** How many servers are kept ready. */
const SERVERS = 3;
const REFRESH_MS = 10_000;
/** How long connecting waits for a server before it also counts on the next. */
const HEAD_START_MS = 250;
/** How long a server is avoided after it refused what another then answered. It may be cut off from its peers. */
const REFUSER_REST_MS = 1000;
const QUICK_MS = 300;
const WRITES = new Set(["WP.SET", "WP.DEL", "WP.ATOMIC", "WP.FILL"]);

type SlotRange = [first: number, last: number, ...seats: [host: Buffer | null, port: number][]];

/** Sends commands to the best server of a region, and again to others until one answers. */
export class Region implements Backend {
  readonly stats: Stats = { retries: 0, failures: {} };
  #servers: Server[] = [];
  readonly #clock = new Clock();
  readonly #retries = new RetryBudget();
  #refresher: NodeJS.Timeout | undefined;
  #closed = false;

  constructor(private readonly options: Options) {}

  async connect(): Promise<void> {
    const { addrs, timeoutMs = 1 } = this.options;
    if (addrs.length === 0) throw new WaypointError("INVALID", "addrs is empty; give at least one server as host:port");
    if (!(timeoutMs > 0)) throw new WaypointError("INVALID", `timeoutMs is ${timeoutMs}; it must be positive`);
    for (const addr of addrs) this.#add(addr);
    let failed = 0;
    for (const server of this.#servers) {
      const settled = await Promise.race([server.dialled, sleep(HEAD_START_MS, null, { ref: false })]);
      if (server.healthy) break;
      if (settled && ++failed === addrs.length) throw server.failure;
    }
    await this.#refresh();
    await Promise.race([Promise.all(this.#servers.map((s) => s.dialled)), sleep(HEAD_START_MS, null, { ref: false })]);
    // If a refresh fails the old view stands; calls report an outage themselves.
    this.#refresher = setInterval(() => this.#refresh().catch(() => {}), REFRESH_MS).unref();
  }

  get now(): number {
    return this.#clock.now;
  }

  close(): void {
    this.#closed = true;
    clearInterval(this.#refresher);
    for (const server of this.#servers) server.close();
  }

  /** Runs a command. A `write` gets its ID here, and keeps it across retries for as long as a copy may land. */
  async run(name: string, args: Argument[], write?: Write, quick = false, onWait?: OnWait): Promise<unknown> {
    const deadline = performance.now() + Math.min(this.options.timeoutMs ?? 5000, quick ? QUICK_MS : Infinity);
    if (write && this.#clock.jumped) await this.#readTime().catch(() => {}); // the write reports an outage itself
    let nextId = () => write && new WriteId(this.#clock, write.ttlMs && Math.ceil(write.ttlMs));
    let server: Server | undefined;
    let refuser: Server | undefined;
    for (let round = 0; ; round++) {
      if (this.#closed) throw new WaypointError("CLOSED", "the client is closed");
      server = this.#pick(server);
      const id = nextId();
      if (id?.lapsed && write?.lapsed) [name, args] = write.lapsed;
      const sent = performance.now();
      try {
        const reply = await server.send(WRITES.has(name), name, id ? [...args, "ID", id.text] : args, deadline, onWait);
        if (refuser !== server) refuser?.avoid(REFUSER_REST_MS);
        if (args.includes("new")) this.#retries.earn();
        return reply;
      } catch (error) {
        if (!(error instanceof WaypointError)) throw error;
        this.stats.failures[error.code] = (this.stats.failures[error.code] ?? 0) + 1;
        // BADID counts as an answer, or each new ID would run out at the refuser.
        if (error.code === "BADID" && refuser !== server) refuser?.avoid(REFUSER_REST_MS);
        refuser = ["TRYAGAIN", "CLUSTERDOWN"].includes(error.code) ? server : undefined;
        if (id && error.code === "BADID") {
          nextId = id.refused(error.message, sent);
        } else if (id?.mayLand && error.code === "OOM") {
          // OOM would promise that nothing was written.
          throw new WaypointError("TRYAGAIN", `one copy of the write may have taken effect, and another was refused: ${error.message}`);
        } else if (!error.retryable || (error.turnedAway && !this.#retries.spend())) {
          throw error;
        } else if (id) {
          id.mayLand = true;
          nextId = () => id;
        }
        const pause = round === 0 && error.code !== "BUSY" ? 0 : Math.min(2 ** round, 100) * (1 + Math.random());
        if (performance.now() + pause >= deadline || (quick && round + 1 >= this.#servers.length)) throw error;
        if (pause > 0) await sleep(pause);
        this.stats.retries++;
      }
    }
  }

  /** The best healthy server besides the one that just failed; with none, each in turn. */
  #pick(failed: Server | undefined): Server {
    const servers = this.#servers;
    const healthy = servers.find((s) => s !== failed && s.healthy) ?? (failed?.healthy ? failed : undefined);
    return healthy ?? servers[(servers.findIndex((s) => s === failed) + 1) % servers.length]!;
  }

  #add(addr: string): void {
    this.#servers.push(new Server(addr, this.options, this.options.trace !== undefined, () => this.#servers.some((s) => s.healthy)));
  }

  #readTime(): Promise<void> {
    return this.#clock.read(async () => {
      const [seconds, micros] = (await this.run("TIME", [])) as Buffer[];
      return Number(String(seconds)) * 1000 + Number(String(micros)) / 1000;
    });
  }

  /** Learns the cluster's time, and replaces fallbacks that have failed. */
  async #refresh(): Promise<void> {
    await this.#readTime();
    const ranges = await this.run("CLUSTER", ["SLOTS"]).catch((error: unknown) => {
      if (hasCode(error, "ERR", "CLUSTERDOWN")) return []; // a server with no map yet still takes any key
      throw error;
    });
    if (this.#closed) return;
    const seats = (ranges as SlotRange[]).flatMap(([, , ...seats]) => seats);
    const addrs = new Set(seats.map(([host, port]) => (host?.includes(":") ? `[${host}]:${port}` : `${host}:${port}`)));
    for (const server of this.#servers) addrs.delete(server.addr);
    const unused = [...addrs];
    for (const failed of this.#servers.filter((s) => !s.healthy && !this.options.addrs.includes(s.addr)).slice(0, unused.length)) {
      failed.close();
      this.#servers = this.#servers.filter((s) => s !== failed);
    }
    while (unused.length > 0 && this.#servers.length < SERVERS) {
      this.#add(unused.splice(Math.floor(Math.random() * unused.length), 1)[0]!);
    }
  }
}
