import { randomUUID } from "node:crypto";

/** The longest round trip that tells the time well enough, and the largest jump of the wall clock that is ignored. */
const MAX_DOUBT_MS = 50;
/** How long after its time servers take an ID. */
export const ID_LIFE_MS = 60_000;
/** The age up to which a write that no server has taken may keep its ID. The rest is for its way. */
export const MAX_KEPT_ID_MS = ID_LIFE_MS - 1000;
/** The most that an ID is dated ahead. Servers allow 250 ms. */
const MAX_LEAD_MS = 100;

/** How long a copy may take to be made, if its caller has that long. It is above all that a busy node lets a call queue. */
const FIRST_LEASE_MS = 2000;
/** Allows for the error of clocks. */
const LEAST_LEASE_MS = 250;
/** How long a write that was logged at its deadline may take to commit, with no fault. */
const COMMITS_WITHIN_MS = 100;

const wallLead = () => Date.now() - performance.now();

/** The milliseconds of a reply to TIME. */
export function timeIn(reply: unknown): number {
  const [seconds, micros] = reply as Buffer[];
  return Number(String(seconds)) * 1000 + Number(String(micros)) / 1000;
}

/** A timer's delay until a monotonic time. Node.js warns of one that is negative or too long. */
export const delayUntil = (time: number) => Math.min(Math.max(Math.ceil(time - performance.now()), 1), 2 ** 30);

/** Follows cluster time, in milliseconds, on the monotonic clock. The wall clock only tells it when to ask again. */
export class Clock {
  #offset = 0;
  #wallLead = wallLead();

  get now(): number {
    return this.#offset + performance.now();
  }

  /** Whether the wall clock has jumped ahead, as after a suspension of the machine, which the monotonic clock leaves out. */
  get jumped(): boolean {
    return wallLead() - this.#wallLead > MAX_DOUBT_MS;
  }

  /** Calls `ask`, which tells a server's time, and again if its answer was slow. */
  async read(ask: () => Promise<number>): Promise<void> {
    const lead = wallLead();
    for (let tries = 0; tries < 3; tries++) {
      const sent = performance.now();
      this.follow(await ask(), sent);
      if (performance.now() - sent <= MAX_DOUBT_MS) break;
    }
    this.#wallLead = lead;
  }

  /**
   * Takes in a server's time, which it read at some moment between `sent` and now. The clock moves only as far
   * as that proves it wrong, so a reply that sat out a stall, which proves little, does no harm.
   */
  follow(server: number, sent: number): void {
    this.#offset = Math.min(Math.max(this.#offset, server - performance.now()), server - sent);
  }
}

/** Makes all the copies of a write one write. */
export class WriteId {
  /** Whether the TTL ran out during retries. Copies then say LATE, and leave a miss. */
  lapsed = false;
  /** How long after its time the latest copy may be made, and the most that the next is given. */
  #lastsMs = 0;
  #leaseMs = FIRST_LEASE_MS;
  readonly #random = randomUUID();
  readonly #time: number;
  readonly #made: { monotonic: number; wall: number };

  /** @param ttlMs The write's TTL, which counts from the ID's time. */
  constructor(private readonly clock: Clock, private readonly ttlMs = Infinity, readonly micros = Math.floor(1000 * clock.now)) {
    this.#time = micros / 1000;
    const age = Math.max(clock.now - this.#time, 0); // its time may have been fixed before its first copy
    this.#made = { monotonic: performance.now() - age, wall: Date.now() - age };
  }

  /** Its text, with the deadline of a copy whose caller has so long left. */
  forCopy(leftMs: number): string {
    const lastsMs = this.clock.now - this.#time + Math.max(Math.min(leftMs, this.#leaseMs), LEAST_LEASE_MS);
    this.#lastsMs = Math.floor(Math.min(Math.max(this.#lastsMs, lastsMs, LEAST_LEASE_MS), ID_LIFE_MS));
    return `${this.micros}-${this.#random.slice(0, 8)}${this.#random.slice(-8)}-${this.#lastsMs}`;
  }

  /** The time in microseconds after which no copy can land. */
  get landsBy(): number {
    return this.micros + 1000 * (this.#lastsMs + COMMITS_WITHIN_MS);
  }

  /**
   * Takes the BADID that answered a copy sent at `sent`, and returns what makes the ID for the next, unless the write
   * must fail. That is a new ID only if no copy of this one may land, since the write would otherwise happen twice.
   * If one may, the write lapses once it has expired, unless that was in time which no local clock showed, as in a
   * suspension: had that come before the ID was made, the lapse would drop a write that never lived.
   * One that its session has `passed` lapses too, since a new ID could beat that session's next write.
   */
  refused(message: string, sent: number, mayLand: boolean, passed = false): (() => WriteId) | undefined {
    const server = Number(/server time (\d+)$/.exec(message)?.[1] ?? 0) / 1000;
    if (server > 0) this.clock.follow(server, sent);
    const expired = this.#time + this.ttlMs <= server;
    if (!expired && this.#time + this.#lastsMs < server && server < this.#time + ID_LIFE_MS) {
      this.#leaseMs *= 2; // the ID is good, and its way may be that long
      return () => this;
    }
    const age = Math.max(performance.now() - this.#made.monotonic, Date.now() - this.#made.wall);
    const unseen = this.#time + age + MAX_DOUBT_MS < server;
    if (!mayLand && !(passed && expired && !unseen && !this.lapsed)) {
      // Without a lead, a TTL shorter than the way to the server would run out every time.
      const leadMs = expired ? Math.min(2 * (performance.now() - sent), MAX_LEAD_MS) : 0;
      return () => new WriteId(this.clock, this.ttlMs, Math.floor(1000 * (this.clock.now + leadMs)));
    }
    if (this.#time + ID_LIFE_MS < server || (unseen && expired && !this.lapsed)) return undefined;
    this.lapsed ||= expired;
    return () => this;
  }
}
