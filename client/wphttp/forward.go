package wphttp

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/internal/sender"
)

// tokenlessKey holds the header that was added to a request that came without a token.
type tokenlessKey struct{}

// tokensSent returns the tokens that the caller sent, without one that an outer Handler added.
func tokensSent(r *http.Request) []string {
	if added, ok := r.Context().Value(tokenlessKey{}).([]string); ok && slices.Equal(added, r.Header[headerKey]) {
		return nil
	}
	return r.Header[headerKey]
}

// isOuterCopy reports whether the request's header is the one that an outer Handler gave it.
func isOuterCopy(r *http.Request, tokens []string) bool {
	return client.InRequest(r.Context()) && len(tokens) == 1 && strings.HasSuffix(tokens[0], client.CopyMark)
}

// forHandler returns the request for a handler to see. It has a token even at an entry
// point, or the service behind a proxy might start a session of its own.
func forHandler(ctx context.Context, r *http.Request, token, session string, tokenless bool) *http.Request {
	values := []string{token + client.CopyMark}
	if tokenless {
		ctx = context.WithValue(ctx, tokenlessKey{}, values)
	}
	seen := r.WithContext(ctx)
	seen.Header = make(http.Header, len(r.Header)+2)
	maps.Copy(seen.Header, r.Header)
	seen.Header[headerKey] = values
	seen.Header.Set(senderKey, sender.OfCopy(token, session))
	return seen
}
