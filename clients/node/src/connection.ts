import { connect, isIP, type LookupFunction, type Socket } from "node:net";
import { type ConnectionOptions, connect as connectSecurely } from "node:tls";
import { delayUntil } from "./clock.js";
import { WaypointError } from "./errors.js";
import type { Health } from "./health.js";
import { type Argument, Decoder, encode, type Reply } from "./resp.js";
import { type Shape, shapeOf } from "./shape.js";

const PING_AFTER_MS = 5;
/** And three round trips. */
const SILENT_AFTER_MS = 10;
/** A PING cannot pass what was written before it, so that gets time to arrive. */
const SEND_BYTES_PER_MS = 64 << 10;
const MAX_SEND_MS = 64;
const BULK_BYTES_PER_MS = 8 << 10;
const MAX_BULK_SEND_MS = 500;

/** How to connect to a server. */
export interface Endpoint {
  addr: string;
  host: string;
  port: number;
  tls?: ConnectionOptions;
  greeting: Argument[][];
  lookup: LookupFunction;
  health: Health;
}

export function dial({ host, port, tls, lookup }: Endpoint): Socket {
  return (tls ? connectSecurely({ host, port, lookup, servername: isIP(host) ? undefined : host, ...tls }) : connect({ host, port, lookup })).setNoDelay();
}

/** One copy of a command. */
export class Attempt {
  sent = performance.now();
  /** Undefined until it is done. A WaypointError if it was refused, or the connection broke. */
  reply: Reply | undefined;
  tokenWaitMs = 0;

  /** @param wake Called when it is done, or its connection falls silent. */
  constructor(readonly connection: Connection, readonly fits: Shape, readonly wake?: () => void) {}
}

/**
 * Matches replies to commands, and tells when it has fallen silent.
 *
 * After WP.UNORDERED a PING passes the commands that wait for a token. So a connection that leaves one unanswered is
 * dead, or its server is, whatever other connections to the same address may say.
 */
export class Connection {
  silent = false;
  closed = false;
  #open = false;
  #retired = false;
  readonly #socket: Socket;
  readonly #decoder = new Decoder();
  /** The attempts that are neither done nor abandoned. */
  readonly #waiting = new Set<Attempt>();
  /** The commands in line, by their place: a Map is a queue that long pipelines do not slow. */
  readonly #line = new Map<number, Attempt>();
  #first = 0;
  /** The commands that stepped out of line, by the number that "+NOW" will give. */
  readonly #passed = new Map<number, Attempt>();
  #laters = 0;
  /** Whose reply "+NOW" has announced. */
  #next: Attempt | undefined;
  /** That of the next reply. */
  #tokenWaitMs = 0;
  #greetings: number;
  /** Commands that wait for AUTH's answer. A server without users refuses an unknown one, and yet runs what follows. */
  #held: (string | Buffer)[] | undefined;
  #ping: Attempt | undefined;
  #pingAt = 0;
  /** The PING that went ahead of a call; see lags.ts. */
  #rider: Attempt | undefined;
  #quietSince = performance.now();
  /** Bytes that the server is not known to have read. */
  #unread = 0;
  #unreadAtPing = 0;
  #timer: NodeJS.Timeout | undefined;
  #timerAt = Infinity;

  /** @param bulk Keeps its round trips, which large values stretch, out of the server's. */
  constructor(private readonly endpoint: Endpoint, private readonly bulk: boolean) {
    const { tls, greeting } = endpoint;
    this.#socket = dial(endpoint)
      .once(tls ? "secureConnect" : "connect", () => this.#opened())
      .on("data", (data: Buffer) => this.#received(data))
      .on("error", (error: NodeJS.ErrnoException) => this.#broke(error.message || String(error.code)))
      .on("close", () => this.#broke("it closed the connection"));
    this.#socket.cork(); // until the server has proved who it is
    this.#greetings = greeting.length;
    for (const words of greeting) this.#ping = this.#write(words); // the last serves as the first PING
    if (greeting[0]?.[0] === "AUTH") this.#held = [];
  }

  /** Whether commands may have left. */
  get spoke(): boolean {
    return this.#open && !this.#held;
  }

  send(words: readonly Argument[], wake: () => void): Attempt {
    // What the server owes to callers who have left counts as silence too.
    if (this.#waiting.size === 0 && this.#line.size === 0 && this.#open) {
      this.#quietSince = performance.now();
      this.#pingAt = this.#quietSince + PING_AFTER_MS;
      this.#unread = this.#unreadAtPing = 0;
    }
    // The commands of one turn of the event loop share a system call.
    if (!this.#socket.writableCorked) {
      this.#socket.cork();
      process.nextTick(() => this.#socket.uncork());
    }
    if (!this.bulk && this.endpoint.health.lags.takeTurn(performance.now()) && this.#greetings === 0) this.#rider ??= this.#write(["PING"]);
    const attempt = this.#write(words, wake);
    this.#waiting.add(attempt);
    this.#watch();
    return attempt;
  }

  /** Must follow each `send`. It abandons the attempt if that is not done. */
  release(attempt: Attempt): void {
    this.#waiting.delete(attempt);
    if (this.#retired) this.retire();
  }

  /** Closes the connection once no call waits on it. */
  retire(): void {
    this.#retired = true;
    if (this.#waiting.size === 0) this.#close("UNAVAILABLE", "the connection was closed");
  }

  #write(words: readonly Argument[], wake?: () => void): Attempt {
    const [command, attempt] = [encode(words), new Attempt(this, shapeOf(words), wake)];
    this.#line.set(this.#first + this.#line.size, attempt);
    this.#unread += command.length;
    if (this.#held) this.#held.push(command);
    else this.#socket.write(command);
    return attempt;
  }

  #opened(): void {
    this.#open = true;
    this.endpoint.health.ip = this.#socket.remoteAddress;
    this.#quietSince = performance.now();
    if (this.#ping) this.#ping.sent = this.#quietSince;
    this.#socket.uncork();
    this.#watch();
  }

  get #nextLook(): number {
    if (this.silent || this.#waiting.size === 0) return Infinity;
    if (!this.#ping) return this.#pingAt;
    const allowed = SILENT_AFTER_MS + 3 * this.endpoint.health.tripMs;
    const sendMs = this.bulk ? Math.min(this.#unread / BULK_BYTES_PER_MS, MAX_BULK_SEND_MS) : Math.min(this.#unread / SEND_BYTES_PER_MS, MAX_SEND_MS);
    return this.#quietSince + (this.#open ? allowed + sendMs : 2 * allowed);
  }

  /** Makes sure of a look by the time that one is due. */
  #watch(): void {
    const at = this.#nextLook;
    if (at >= this.#timerAt) return;
    clearTimeout(this.#timer);
    this.#timerAt = at;
    // Sockets are read between timers and immediates, so a stall of this process is no silence.
    this.#timer = setTimeout(() => setImmediate((polled) => this.#look(polled), performance.now()), delayUntil(at));
  }

  #look(polled: number): void {
    this.#timerAt = Infinity;
    if (polled >= this.#nextLook) {
      if (this.#ping) this.#fallSilent();
      else this.#sendPing();
    }
    this.#watch();
  }

  #sendPing(): void {
    this.#ping = this.#write(["PING"]);
    this.#quietSince = performance.now();
    this.#unreadAtPing = this.#unread;
  }

  #fallSilent(): void {
    this.silent = true;
    this.endpoint.health.lags.fellSilent(performance.now());
    this.endpoint.health.failed(new WaypointError("UNAVAILABLE", `${this.endpoint.addr}: it fell silent`));
    for (const attempt of this.#waiting) attempt.wake?.();
  }

  #received(data: Buffer): void {
    this.silent = false;
    this.#quietSince = performance.now();
    try {
      for (const reply of this.#decoder.feed(data)) {
        if (!this.closed && !(typeof reply === "string" && this.#takeNotice(reply))) this.#take(reply);
      }
    } catch (error) {
      this.#broke((error as Error).message);
    }
    this.#watch();
  }

  /** Returns whether the status is about a reply, and not one itself. */
  #takeNotice(status: string): boolean {
    const [word, number] = status.split(" ");
    if (word === "LATER") this.#passed.set(this.#laters++, remove(this.#line, this.#first++));
    else if (word === "NOW") this.#next = remove(this.#passed, Number(number));
    else if (word === "WAITED") this.#tokenWaitMs = Number(number) / 1000;
    else return false;
    return true;
  }

  #take(reply: Reply): void {
    const attempt = this.#next ?? remove(this.#line, this.#first++);
    if (!(reply instanceof WaypointError) && !attempt.fits(reply)) throw new Error("it sent a reply of the wrong shape");
    attempt.tokenWaitMs = this.#tokenWaitMs;
    this.#next = undefined;
    this.#tokenWaitMs = 0;
    if (this.#greetings > 0) {
      this.#greetings--;
      if (reply instanceof WaypointError) return this.#turnedDown(reply);
      for (const command of this.#held ?? []) this.#socket.write(command);
      this.#held = undefined;
    }
    const { health } = this.endpoint;
    const [isPing, tookMs] = [attempt === this.#ping, this.#quietSince - attempt.sent];
    health.answered();
    if (!this.bulk && this.#greetings === 0 && (tookMs < health.tripMs || isPing)) health.measured(tookMs);
    if (attempt === this.#rider) {
      this.#rider = undefined;
      health.lags.note(tookMs, this.#quietSince);
    }
    if (isPing) {
      this.#ping = undefined;
      this.#pingAt = this.#quietSince + PING_AFTER_MS;
      this.#unread -= this.#unreadAtPing;
    }
    this.#settle(attempt, reply);
  }

  /** Another server may have room, while a wrong password is wrong everywhere. */
  #turnedDown({ code, message, retryable }: WaypointError): void {
    if (retryable || message.startsWith("ERR max number of clients")) this.#broke(message);
    else this.#close(code, message.slice(code.length + 1));
  }

  #broke(reason: string): void {
    const detail = `${this.endpoint.addr}: ${reason}`;
    if (this.#waiting.size > 0) this.endpoint.health.failed(new WaypointError("UNAVAILABLE", detail));
    this.#close("UNAVAILABLE", detail);
  }

  #close(code: string, detail: string): void {
    this.closed = true;
    this.#socket.destroy();
    clearTimeout(this.#timer);
    for (const attempt of this.#waiting) this.#settle(attempt, new WaypointError(code, detail));
  }

  #settle(attempt: Attempt, reply: Reply): void {
    if (!this.#waiting.delete(attempt)) return;
    attempt.reply = reply;
    attempt.wake?.();
  }
}

function remove(attempts: Map<number, Attempt>, place: number): Attempt {
  const attempt = attempts.get(place);
  if (!attempt) throw new Error("it sent a reply to no command");
  attempts.delete(place);
  return attempt;
}
