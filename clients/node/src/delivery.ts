import { type Clock, delayUntil, MAX_KEPT_ID_MS, WriteId } from "./clock.js";
import type { Attempt } from "./connection.js";
import { COPY_PATIENCE_MS, deniesWrite, didNothing, inDoubt, WRITES } from "./doubt.js";
import { WaypointError } from "./errors.js";
import { ASK_AGAIN_MS, type Ration, type Rations } from "./ration.js";
import type { Argument, Reply } from "./resp.js";
import type { Route } from "./route.js";
import type { Server } from "./server.js";
import { bytesOf, isLarge } from "./sizes.js";
import type { Wait } from "./trace.js";
import { withId } from "./words.js";

/** Each copy leaves this many times as long after the oldest as the last did. */
const COPY_SPACING = 1.5;
/** The longest pause that a quick call sits out. */
const QUICK_PAUSE_MS = 10;

export interface Stats {
  /** Commands sent again, for any reason. */
  retries: number;
  /** Failed attempts by error code, including those that a retry cured. */
  failures: Record<string, number>;
}

/** A command that needs an ID. */
export interface Write {
  ttlMs?: number;
  /** Its arguments, with each TTL so much longer. */
  prolonged?: (extraMs: number) => Argument[];
  /** The time of its ID, once a copy has left or its session's time has passed it. */
  idMicros?: number;
  /** The time after which none of the copies that have left can land. */
  landsBy?: number;
  /** Whether its session's time has passed it. Its first ID then has that time, since a later one could beat its session's next write. */
  passed?: boolean;
  /** Whether its session has since written one of its keys, or ended its response. It then never takes a later ID. */
  overtaken?: boolean;
  /** Told when it takes a later ID than the one that was passed. */
  renewed?: () => void;
  /** Whether it has failed, and no copy can land. */
  unsent?: boolean;
  /** Whether only the copies that have left may still make it. */
  sendsNoMore?: boolean;
}

const ttlOf = ({ ttlMs }: Write) => ttlMs && Math.ceil(ttlMs);

export interface Request {
  name: string;
  args: Argument[];
  deadline: number;
  write?: Write;
  quick?: boolean;
  /** Whether its reply is expected to be large. */
  bulk?: boolean;
  wait?: Wait;
}

export interface Answer {
  reply: Reply;
  server: Server;
}

/**
 * Gets one command its answer: by a copy when the last has met silence, and by a retry when it has failed. A silent
 * copy is not given up: whichever is answered first ends the call.
 */
export class Delivery {
  /** Those on their way, the oldest first. */
  readonly #copies = new Map<Attempt, Server>();
  #rationed: Map<Attempt, Ration> | undefined;
  readonly #wait: Wait;
  #id: WriteId | undefined;
  /** A new ID is made only as its copy leaves, since a pause would come out of its TTL. */
  #nextId: () => WriteId | undefined;
  #args: Argument[];
  #nextAt = 0;
  #error: WaypointError | undefined;
  #turnedAway = false;
  #deadline: number;
  /** Whether some copy that has ended was not refused outright. */
  #mayLand = false;
  /** It ends the write, once the other copies have. */
  #denial: WaypointError | undefined;
  #cancelled: WaypointError | undefined;
  #wake = () => {};

  constructor(private readonly request: Request, private readonly route: Route, private readonly clock: Clock, private readonly rations: Rations, private readonly stats: Stats) {
    const { write, wait } = request;
    this.#deadline = request.deadline;
    this.#args = request.args;
    this.#wait = wait ?? { tokenWaitMs: 0, attempts: 0, tripMs: 0 };
    this.#nextId = () => write && new WriteId(clock, ttlOf(write));
  }

  async run(): Promise<Answer> {
    try {
      for (;;) {
        await this.#news(this.#sendIfDue());
        const answer = this.#collect();
        if (answer) return answer;
        if (this.#cancelled) throw this.#cancelled;
        if (performance.now() >= this.#deadline || (this.#denial && this.#copies.size === 0)) throw this.#failure();
      }
    } catch (error) {
      const unsure = WRITES.has(this.request.name) && (this.#mayLand || this.#copies.size > 0);
      if (this.request.write) this.request.write.unsent = !unsure;
      throw unsure && error instanceof WaypointError && deniesWrite(error) ? inDoubt(error) : error;
    } finally {
      this.#abandon();
    }
  }

  cancel(error: WaypointError): void {
    this.#cancelled = error;
    this.#wake();
  }

  /** Resolves when a copy is done or falls silent, and at the latest at the given time. */
  #news(until: number): Promise<void> {
    return new Promise((resolve) => {
      // Whole milliseconds let timers share a list. One that is over 2**31 would fire at once.
      // Sockets are read between timers and immediates, so an answer that came during a stall of this process still counts.
      const timer = setTimeout(setImmediate, delayUntil(until), resolve);
      this.#wake = () => {
        clearTimeout(timer);
        resolve();
      };
    });
  }

  /** Returns when to think again, if no copy has news before. */
  #sendIfDue(): number {
    const [now, deadline, { quick }] = [performance.now(), this.#deadline, this.request];
    if (this.#denial) return deadline;
    if (this.request.write?.sendsNoMore && this.#wait.attempts > 0) {
      if (this.#copies.size === 0) throw this.#failure();
      return deadline;
    }
    for (const attempt of this.#copies.keys()) if (!attempt.connection.silent) return deadline;
    if (this.#needsRation && !this.rations.after(this.#copies.size).hasRoom(now)) return Math.min(now + ASK_AGAIN_MS, deadline);
    if (now >= this.#nextAt) {
      const server = this.route.best(now);
      if (server) {
        this.#send(server);
        return deadline;
      }
      this.#nextAt = this.route.soonest.health.due;
    }
    if (this.#copies.size === 0 && (this.#nextAt >= deadline || (quick && this.#nextAt > now + QUICK_PAUSE_MS))) throw this.#failure();
    return Math.min(this.#nextAt, deadline);
  }

  get #needsRation(): boolean {
    return this.#copies.size > 0 && isLarge(this.request.args);
  }

  #send(server: Server): void {
    const { write } = this.request;
    const id = (this.#id = write && this.#idOf(write));
    this.#nextId = () => id;
    const { name } = this.request;
    const words = [name, ...(id ? withId(name, this.#args, id.forCopy(this.#deadline - performance.now())) : this.#args)];
    if (id?.lapsed) words.push("LATE");
    if (id) [write!.idMicros, write!.landsBy] = [id.micros, id.landsBy];
    const attempt = server.send(words, this.request.bulk || isLarge(words), () => this.#wake());
    if (this.#needsRation) {
      const ration = this.rations.after(this.#copies.size);
      ration.take(bytesOf(this.request.args), attempt.sent);
      (this.#rationed ??= new Map()).set(attempt, ration);
    }
    this.#copies.set(attempt, server);
    this.route.sent(server);
    if (this.#wait.attempts++ > 0) this.stats.retries++;
    const [oldest = attempt] = this.#copies.keys();
    this.#nextAt = oldest.sent + COPY_SPACING * (attempt.sent - oldest.sent);
  }

  /**
   * That of the next copy. A later ID could beat what has come since the write was passed. So where the clocks have leapt
   * over its TTL, it keeps its time, and the TTL grows by as much as a new ID would have added.
   */
  #idOf(write: Write): WriteId {
    const [last, ttlMs] = [this.#id, ttlOf(write)];
    if (write.passed && !last) return new WriteId(this.clock, ttlMs, write.idMicros);
    const next = this.#nextId()!;
    if (next === last) return next;
    this.#args = this.request.args;
    if (!write.passed || !last || next.micros <= last.micros) return next;
    const extraMs = Math.ceil((next.micros - last.micros) / 1000);
    if (write.prolonged && ttlMs && extraMs >= ttlMs && extraMs < MAX_KEPT_ID_MS) {
      this.#args = write.prolonged(extraMs);
      return new WriteId(this.clock, ttlMs + extraMs, last.micros);
    }
    if (write.overtaken) throw new WaypointError("BADID", "the write's ID has grown too old, and a new one could undo a later write; it was not made");
    write.renewed?.();
    return next;
  }

  /** Takes the copies that are done. An answer counts before any failure. */
  #collect(): Answer | undefined {
    for (const [{ reply }, server] of this.#copies) {
      if (reply === undefined || reply instanceof WaypointError) continue;
      this.route.answered(server);
      this.#wait.tripMs = server.health.tripMs;
      return { reply, server };
    }
    for (const [attempt, server] of this.#copies) {
      if (attempt.reply instanceof WaypointError) this.#failed(attempt, attempt.reply, server);
    }
    return undefined;
  }

  /** Returns only if a retry may cure the failure. */
  #failed(attempt: Attempt, error: WaypointError, server: Server): void {
    this.#release(attempt);
    this.stats.failures[error.code] = (this.stats.failures[error.code] ?? 0) + 1;
    this.#mayLand ||= attempt.connection.spoke && !didNothing(error);
    if (this.#id && error.code === "BADID") {
      this.#mayLand ||= this.#copies.size > 0;
      this.#abandon(); // their refusals must not be taken for those of the next copy
      const nextId = this.#id.refused(error.message, attempt.sent, this.#mayLand, this.request.write?.passed);
      if (!nextId) throw error;
      this.#nextId = nextId;
    } else if (!error.retryable || (error.turnedAway && this.#turnedAway)) {
      if (!WRITES.has(this.request.name) || this.#copies.size === 0 || !deniesWrite(error)) throw error;
      this.#denial = error;
      this.#deadline = Math.min(this.#deadline, performance.now() + COPY_PATIENCE_MS);
      return;
    }
    this.#turnedAway ||= error.turnedAway;
    // A refusal says more than a server that is out of reach.
    if (error.code !== "UNAVAILABLE" || (this.#error ?? error).code === "UNAVAILABLE") this.#error = error;
    const now = performance.now();
    this.#nextAt = now + this.route.failed(server, error, now);
  }

  #failure(): WaypointError {
    const [server] = this.#copies.values();
    const known = this.#denial ?? this.#error ?? (server ? undefined : this.route.soonest.health.failure);
    return known ?? new WaypointError("UNAVAILABLE", `${server?.addr ?? "the cache"} did not answer in time`);
  }

  #release(attempt: Attempt): void {
    this.#copies.delete(attempt);
    this.#wait.tokenWaitMs += attempt.tokenWaitMs;
    if (attempt.reply !== undefined) this.#rationed?.get(attempt)?.giveBack(bytesOf(this.request.args));
    attempt.connection.release(attempt);
  }

  #abandon(): void {
    for (const attempt of this.#copies.keys()) this.#release(attempt);
  }
}
