/** Any failure of a Waypoint call. */
export class WaypointError extends Error {
  override readonly name = "WaypointError";

  /**
   * @param code A server's error prefix (TRYAGAIN, BUSY, BADID, BADTOKEN, LOST,
   * OOM, STALE, NOPERM, WRONGTYPE, ERR), or the client's own: NOSESSION, NOTOKEN, UNAVAILABLE, INVALID, CLOSED.
   */
  constructor(readonly code: string, detail: string) {
    super(`${code} ${detail}`);
  }

  /** Whether the same call may succeed later. If so, a write may or may not have taken effect. */
  get retryable(): boolean {
    return ["TRYAGAIN", "CLUSTERDOWN", "LOADING", "BUSY", "UNAVAILABLE"].includes(this.code);
  }

  /** Whether overload refused a session's first call, so that others can finish. Fail the task rather than retry. */
  get turnedAway(): boolean {
    return this.message.startsWith("BUSY new sessions");
  }
}

export function hasCode(error: unknown, ...codes: string[]): error is WaypointError {
  return error instanceof WaypointError && codes.includes(error.code);
}

/** What may be said of a failure where no key may be named. An error's text can quote one. */
export const codeOf = (error: unknown): string => (error instanceof WaypointError ? error.code : error instanceof Error ? error.name : typeof error);
