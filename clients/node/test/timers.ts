// These switch off the timers that a test is not about, so that a stalled machine changes no verdict.
import type { TestContext } from "node:test";
import { Health } from "../src/health.js";
import { Region } from "../src/region.js";

const HOUR_MS = 3_600_000;

/** No server that is dialled from now on seems silent, so none gets a second copy of a command. */
export function neverHedge(t: TestContext): void {
  const { dialled } = Health.prototype;
  t.mock.method(Health.prototype, "measured", () => {});
  t.mock.method(Health.prototype, "dialled", function (this: Health) {
    this.tripMs = HOUR_MS;
    dialled.call(this);
  });
}

/** No call times out, or falls back to the database for want of an answer. */
export function neverGiveUp(t: TestContext): void {
  t.mock.method(Region.prototype, "deadline", () => performance.now() + HOUR_MS);
}
