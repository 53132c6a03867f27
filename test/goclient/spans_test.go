package goclient

import (
	"context"
	"testing"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/wpotel"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestSpansShowTheWaitForAToken(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Regions: 2, NoRace: true})
	recorder := tracetest.NewSpanRecorder()
	provider := sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(recorder))
	west, err := client.Dial(t.Context(), client.Options{Addrs: cluster.File().Addrs("us-west"), Trace: wpotel.Spans(provider)})
	if err != nil {
		t.Fatal(err)
	}
	defer west.Close()
	ctx, parent := provider.Tracer("test").Start(client.WithSession(t.Context(), client.NewSession()), "booking")
	east, calls := cluster.Client("us-east-1"), 0
	spanOfCall := func() sdktrace.ReadOnlySpan {
		spans := recorder.Ended()
		if calls++; len(spans) != calls {
			t.Fatalf("%d calls made %d spans", calls, len(spans))
		}
		return spans[calls-1]
	}
	// The write has 32 ms to travel, which a busy machine may spend before the read begins.
	testutil.Eventually(t, "a read's span shows a wait", func() bool {
		if east.Set(ctx, "fare", []byte("399"), 0) != nil {
			return false
		}
		_, _, err := west.Get(ctx, "fare")
		read := spanOfCall()
		waited, _ := new(attribute.NewSet(read.Attributes()...)).Value("waypoint.wait_ms")
		took := read.EndTime().Sub(read.StartTime()).Seconds() * 1000
		if read.Name() != "WP.GET" || !read.Parent().Equal(parent.SpanContext()) || waited.AsFloat64() >= took {
			t.Fatalf("the read's span is %s, with %v, and took %v ms", read.Name(), read.Attributes(), took)
		}
		return err == nil && waited.AsFloat64() > 0
	})
	ended, cancel := context.WithCancel(ctx)
	cancel()
	_ = west.Del(ended, "fare")
	failed := spanOfCall()
	if failed.Name() != "WP.DEL" || failed.Status().Code != codes.Error {
		t.Errorf("the failed call's span is %s, with %v", failed.Name(), failed.Status())
	}
}
