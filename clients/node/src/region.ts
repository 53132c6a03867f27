import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { hasCode, WaypointError } from "./errors.js";
import { type Argument, type Credentials, Server } from "./server.js";

export interface Options extends Credentials {
  /** Servers of one region as host:port, the nearest first. Fallbacks are also learned from the cluster. */
  addrs: readonly string[];
  /** Bounds a call, retries included. The default is 5,000. */
  timeoutMs?: number;
}

export interface Stats {
  /** Commands sent again, for any reason. */
  retries: number;
  /** Failed attempts by error code, including those that a retry cured. */
  failures: Record<string, number>;
}

/** How many servers are kept ready. */
const SERVERS = 3;
const REFRESH_MS = 10_000;
/** How long connecting waits for a server before it also counts on the next. */
const HEAD_START_MS = 250;
const WRITES = new Set(["WP.SET", "WP.DEL", "WP.FILL"]);

type SlotRange = [first: number, last: number, ...seats: [host: Buffer | null, port: number][]];

/** Sends commands to the best server of a region, and again to others until one answers. */
export class Region {
  readonly stats: Stats = { retries: 0, failures: {} };
  #servers: Server[] = [];
  /** Cluster time less the monotonic clock. */
  #offsetMicros = 0;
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

  close(): void {
    this.#closed = true;
    clearInterval(this.#refresher);
    for (const server of this.#servers) server.close();
  }

  /** Runs a command. One that needs a write ID gets it here, and keeps it across retries. */
  async run(name: string, args: Argument[], needsId = false): Promise<unknown> {
    const deadline = performance.now() + (this.options.timeoutMs ?? 5000);
    let id = needsId ? this.#newId() : [];
    let server: Server | undefined;
    for (let round = 0; ; round++) {
      if (this.#closed) throw new WaypointError("CLOSED", "the client is closed");
      server = this.#pick(server);
      try {
        return await server.send(WRITES.has(name), name, [...args, ...id], deadline);
      } catch (error) {
        if (!(error instanceof WaypointError)) throw error;
        this.stats.failures[error.code] = (this.stats.failures[error.code] ?? 0) + 1;
        if (needsId && error.code === "BADID") {
          const time = /server time (\d+)$/.exec(error.message)?.[1];
          if (time) this.#follow(Number(time));
          // Only an ID whose one copy was refused may be replaced: any other copy may yet land.
          if (round === 0) id = this.#newId();
        } else if (needsId && round > 0 && error.code === "OOM") {
          // OOM would promise that nothing was written.
          throw new WaypointError("TRYAGAIN", `one copy of the write may have taken effect, and another was refused: ${error.message}`);
        } else if (!error.retryable) {
          throw error;
        }
        const pause = round === 0 && error.code !== "BUSY" ? 0 : Math.min(2 ** round, 100) * (1 + Math.random());
        if (performance.now() + pause >= deadline) throw error;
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
    this.#servers.push(new Server(addr, this.options, () => this.#servers.some((s) => s.healthy)));
  }

  #follow(serverMicros: number): void {
    this.#offsetMicros = serverMicros - 1000 * performance.now();
  }

  #newId(): string[] {
    const random = randomUUID();
    return ["ID", `${Math.floor(this.#offsetMicros + 1000 * performance.now())}-${random.slice(0, 8)}${random.slice(-8)}`];
  }

  /** Learns the cluster's time, and replaces fallbacks that have failed. */
  async #refresh(): Promise<void> {
    const [seconds, micros] = (await this.run("TIME", [])) as Buffer[];
    this.#follow(Number(String(seconds)) * 1e6 + Number(String(micros)));

    const ranges = await this.run("CLUSTER", ["SLOTS"]).catch((error: unknown) => {
      if (hasCode(error, "ERR")) return []; // a server with no map yet still takes any key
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
