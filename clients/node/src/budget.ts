/** How many sessions must begin to pay for one retry. */
const RETRY_COST = 10;
/** How many retries may be made before any has. */
const RETRY_RESERVE = 100;

/**
 * Bounds the retries of first calls that are turned away, so that one busy server fails no session, and a busy region
 * gets little more load.
 */
export class RetryBudget {
  #spent = 0;

  earn(): void {
    this.#spent = Math.max(this.#spent - 1, 0);
  }

  spend(): boolean {
    if (this.#spent >= RETRY_RESERVE * RETRY_COST) return false;
    this.#spent += RETRY_COST;
    return true;
  }
}
