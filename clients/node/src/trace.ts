/** A call that has ended. It names no key, since keys often hold session IDs. */
export interface Call {
  /** Such as WP.GET. */
  command: string;
  /** By `performance.now()`. */
  start: number;
  /** How long replicas waited for the token's writes, as the server measured. Attempts that failed are left out. */
  tokenWaitMs: number;
  error?: unknown;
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
  return ({ command, start, tokenWaitMs, error }) => {
    const attributes = { "db.system.name": "waypoint", "db.operation.name": command, "waypoint.token_wait_ms": tokenWaitMs };
    const span = tracer.startSpan(command, { kind: SPAN_KIND_CLIENT, startTime: start, attributes });
    if (error !== undefined) span.setStatus({ code: STATUS_ERROR, message: String(error) });
    span.end();
  };
}
