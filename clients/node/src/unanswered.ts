// A write that has no answer may yet land, and must then lose to its session's later writes, in any service. So the
// client joins a part to the token, by which a server moves the session past that write, as a reply would have. For one
// that has failed, the part has its deadline, and later writes wait for that.
//
// A write that has yet to leave has no version, since that lies above the token that its sync will bring. If the session's
// token leaves first, the write is stamped then, as a message is, which fixes its version.
import { randomBytes } from "node:crypto";
import type { Write } from "./delivery.js";
import type { Home } from "./home.js";
import type { Argument } from "./resp.js";
import { forServer, unansweredIn, unansweredPart } from "./token.js";

/** What is needed of a session. */
interface Holder {
  tokens(): string[];
  advance(sent: readonly string[], reply: string): void;
}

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

/** The ID of a write that counts as made at the time of these tokens. */
const stampedId = (home: Home, tokens: readonly string[]) => `at-${randomBytes(8).toString("hex")}.${forServer(tokens, home.severalClusters)}+0`;

/** A session's writes that await an answer. A call cannot be cancelled, so its caller may have stopped waiting for any. */
export class Unanswered {
  /** Those that the session's time has yet to pass. */
  readonly #ahead = new Set<Sent>();
  readonly #byKey = new Map<Argument, Set<Sent>>();
  /** All of them, each with those who wait for its end. */
  readonly #underWay = new Map<Sent, (() => void)[]>();
  /** Those that have yet to leave, and have no stamp. */
  readonly #held = new Set<Held>();
  /** The parts that it has made, and that no later one has replaced. */
  readonly #own = new Set<string>();
  /** How often those have come to stand for a write that may be made. While this stands still, no receiver needs them. */
  stakes = 0;

  /** `leaving`, for each cluster. */
  readonly #leaving = new Map<string | undefined, Promise<unknown>>();

  constructor(private readonly session: Holder) {}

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
      if (outcome === "in doubt" && entry.write.idMicros !== undefined) this.#pass(entry, entry.write.landsBy);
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
      this.#passTime(cluster, this.session.tokens(), Math.floor(1000 * now));
      held.id = stampedId(held.home, this.session.tokens());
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

  #pass(entry: Sent, until = 0): void {
    const { write, sent, home } = entry;
    if (write.idMicros === undefined && home.region.cluster === undefined) return;
    write.idMicros ??= Math.floor(1000 * home.region.now);
    write.passed = true;
    this.#ahead.delete(entry);
    this.#passTime(home.region.cluster, sent, Math.max(until, write.idMicros));
  }

  /** Moves the session past a write with these tokens, which counts as made by a time. */
  #passTime(cluster: string | undefined, sent: readonly string[], micros: number): void {
    const [before, present] = [unansweredIn(sent, cluster), unansweredIn(this.session.tokens(), cluster)];
    const own = unansweredPart(Math.max(micros, before.until, present.until), Math.max(before.count + 1, present.count), cluster);
    if (present.parts.some((part) => !this.#own.has(part))) this.stakes++; // another service's
    for (const part of present.parts) this.#own.delete(part);
    this.#own.add(own);
    this.session.advance(present.parts, own);
  }
}
