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
	cluster.Fault("cut us-east")
	if err := cluster.Client("us-east-1").Set(ctx, "fare", []byte("399"), 0); err != nil {
		t.Fatal(err)
	}
	go cluster.Fault("heal") // the write then has 32 ms to travel
	if _, _, err := west.Get(ctx, "fare"); err != nil {
		t.Fatal(err)
	}
	ended, cancel := context.WithCancel(ctx)
	cancel()
	_ = west.Del(ended, "fare")

	spans := recorder.Ended()
	if len(spans) != 2 {
		t.Fatalf("got %d spans", len(spans))
	}
	read, failed := spans[0], spans[1]
	waited, _ := new(attribute.NewSet(read.Attributes()...)).Value("waypoint.wait_ms")
	took := read.EndTime().Sub(read.StartTime()).Seconds() * 1000
	if read.Name() != "WP.GET" || !read.Parent().Equal(parent.SpanContext()) || waited.AsFloat64() <= 0 || waited.AsFloat64() >= took {
		t.Errorf("the read's span is %s, with %v, and took %v ms", read.Name(), read.Attributes(), took)
	}
	if failed.Name() != "WP.DEL" || failed.Status().Code != codes.Error {
		t.Errorf("the failed call's span is %s, with %v", failed.Name(), failed.Status())
	}
}
