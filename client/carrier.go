package client

import (
	"context"
	"strings"
)

// Header names the token wherever it travels: in HTTP headers, gRPC metadata,
// OpenTelemetry baggage and the headers of a queue message.
const Header = "waypoint-token"

// Carrier is the headers of a message. An http.Header is one, and so is any
// OpenTelemetry TextMapCarrier.
type Carrier interface {
	Get(key string) string
	Set(key, value string)
}

// MapCarrier is a Carrier for headers kept in a map.
type MapCarrier map[string]string

// Get returns the value of a header, or "".
func (m MapCarrier) Get(key string) string { return m[key] }

// Set sets a header.
func (m MapCarrier) Set(key, value string) { m[key] = value }

// Inject puts the token of the session in ctx into an outgoing message.
func Inject(ctx context.Context, message Carrier) error {
	s, err := SessionFrom(ctx)
	if err == nil {
		message.Set(Header, s.Export())
	}
	return err
}

// Extract returns a context that continues the session of an incoming message.
// It fails with ErrNoToken or ErrBadToken, and never starts a new session.
func Extract(ctx context.Context, message Carrier) (context.Context, error) {
	var values []string
	if repeatable, ok := message.(interface{ Values(string) []string }); ok {
		values = repeatable.Values(Header)
	} else if value := message.Get(Header); value != "" {
		values = []string{value}
	}
	s := NewSession()
	if err := s.MergeHeader(values); err != nil {
		return nil, err
	}
	return WithSession(ctx, s), nil
}

// MergeHeader merges the values of a Header, which a proxy may have repeated or
// joined with commas. With no values it fails with ErrNoToken.
func (s *Session) MergeHeader(values []string) error {
	if len(values) == 0 {
		return ErrNoToken
	}
	return s.Merge(commasToDots.Replace(strings.Join(values, ".")))
}

var commasToDots = strings.NewReplacer(", ", ".", ",", ".")
