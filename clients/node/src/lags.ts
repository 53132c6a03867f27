// Finds a server that stutters or crawls, by comparing its PINGs with another's. See journal/decisions/speed/the-right-witness.md.
// The PINGs ride with calls, so they need no timer, and nobody waits for them.

/** Between two PINGs to one server. */
const GAP_MS = 10;
const SAMPLES = 8;
const STALE_MS = 2000;
const MIN_MARGIN_MS = 1;
const MAX_MARGIN_MS = 10;
const ACQUITTAL_HALF_LIFE_MS = 4000;
/** Of its calls, at most, by which to see that it has recovered. */
const OUTLIER_SHARE = 1 / 16;
/** Silences that are closer than this are one. */
const SAME_SILENCE_MS = 400;

/** How long a server has kept its last PINGs waiting. */
export class Lags {
  #samples: number[] = [];
  #least = Infinity;
  /** Its mean, when a witness was last found no better. */
  #acquitted = 0;
  #acquittedAt = -Infinity;
  #askedAt = -Infinity;
  #notedAt = -Infinity;
  #silentAt = -Infinity;
  #outlierUntil = -Infinity;

  /** Whether the call that leaves now should carry a PING. */
  takeTurn(now: number): boolean {
    const due = this.#due(now);
    if (due) this.#askedAt = now;
    return due;
  }

  note(lagMs: number, now: number): void {
    const recent = now - this.#notedAt < STALE_MS ? this.#samples.slice(1 - SAMPLES) : [];
    [this.#samples, this.#notedAt, this.#least] = [[...recent, lagMs], now, Math.min(this.#least, lagMs)];
  }

  /** A server that does so again, soon after its rest, is an outlier. */
  fellSilent(now: number): void {
    const since = now - this.#silentAt;
    if (since > SAME_SILENCE_MS && since < STALE_MS) [this.#samples, this.#outlierUntil] = [[], now + STALE_MS];
    this.#silentAt = now;
  }

  inDoubt(now: number): boolean {
    const usual = Math.max(this.#least, this.#acquitted * 0.5 ** ((now - this.#acquittedAt) / ACQUITTAL_HALF_LIFE_MS));
    return now < this.#outlierUntil || (this.#mean(now) ?? 0) > 2 * usual + MIN_MARGIN_MS;
  }

  /** Judges a server that is in doubt, and returns whether the witness should take this call. */
  yieldsTo(witness: Lags, now: number): boolean {
    const [own, other] = [this.#mean(now), witness.#mean(now)];
    if (own !== undefined && other !== undefined) {
      const bar = now < this.#outlierUntil ? (3 * other + MIN_MARGIN_MS) / 2 : 2 * other + Math.min(MIN_MARGIN_MS + 2 * other, MAX_MARGIN_MS);
      if (own > bar) {
        this.#outlierUntil = now + STALE_MS;
      } else {
        [this.#outlierUntil, this.#acquitted, this.#acquittedAt] = [-Infinity, own, now];
        witness.#samples = []; // the next trial must not go by calmer times
      }
    }
    if (now < this.#outlierUntil) return !this.#due(now) || Math.random() >= OUTLIER_SHARE;
    return other === undefined && witness.#due(now);
  }

  #due(now: number): boolean {
    return now - this.#askedAt >= GAP_MS;
  }

  /** It leaves out the longest, which may have met a stall of this process. */
  #mean(now: number): number | undefined {
    const samples = this.#samples;
    if (samples.length < SAMPLES || now - this.#notedAt >= STALE_MS) return undefined;
    return (samples.reduce((sum, lag) => sum + lag) - Math.max(...samples)) / (SAMPLES - 1);
  }
}
