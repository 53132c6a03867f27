// A write that has no answer may yet land, and must then lose to its session's later writes, in any service. So the
// session's time moves to that write's version, as a reply would have moved it. The client joins a token that has that
// time and no past.
//
// A write that has yet to leave has no version, since that lies above the token that its sync will bring. If the session's
// token leaves first, the write is stamped then, as a message is, which fixes its version.
import { randomBytes } from "node:crypto";
import type { Write } from "./delivery.js";
import type { Home } from "./outlet.js";
import type { Argument } from "./resp.js";
import type { Session } from "./session.js";
import { eraOf, seal, unseal } from "./token.js";

/** How far servers put a write's version above its token's time, if its ID is older. */
const ABOVE_TOKEN = 2n;
const FORMATS = [0x01, 0x02, 0x75, 0x76];
const NO_PAST = Buffer.alloc(2);
/** For a session that no server has answered. The first to see its token gives it an era. */
const NO_ERA = Buffer.of(2);

const timeOf = (body: Buffer) => body.readBigUInt64LE(4) >> 8n;

const latest = (times: bigint[]) => times.reduce((a, b) => (a > b ? a : b));

const clusterOf = (home: Home | undefined) => (home?.severalClusters ? home.region.cluster : undefined);

interface Sent {
  write: Write;
  isDecision?: boolean;
  /** The tokens that it has. */
  sent: readonly string[];
  home: Home;
}

type Outcome = "made" | "unmade" | "in doubt";

interface Held {
  home: Home;
  id?: string;
}

/** The ID of the first step of a message that was stamped at this time. */
function stampedId(cluster: number, time: bigint): string {
  const body = randomBytes(20);
  body.writeUInt32LE(cluster);
  body.writeBigUInt64LE(time, 4);
  return `m${seal(body)}+0`;
}

/** A session's writes that await an answer. A call cannot be cancelled, so its caller may have stopped waiting for any. */
export class Unanswered {
  /** Those that the session's time has yet to pass. */
  readonly #ahead = new Set<Sent>();
  readonly #byKey = new Map<Argument, Set<Sent>>();
  /** All of them, each with those who wait for its end. */
  readonly #underWay = new Map<Sent, (() => void)[]>();
  /** Those that have yet to leave, and have no stamp. */
  readonly #held = new Set<Held>();
  /** The time of the token that it last made for each cluster and era. The next takes that one's place. */
  readonly #passed = new Map<string, bigint>();
  /** The tokens that `#passed` gives. */
  readonly #own = new Set<string>();
  /** How often those have come to stand for a write that may be made. While this stands still, no receiver needs them. */
  stakes = 0;

  /** `leaving`, for each cluster. */
  readonly #leaving = new Map<number | undefined, Promise<unknown>>();

  constructor(private readonly session: Session) {}

  /** Resolves once the writes that are waiting for a sync have left or failed. Only then do they have versions to pass. */
  get leaving(): Promise<unknown> | undefined {
    return this.leavingFor(undefined);
  }

  /** The same, but for those that are known to go to other clusters. */
  leavingFor(home: Home | undefined): Promise<unknown> | undefined {
    if (this.#leaving.size === 0) return undefined;
    const own = clusterOf(home);
    const waits = [...this.#leaving].filter(([cluster]) => own === undefined || (cluster ?? own) === own).map(([, left]) => left);
    return waits.length > 1 ? Promise.all(waits) : waits[0];
  }

  /** Counts a write in `leaving` until the call that this returns. */
  awaitsSync(home: Home): () => void {
    let left!: () => void;
    const cluster = clusterOf(home);
    const all: Promise<unknown> = Promise.all([this.#leaving.get(cluster), new Promise<void>((resolve) => (left = resolve))]).then(() => {
      if (this.#leaving.get(cluster) === all) this.#leaving.delete(cluster);
    });
    this.#leaving.set(cluster, all);
    return left;
  }

  /** Lists a write that cannot leave yet, until the call that this returns. That gives its ID, if it has been stamped. */
  hold(home: Home): () => string | undefined {
    const held: Held = { home };
    this.#held.add(held);
    return () => (this.#held.delete(held), held.id);
  }

  /** Lists a write until the call that this returns. */
  add(keys: readonly Argument[], entry: Sent): (outcome: Outcome) => void {
    const waiters: (() => void)[] = [];
    this.#ahead.add(entry);
    this.#underWay.set(entry, waiters);
    entry.write.renewed = () => ((entry.write.passed = false), this.#ahead.add(entry));
    for (const key of keys) this.#byKey.set(key, (this.#byKey.get(key) ?? new Set<Sent>()).add(entry));
    return (outcome) => {
      if (outcome === "in doubt" && entry.write.idMicros !== undefined) this.#pass(entry);
      if (outcome !== "unmade") this.stakes++;
      this.#underWay.delete(entry);
      for (const wake of waiters) wake();
      this.#ahead.delete(entry);
      for (const key of keys) {
        const entries = this.#byKey.get(key);
        if (entries?.delete(entry) && entries.size === 0) this.#byKey.delete(key);
      }
    };
  }

  /** Whether this token only passes the session's own writes. */
  hasMade(token: string): boolean {
    return this.#own.has(token);
  }

  get isIdle(): boolean {
    return this.#underWay.size === 0;
  }

  /** Resolves once the writes that are under way now have ended. */
  ended(): Promise<unknown> {
    return Promise.all([...this.#underWay.values()].map((waiters) => new Promise<void>((resolve) => waiters.push(resolve))));
  }

  passAll(): void {
    for (const entry of this.#ahead) this.#pass(entry);
    for (const held of this.#held) {
      const { cluster, now } = held.home.region;
      if (cluster === undefined) continue;
      this.#held.delete(held);
      this.stakes++;
      held.id = stampedId(cluster, this.#passTime(held.home, this.session.tokens(), Math.floor(1000 * now))!);
    }
  }

  /** Comes as the task's response ends. A decision takes its place when it is decided, so a later copy could undo the caller's next. */
  stopResending(): void {
    for (const { write, isDecision } of this.#underWay.keys()) write[isDecision ? "sendsNoMore" : "overtaken"] = true;
  }

  passThoseOf(keys: readonly Argument[]): void {
    for (const key of keys) {
      const entries = this.#byKey.get(key);
      if (!entries) continue;
      for (const entry of entries) {
        entry.write.overtaken = !entry.isDecision;
        if (this.#ahead.has(entry)) this.#pass(entry);
        if (!this.#ahead.has(entry)) entries.delete(entry);
      }
      if (entries.size === 0) this.#byKey.delete(key);
    }
  }

  #pass(entry: Sent): void {
    const { write, sent, home } = entry;
    if (write.idMicros === undefined && home.region.cluster === undefined) return;
    write.idMicros ??= Math.floor(1000 * home.region.now);
    write.passed = true;
    this.#ahead.delete(entry);
    this.#passTime(home, sent, write.idMicros);
  }

  /** Moves the session past the version of a write with these tokens and an ID of this time, and returns its new time. */
  #passTime({ region, severalClusters }: Home, sent: readonly string[], idMicros: number): bigint | undefined {
    const isOwn = (body: Buffer) => !severalClusters || body.readUInt32LE(1) === region.cluster;
    const bodies = sent.flatMap((token) => unseal(token) ?? []).filter((body) => FORMATS.includes(body[0]!) && isOwn(body));
    const [first] = bodies;
    const cluster = first?.readUInt32LE(1) ?? region.cluster;
    if (cluster === undefined) return undefined;
    const tokenAt = (time: bigint) => {
      const header = Buffer.alloc(12, 1);
      header.writeBigUInt64LE(time << 8n, 4);
      header.writeUInt32LE(cluster, 1);
      return seal(Buffer.concat([header, first ? eraOf(first) : NO_ERA, NO_PAST]));
    };
    const [kind, times] = [tokenAt(0n), bodies.map(timeOf)];
    const last = this.#passed.get(kind) ?? 0n;
    const time = latest([last, BigInt(idMicros), ...times.map((time) => time + ABOVE_TOKEN)]);
    this.#passed.set(kind, time);
    const [replaced, present, own] = [[last, ...times].map(tokenAt), new Set(this.session.tokens()), tokenAt(time)];
    if ([...replaced, own].some((token) => present.has(token) && !this.#own.has(token))) this.stakes++; // another service's
    this.#own.delete(tokenAt(last));
    this.#own.add(own);
    this.session.advance(replaced, own);
    return time;
  }
}
