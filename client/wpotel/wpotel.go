// Package wpotel carries a Waypoint session in OpenTelemetry baggage, for
// systems that already pass baggage through every hop.
//
// Baggage travels only forward: what a callee writes does not reach its
// caller's session. Use wphttp or wpgrpc where the caller reads afterwards.
package wpotel

import (
	"context"
	"slices"
	"strings"

	"go.opentelemetry.io/otel/baggage"
	"go.opentelemetry.io/otel/propagation"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/internal/damaged"
)

// Baggage takes the place of propagation.Baggage. It carries the same members,
// and the session's token as the member waypoint-token.
type Baggage struct{ propagation.Baggage }

// The header, and the limits at which OpenTelemetry truncates or drops it.
const (
	header     = "baggage"
	maxMembers = 64
	maxBytes   = 8192
)

// Inject writes the baggage, with the token as it stands now. With no session
// in ctx, it passes on the token that came in, if one did. The token comes first,
// and members that would take the baggage over its limits are left out.
func (b Baggage) Inject(ctx context.Context, carrier propagation.TextMapCarrier) {
	all := baggage.FromContext(ctx)
	token := all.Member(client.Header).Value()
	if session, err := client.SessionFrom(ctx); err == nil {
		token = session.Export()
	}
	if token == "" {
		b.Baggage.Inject(ctx, carrier)
		return
	}
	first, _ := baggage.NewMemberRaw(client.Header, token) // the key is valid, and any value is escaped
	var others []string
	for _, member := range all.DeleteMember(client.Header).Members() {
		others = append(others, member.String())
	}
	slices.Sort(others) // so that the same ones are left out every time
	text, members := first.String(), 1
	for _, member := range others {
		if member != "" && members < maxMembers && len(text)+1+len(member) <= maxBytes {
			text += "," + member
			members++
		}
	}
	carrier.Set(header, text)
}

// Extract reads the baggage and continues its session. Inside wphttp or wpgrpc,
// the token joins the request's session, and may be missing. If it is bad, or
// missing elsewhere, the context has no session, so cache calls fail with
// client.ErrNoSession instead of reading stale data. Middleware further in refuses
// a request whose token was bad.
func (b Baggage) Extract(ctx context.Context, carrier propagation.TextMapCarrier) context.Context {
	ctx = b.Baggage.Extract(ctx, carrier)
	tokens := tokensIn(carrier)
	if len(tokens) == 0 && client.InRequest(ctx) {
		return ctx
	}
	continued, err := client.Extract(ctx, client.MapCarrier{client.Header: strings.Join(tokens, ".")})
	if err != nil && len(tokens) > 0 {
		ctx = damaged.With(ctx, err)
	}
	if err != nil {
		return client.WithSession(ctx, nil)
	}
	return continued
}

// tokensIn parses members one by one, since parsing a whole header stops at the
// limits, and keeps only the last of a repeated member.
func tokensIn(carrier propagation.TextMapCarrier) (tokens []string) {
	lines := client.HeaderValues(carrier, header)
	for text := range strings.SplitSeq(strings.Join(lines, ","), ",") {
		key, _, _ := strings.Cut(text, "=")
		if strings.TrimSpace(key) == client.Header {
			parsed, _ := baggage.Parse(text) // a malformed member gives the empty token, which is bad
			tokens = append(tokens, parsed.Member(client.Header).Value())
		}
	}
	return tokens
}
