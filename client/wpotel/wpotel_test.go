package wpotel_test

import (
	"errors"
	"testing"

	"go.opentelemetry.io/otel/baggage"
	"go.opentelemetry.io/otel/propagation"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wpotel"
)

func TestLatestTokenRidesThroughAStockHop(t *testing.T) {
	ours, stock := wpotel.Baggage{}, propagation.Baggage{}
	ctx := ours.Extract(t.Context(), propagation.MapCarrier{"baggage": "tenant=acme,waypoint-token=new"})
	sessiontest.Write(ctx, t, 1)
	sent := propagation.MapCarrier{}
	ours.Inject(ctx, sent)

	relayed := propagation.MapCarrier{}
	stock.Inject(stock.Extract(t.Context(), sent), relayed)

	ctx = ours.Extract(t.Context(), relayed)
	sessiontest.Want(ctx, t, 1)
	if tenant := baggage.FromContext(ctx).Member("tenant").Value(); tenant != "acme" {
		t.Errorf("tenant = %q", tenant)
	}
}

func TestMissingOrBadTokenLeavesNoSession(t *testing.T) {
	for _, header := range []string{"", "waypoint-token=junk"} {
		ctx := wpotel.Baggage{}.Extract(sessiontest.Begin(t), propagation.MapCarrier{"baggage": header})
		if _, err := client.SessionFrom(ctx); !errors.Is(err, client.ErrNoSession) {
			t.Errorf("%q: %v", header, err)
		}
	}
}
