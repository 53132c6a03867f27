package wpotel_test

import (
	"testing"

	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/wpotel"
)

func TestSpanGivesAnErrorWithoutItsText(t *testing.T) {
	spans := tracetest.NewSpanRecorder()
	refusal := &client.ServerError{Prefix: "NOPERM", Message: "User web has no permissions to write the 'login:5ecre7' key"}
	wpotel.Spans(sdk.NewTracerProvider(sdk.WithSpanProcessor(spans)))(t.Context(), client.Call{Command: "WP.LOAD", Err: refusal})
	if got := spans.Ended()[0].Status().Description; got != "NOPERM" {
		t.Errorf("the span's status is %q", got)
	}
}
