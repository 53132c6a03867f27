import type { ConnectionOptions } from "node:tls";
import { Redis } from "ioredis";
import { WaypointError } from "./errors.js";
import { askForWaits, callTimed, type OnWait } from "./waits.js";

export type Argument = string | number | Buffer;

export interface Credentials {
  /** The user whose password it is, if not the default one. */
  username?: string;
  /** Sent with AUTH on every connection. */
  password?: string;
  /** If set, connections use TLS with these options. */
  tls?: ConnectionOptions;
}

// Silence is counted in ticks, so that a blocked event loop does not look like it.
const TICK_MS = 2;
const PING_AFTER_TICKS = 2;
const SILENT_AFTER_TICKS = 5;
/** How long a silent server keeps its connections: TCP backs off for seconds after a partition. */
const REDIAL_MS = 1000;
/** How long a server that answers again is left to catch up. */
const REST_MS = 250;

interface Waiter {
  deadline: number;
  reject(error: Error): void;
}

/** The connections to one server, and what is known of its health. */
export class Server {
  // Replies come in order, so writes, which wait for a replica, keep apart from reads.
  readonly #reads: Redis;
  readonly #writes: Redis;
  /** Carries only PING, to tell a silent server from a read that waits for its token. */
  readonly #probe: Redis;
  readonly #waiters = new Set<Waiter>();
  #ticker: NodeJS.Timeout | undefined;
  #quietTicks = 0;
  #roundTripMs = Infinity;
  #pinging = false;
  #restUntil = 0;
  #failure: Error = new Error("not connected");
  /** Resolves once the server has answered, or failed to. */
  readonly dialled: Promise<unknown>;

  /**
   * @param tellsWaits Has the server report how long each command waited for its token.
   * @param replaceable Reports whether another server could take this one's commands.
   */
  constructor(
    readonly addr: string,
    credentials: Credentials,
    private readonly tellsWaits: boolean,
    private readonly replaceable: () => boolean,
  ) {
    const [, host, port] = /^\[?(.+?)\]?:(\d+)$/.exec(addr) ?? [];
    if (!host) throw new WaypointError("INVALID", `the address ${JSON.stringify(addr)} is not host:port`);
    const connect = () =>
      new Redis({
        host,
        port: Number(port),
        username: credentials.username,
        password: credentials.password,
        tls: credentials.tls,
        protocol: 2,
        lazyConnect: true,
        connectTimeout: REDIAL_MS,
        disconnectTimeout: 0,
        retryStrategy: (times) => Math.min(20 * times, REDIAL_MS),
        enableReadyCheck: false,
        disableClientInfo: true,
        // A command that cannot go out now is retried on another server, not on this one.
        enableOfflineQueue: false,
        autoResendUnfulfilledCommands: false,
        maxRetriesPerRequest: 0,
      }).on("error", (error: Error) => (this.#failure = error));
    [this.#reads, this.#writes, this.#probe] = [connect(), connect(), connect()];
    if (tellsWaits) [this.#reads, this.#writes].forEach(askForWaits);
    this.#probe.on("ready", () => void this.#ping());
    this.dialled = Promise.allSettled(this.#connections.map((connection) => connection.connect()));
  }

  get #connections(): Redis[] {
    return [this.#reads, this.#writes, this.#probe];
  }

  get healthy(): boolean {
    return this.#connections.every((c) => c.status === "ready") && performance.now() >= this.#restUntil;
  }

  /** Keeps new commands off the server for a while. */
  avoid(ms: number): void {
    this.#restUntil = Math.max(this.#restUntil, performance.now() + ms);
  }

  /** Why the server is not connected. */
  get failure(): WaypointError {
    return this.#explain(this.#failure);
  }

  /** Sends a command once. It fails with UNAVAILABLE at the deadline, or as soon as the server is found silent. */
  send(write: boolean, name: string, args: Argument[], deadline: number, onWait?: OnWait): Promise<unknown> {
    return new Promise((resolve, reject) => {
      const waiter = { deadline, reject };
      if (this.#waiters.size === 0) this.#quietTicks = 0;
      this.#waiters.add(waiter);
      this.#ticker ??= setInterval(() => this.#tick(), TICK_MS);
      const connection = write ? this.#writes : this.#reads;
      // An attempt that was given up on may yet be answered, but its wait is not the call's.
      (this.tellsWaits ? callTimed(connection, name, args, (ms) => this.#waiters.has(waiter) && onWait?.(ms)) : connection.callBuffer(name, args))
        .then(resolve, (error: Error) => reject(this.#explain(error)))
        .finally(() => {
          if (this.#waiters.delete(waiter)) this.#quietTicks = 0;
        });
    });
  }

  close(): void {
    for (const connection of this.#connections) connection.disconnect();
    this.#giveUp(Infinity, "was closed");
  }

  #explain(error: Error): WaypointError {
    // A refused password surfaces as the connection's error, not the command's.
    const refusal = [error, this.#failure].find((e) => e.name === "ReplyError");
    if (!refusal) return new WaypointError("UNAVAILABLE", `${this.addr}: ${this.#failure.message}`);
    const [code = "ERR", ...words] = refusal.message.split(" ");
    return new WaypointError(code, words.join(" "));
  }

  #tick(): void {
    if (this.#waiters.size === 0) {
      clearInterval(this.#ticker);
      this.#ticker = undefined;
      return;
    }
    this.#giveUp(performance.now(), "did not answer in time");
    if (++this.#quietTicks >= PING_AFTER_TICKS) void this.#ping();
    const distance = Math.min(2 * this.#roundTripMs, 100) / TICK_MS;
    if (this.#quietTicks >= SILENT_AFTER_TICKS + distance) {
      this.#restUntil = Infinity;
      if (this.replaceable()) this.#giveUp(Infinity, "fell silent");
    }
  }

  /** Fails the commands that are due by the given time. */
  #giveUp(time: number, reason: string): void {
    for (const waiter of this.#waiters) {
      if (waiter.deadline > time) continue;
      this.#waiters.delete(waiter);
      waiter.reject(new WaypointError("UNAVAILABLE", `${this.addr} ${reason}`));
    }
  }

  async #ping(): Promise<void> {
    if (this.#pinging) return;
    this.#pinging = true;
    const start = performance.now();
    const redial = setTimeout(() => {
      for (const connection of this.#connections) connection.disconnect(true);
    }, REDIAL_MS).unref();
    try {
      await this.#probe.ping();
      this.#quietTicks = 0;
      this.#failure = new Error("the connection was lost");
      this.#roundTripMs = Math.min(this.#roundTripMs, performance.now() - start);
      if (this.#restUntil === Infinity) this.#restUntil = performance.now() + REST_MS;
    } catch {
      // A probe that has lost its connection pings when it has a new one.
      if (this.#probe.status === "ready") setTimeout(() => void this.#ping(), REST_MS).unref();
    }
    clearTimeout(redial);
    this.#pinging = false;
  }
}
