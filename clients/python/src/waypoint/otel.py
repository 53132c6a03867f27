"""OpenTelemetry spans for cache calls."""

from collections.abc import Callable

from opentelemetry.trace import SpanKind, StatusCode, TracerProvider, get_tracer

from ._commands import Call
from .errors import WaypointError


def spans(provider: TracerProvider | None = None) -> Callable[[Call], None]:
    """A value for a client's `trace` that records a span for each call, beneath the current span."""
    tracer = get_tracer("waypoint", tracer_provider=provider)

    def record(call: Call) -> None:
        span = tracer.start_span(call.command, kind=SpanKind.CLIENT, start_time=call.start_ns)
        span.set_attributes(
            {
                "db.system.name": "waypoint",
                "db.operation.name": call.command,
                "waypoint.token_wait_ms": call.token_wait * 1000,
                "waypoint.wait_ms": call.waited * 1000,
                "waypoint.attempts": call.attempts,
            }
        )
        if call.error:
            # An error's text can quote a key.
            code = call.error.code if isinstance(call.error, WaypointError) else type(call.error).__name__
            span.set_status(StatusCode.ERROR, code)
        span.end()

    return record
