package wpotel

import (
	"context"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"

	"github.com/waypoint-cache/waypoint/client"
)

// Spans returns a value for client.Options.Trace that records a span for each cache
// call, beneath the span in its context. The attribute waypoint.wait_ms is the
// call's Waited, waypoint.token_wait_ms its TokenWait, and waypoint.attempts its Attempts.
func Spans(provider trace.TracerProvider) func(context.Context, client.Call) {
	tracer := provider.Tracer("github.com/waypoint-cache/waypoint/client/wpotel")
	return func(ctx context.Context, call client.Call) {
		_, span := tracer.Start(ctx, call.Command, trace.WithTimestamp(call.Start), trace.WithSpanKind(trace.SpanKindClient),
			trace.WithAttributes(
				attribute.String("db.system.name", "waypoint"),
				attribute.String("db.operation.name", call.Command),
				attribute.Float64("waypoint.wait_ms", float64(call.Waited)/float64(time.Millisecond)),
				attribute.Float64("waypoint.token_wait_ms", float64(call.TokenWait)/float64(time.Millisecond)),
				attribute.Int("waypoint.attempts", call.Attempts),
			))
		if call.Err != nil {
			span.SetStatus(codes.Error, call.Failure())
		}
		span.End()
	}
}
