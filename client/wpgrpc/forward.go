package wpgrpc

import (
	"context"
	"strings"

	"google.golang.org/grpc/metadata"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/internal/sender"
)

// What lets a handler forward its incoming metadata.

// callersKey holds the tokens that a call came with.
type callersKey struct{}

// tokensSent returns those, and not the copy that forHandler has put in their place.
func tokensSent(ctx context.Context) []string {
	if tokens, ok := ctx.Value(callersKey{}).([]string); ok {
		return tokens
	}
	return metadata.ValueFromIncomingContext(ctx, client.Header)
}

// forHandler gives the incoming metadata a token that stays right however late it is forwarded; see client.CopyMark.
func forHandler(ctx context.Context, session *client.Session, sent []string) context.Context {
	incoming, _ := metadata.FromIncomingContext(ctx)
	seen, token := incoming.Copy(), session.Export()
	seen.Set(client.Header, token+client.CopyMark)
	seen.Set(sender.Header, sender.OfCopy(token, session.Name()))
	return metadata.NewIncomingContext(context.WithValue(ctx, callersKey{}, sent), seen)
}

// withToken gives the outgoing metadata one token, which covers the session, the header of
// its stream if it has opened one, and any that the metadata has.
func withToken(ctx context.Context, session *client.Session, opened string) (_ context.Context, token string) {
	outgoing, _ := metadata.FromOutgoingContext(ctx)
	outgoing = outgoing.Copy()
	given := outgoing.Get(client.Header)
	if sender.IsCopyOf(session.Name(), outgoing.Get(sender.Header)) {
		for i := range given {
			given[i] = strings.TrimSuffix(given[i], client.CopyMark)
		}
	}
	if opened != "" {
		given = append(given, opened)
	}
	joined := session.Fork()
	if len(given) > 0 && joined.MergeHeader(given) != nil { // the server refuses it
		token = session.Export()
		return metadata.AppendToOutgoingContext(ctx, client.Header, token), token
	}
	token = joined.Export()
	outgoing.Set(client.Header, token)
	return metadata.NewOutgoingContext(ctx, outgoing), token
}
