// Package wpotel carries a Waypoint session in OpenTelemetry baggage, for
// systems that already pass baggage through every hop.
//
// Baggage travels only forward: what a callee writes does not reach its
// caller's session. Use wphttp or wpgrpc where the caller reads afterwards.
package wpotel

import (
	"context"

	"go.opentelemetry.io/otel/baggage"
	"go.opentelemetry.io/otel/propagation"

	"github.com/waypoint-cache/waypoint/client"
)

// Baggage takes the place of propagation.Baggage. It carries the same members,
// and the session's token as the member waypoint-token.
type Baggage struct{ propagation.Baggage }

// Inject writes the baggage, with the token as it stands now. With no session
// in ctx, it passes on the token that came in, if one did.
func (b Baggage) Inject(ctx context.Context, carrier propagation.TextMapCarrier) {
	if session, err := client.SessionFrom(ctx); err == nil {
		// Neither can fail: the key is constant, and a token is URL-safe.
		member, _ := baggage.NewMemberRaw(client.Header, session.Export())
		all, _ := baggage.FromContext(ctx).SetMember(member)
		ctx = baggage.ContextWithBaggage(ctx, all)
	}
	b.Baggage.Inject(ctx, carrier)
}

// Extract reads the baggage and continues its session. If the token is missing
// or bad the context has no session, so cache calls fail with
// client.ErrNoSession instead of reading stale data.
func (b Baggage) Extract(ctx context.Context, carrier propagation.TextMapCarrier) context.Context {
	incoming := baggage.FromContext(b.Baggage.Extract(context.Background(), carrier))
	session, _ := client.Import(incoming.Member(client.Header).Value())
	return client.WithSession(b.Baggage.Extract(ctx, carrier), session)
}
