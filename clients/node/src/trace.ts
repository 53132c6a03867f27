import { codeOf } from "./errors.js";

/** A call that has ended. Keys often hold session IDs, so it names none, unless in the text of its error. */
export interface Call {
  /** Such as WP.GET. */
  command: string;
  /** By `performance.now()`. */
  start: number;
  /** How long replicas waited for the token's writes, as the server measured. It covers all attempts. */
  tokenWaitMs: number;
  /** How much longer the call took than a round trip: for the token, queues, silence and retries. */
  waitedMs: number;
  attempts: number;
  error?: unknown;
}

/** Receives what a call waited for, over all its attempts. */
export interface Wait extends Pick<Call, "tokenWaitMs" | "attempts"> {
  /** The usual round trip to the server that answered, which is no wait. */
  tripMs: number;
}

/** Makes a call, and tells `trace` of it as it ends. */
export async function traced<T>(trace: (call: Call) => void, command: string, call: (wait: Wait) => Promise<T>): Promise<T> {
  const [start, wait] = [performance.now(), { tokenWaitMs: 0, attempts: 0, tripMs: 0 }];
  const outcome: Pick<Call, "error"> = {};
  try {
    return await call(wait);
  } catch (error) {
    outcome.error = error;
    throw error;
  } finally {
    const { tokenWaitMs, attempts, tripMs } = wait;
    trace({ command, start, tokenWaitMs, attempts, waitedMs: Math.max(performance.now() - start - tripMs, tokenWaitMs), ...outcome });
  }
}

/** As much of OpenTelemetry's `Tracer` as `spans` needs, so that this package does not depend on it. */
export interface Tracer {
  startSpan(
    name: string,
    options: { kind: number; startTime: number; attributes: Record<string, string | number> },
  ): { setStatus(status: { code: number; message: string }): unknown; end(): void };
}

const SPAN_KIND_CLIENT = 2;
const STATUS_ERROR = 2;

/** A value for the option `trace` that records a span for each cache call, beneath the active span. */
export function spans(tracer: Tracer): (call: Call) => void {
  return ({ command, start, tokenWaitMs, waitedMs, attempts, error }) => {
    const attributes = {
      "db.system.name": "waypoint",
      "db.operation.name": command,
      "waypoint.token_wait_ms": tokenWaitMs,
      "waypoint.wait_ms": waitedMs,
      "waypoint.attempts": attempts,
    };
    const span = tracer.startSpan(command, { kind: SPAN_KIND_CLIENT, startTime: start, attributes });
    if (error !== undefined) span.setStatus({ code: STATUS_ERROR, message: codeOf(error) });
    span.end();
  };
}
