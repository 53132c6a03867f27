// A write that has no answer may yet land, and must then lose to its session's later writes, in any service. So the
// session's time moves to that write's version, as a reply would have moved it. The client joins a token that has that
// time and no past. A session with no token of the cluster has no time to move: its write's version is just the ID.
import type { Write } from "./delivery.js";
import type { Argument } from "./resp.js";
import type { Session } from "./session.js";
import { eraOf, seal, unseal } from "./token.js";

/** How far servers put a write's version above its token's time, if its ID is older. */
const ABOVE_TOKEN = 2n;
const FORMATS = [0x01, 0x02, 0x75, 0x76];
const NO_PAST = Buffer.alloc(2);

const timeOf = (body: Buffer) => body.readBigUInt64LE(4) >> 8n;

const latest = (times: bigint[]) => times.reduce((a, b) => (a > b ? a : b));

interface Sent {
  write: Write;
  /** The tokens that it has. */
  sent: readonly string[];
  /** Picks its cluster, where a session may have several. */
  mark?: string;
}

/** A session's writes that await an answer. A call cannot be cancelled, so its caller may have stopped waiting for any. */
export class Unanswered {
  /** Those that the session's time has yet to pass. */
  readonly #ahead = new Set<Sent>();
  readonly #byKey = new Map<Argument, Set<Sent>>();
  /** The time of the token that it last made for each cluster and era. The next takes that one's place. */
  readonly #passed = new Map<string, bigint>();

  /** Resolves once the writes that are waiting for a sync have left or failed. Only then do they have versions to pass. */
  leaving: Promise<unknown> | undefined;

  constructor(private readonly session: Session) {}

  /** Counts a write in `leaving` until the call that this returns. */
  awaitsSync(): () => void {
    let left!: () => void;
    const all: Promise<unknown> = (this.leaving = Promise.all([this.leaving, new Promise<void>((resolve) => (left = resolve))]).then(() => {
      if (this.leaving === all) this.leaving = undefined;
    }));
    return left;
  }

  /** Lists a write until the call that this returns. */
  add(keys: readonly Argument[], entry: Sent): (mayLand: boolean) => void {
    this.#ahead.add(entry);
    for (const key of keys) this.#byKey.set(key, (this.#byKey.get(key) ?? new Set<Sent>()).add(entry));
    return (mayLand) => {
      if (mayLand) this.#pass(entry);
      this.#ahead.delete(entry);
      for (const key of keys) {
        const entries = this.#byKey.get(key);
        if (entries?.delete(entry) && entries.size === 0) this.#byKey.delete(key);
      }
    };
  }

  passAll(): void {
    for (const entry of this.#ahead) this.#pass(entry);
  }

  passThoseOf(keys: readonly Argument[]): void {
    for (const key of keys) {
      const entries = this.#byKey.get(key);
      if (!entries) continue;
      for (const entry of entries) {
        if (this.#ahead.has(entry)) this.#pass(entry);
        if (!this.#ahead.has(entry)) entries.delete(entry);
      }
      if (entries.size === 0) this.#byKey.delete(key);
    }
  }

  #pass(entry: Sent): void {
    const { write, sent, mark } = entry;
    if (write.idMicros === undefined) return;
    this.#ahead.delete(entry);
    const isOwn = (body: Buffer) => mark === undefined || body.readUInt32LE(1) === parseInt(mark.slice(5, 13), 16);
    const bodies = sent.flatMap((token) => unseal(token) ?? []).filter((body) => FORMATS.includes(body[0]!) && isOwn(body));
    const [first] = bodies;
    if (!first) return;
    const tokenAt = (time: bigint) => {
      const header = Buffer.alloc(12, 1);
      header.writeBigUInt64LE(time << 8n, 4);
      first.copy(header, 1, 1, 5);
      return seal(Buffer.concat([header, eraOf(first), NO_PAST]));
    };
    const [kind, times] = [tokenAt(0n), bodies.map(timeOf)];
    const last = this.#passed.get(kind) ?? 0n;
    const time = latest([last, BigInt(write.idMicros), latest(times) + ABOVE_TOKEN]);
    this.#passed.set(kind, time);
    this.session.advance([last, ...times].map(tokenAt), tokenAt(time));
  }
}
