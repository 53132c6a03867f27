// Whether a write that failed may have been made. A refusal speaks only for the copy that it answers, so an error says
// that no write was made only if every copy was refused.
import { WaypointError } from "./errors.js";

export const WRITES: ReadonlySet<string> = new Set(["WP.SET", "WP.DEL", "WP.ATOMIC", "WP.DO"]);
/** How long a refused write waits for its other copies. They may yet succeed, or be refused too. */
export const COPY_PATIENCE_MS = 500;

const DENIALS = new Set(["OOM", "BADTOKEN", "NOPERM", "NOAUTH", "WRONGPASS", "ERR", "CLUSTERDOWN"]);

/** Whether a caller may take it to mean that no write was made. */
export const deniesWrite = (error: WaypointError): boolean => DENIALS.has(error.code) || error.turnedAway;

/** Whether the copy that it answered surely made no write. */
export const didNothing = (error: WaypointError): boolean => error.code === "BADID" || error.code === "STALE" || deniesWrite(error);

export function inDoubt(denial: WaypointError): WaypointError {
  return new WaypointError(denial.turnedAway ? "BUSY" : "TRYAGAIN", `one copy of the write may have taken effect, and another was refused: ${denial.message}`);
}
