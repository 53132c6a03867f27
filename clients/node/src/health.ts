import type { WaypointError } from "./errors.js";
import { Lags } from "./lags.js";

const MAX_PAUSE_MS = 1000;
const FIRST_REDIAL_MS = 2;
const REST_MS = 1000;
const UNKNOWN_TRIP_MS = 10;
const MAX_FIRST_TRIP_MS = 250;
/** A round trip counts as at most twice the mean and this, so that one stall counts for little. */
const TRIP_STEP_MS = 5;

/** A pause that doubles each time, up to a second. Jitter keeps clients from coming back together. */
export function backoff(firstMs: number, times: number): number {
  return (Math.min(firstMs * 2 ** times, MAX_PAUSE_MS) * (1 + Math.random())) / 2;
}

/** What is known of one server, which decides where the next calls go. Times are by `performance.now()`. */
export class Health {
  /** Where its last connection led. */
  ip: string | undefined;
  /** The running mean of a PING's round trip, which includes the server's queue and no wait for a token. */
  tripMs = UNKNOWN_TRIP_MS;
  /** Why the server is down. It is up once it has answered anything. */
  failure: WaypointError | undefined;
  /** When it may next be dialled. */
  due = 0;
  readonly lags = new Lags();
  #timed = false;
  #redials = 0;
  #restUntil = 0;

  resting(now: number): boolean {
    return now < this.#restUntil;
  }

  isSound(now: number): boolean {
    return !this.failure && !this.resting(now);
  }

  /** Makes the server its region's last choice for a while. */
  rest(): void {
    this.#restUntil = performance.now() + backoff(REST_MS, 0);
  }

  failed(failure: WaypointError): void {
    this.failure = failure;
    this.rest();
  }

  dialled(): void {
    if (!this.failure) return;
    this.due = performance.now() + backoff(FIRST_REDIAL_MS, this.#redials++);
    this.rest();
  }

  answered(): void {
    this.failure = undefined;
    this.due = this.#redials = 0;
  }

  measured(ms: number): void {
    if (this.#timed) this.tripMs += (Math.min(ms, 2 * this.tripMs + TRIP_STEP_MS) - this.tripMs) / 4;
    else this.tripMs = Math.min(ms, MAX_FIRST_TRIP_MS);
    this.#timed = true;
  }
}
