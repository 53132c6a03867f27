// Leaves a server whose machine is short of processors, which PINGs do not show. While reads are slow, a share of them is
// lent to a rival, and both sides are timed. See journal/decisions/clients/leaving-a-starved-machine.md.

const SLOW_MS = 50;
/** Each time counts as this much longer, so that small ones are all alike. */
const MARGIN_MS = 5;
const FAILURE_MS = 250;
/** Of the running mean, and the fewest on each side of a contest. */
const SAMPLES = 32;
const LENT_SHARE = 1 / 4;
const MAX_LENT = 64;
const MIN_CONTEST_MS = 1000;
const MAX_CONTEST_MS = 60_000;
/** The share of the holder's time that a rival must beat: any other, the usual server once reads are quick, and a second fallback. */
const [LEAVE_BELOW, RETURN_BELOW, SWAP_BELOW] = [0.8, 1.05, 0.7];
const WELL_BEHIND = 1.2;
const FIRST_PAUSE_MS = 500;
const MAX_PAUSE_MS = 8000;

/** A server, and the reads that it was given. Times are summed as logarithms, which a few long waits hardly move. */
export class Side<S> {
  begun = 0;
  ended = 0;
  logs = 0;

  constructor(readonly server: S) {}
}

/** Which server gets a call's first attempt. */
export class Contests<S> {
  /** Undefined while that is the usual one. */
  #chosen: S | undefined;
  #match: { holder: Side<S>; rival: Side<S>; bar: number; began: number; returns: boolean } | undefined;
  #meanLog = Math.log(MARGIN_MS);
  /** How slow reads were at the last contest. Twice that calls for another at once. */
  #knownMs = Infinity;
  #held = 0;
  #pauseMs = 0;
  #nextAt = -Infinity;

  /** @param sound The region's servers that are fit for calls, the usual one first. */
  constructor(private readonly sound: (now: number) => readonly S[]) {}

  get chosen(): S | undefined {
    return this.#chosen;
  }

  /** The side that takes a read, during a contest. */
  sideFor(): Side<S> | undefined {
    if (!this.#match) return undefined;
    const { holder, rival } = this.#match;
    const side = Math.random() < LENT_SHARE && rival.begun - rival.ended < MAX_LENT ? rival : holder;
    side.begun++;
    return side;
  }

  /** Takes a read that has ended. */
  note(side: Side<S> | undefined, tookMs: number, failed: boolean, now: number): void {
    const log = Math.log(tookMs + MARGIN_MS + (failed ? FAILURE_MS : 0));
    if (!failed) this.#meanLog += (log - this.#meanLog) / SAMPLES;
    if (side) [side.ended, side.logs] = [side.ended + 1, side.logs + log];
    const typicalMs = Math.exp(this.#meanLog) - MARGIN_MS;
    if (this.#match) return this.#judge(typicalMs, now);
    const slow = typicalMs > SLOW_MS;
    if (slow && typicalMs > 2 * this.#knownMs) [this.#pauseMs, this.#nextAt] = [0, now];
    if (now >= this.#nextAt && (slow || this.#chosen)) this.#begin(slow, now);
  }

  #begin(slow: boolean, now: number): void {
    const sound = this.sound(now);
    if (this.#chosen && sound.indexOf(this.#chosen) <= 0) this.#chosen = undefined;
    const holder = this.#chosen ?? sound[0];
    const rivals = (slow ? sound : sound.slice(0, 1)).filter((server) => server !== holder);
    const rival = rivals[this.#held++ % rivals.length];
    if (!holder || !rival) return;
    const returns = rival === sound[0];
    const bar = returns && !slow ? RETURN_BELOW : returns || !this.#chosen ? LEAVE_BELOW : SWAP_BELOW;
    this.#match = { holder: new Side(holder), rival: new Side(rival), bar, began: now, returns };
  }

  #judge(typicalMs: number, now: number): void {
    const { holder, rival, bar, began, returns } = this.#match!;
    if (now - began < MAX_CONTEST_MS) {
      const reads = Math.min(holder.ended, rival.ended, SAMPLES);
      const ratio = Math.exp(rival.logs / rival.ended - holder.logs / holder.ended);
      // The further a rival is behind, the fewer reads show that.
      const lost = reads > 0 && ratio > bar * WELL_BEHIND ** (SAMPLES / reads);
      if (!lost && (reads < SAMPLES || now - began < MIN_CONTEST_MS)) return;
      if (ratio < bar) this.#chosen = returns ? undefined : rival.server;
    }
    this.#pauseMs = Math.min(Math.max(2 * this.#pauseMs, FIRST_PAUSE_MS), MAX_PAUSE_MS);
    [this.#match, this.#knownMs, this.#nextAt] = [undefined, typicalMs, now + (this.#pauseMs * (1 + Math.random())) / 2];
  }
}
