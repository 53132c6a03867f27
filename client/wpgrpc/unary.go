package wpgrpc

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// A caller that takes a unary method for a stream, as a generic proxy does, has the reply before the trailer.
// So it gets the token in the header too. No other caller does, since a header ends gRPC's retries, and
// an interceptor further out may yet fail the call.

// streamKey is in the metadata of a call that was made as a stream.
const streamKey = "waypoint-stream"

// trailerPatience is how long a reply waits for its trailer, which a unary handler sends straight behind it.
var trailerPatience = 500 * time.Millisecond

// withKindOfCall replaces any streamKey that was forwarded with another call's metadata.
func withKindOfCall(ctx context.Context) context.Context {
	outgoing, _ := metadata.FromOutgoingContext(ctx) // a copy, which has the token
	if outgoing.Delete(streamKey); ctx.Value(endingKey{}) != nil {
		outgoing.Set(streamKey, "1")
	}
	return metadata.NewOutgoingContext(ctx, outgoing)
}

func isReadAsAStream(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, streamKey)) > 0
}

// awaitTrailer makes up for a header with no token, as when a unary handler has sent the header
// itself. If the trailer is late, the session takes a mark for every write instead. Both come before
// the caller has the header, since a relay with no client can pin nothing once it has forwarded that.
func (s *clientStream) awaitTrailer() error {
	select {
	case <-s.ending.held:
		s.ending.mergeNow()
		return nil
	case <-s.ctx.Done():
	case <-time.After(trailerPatience):
	}
	s.marked.Store(true)
	return s.exchange.MergeReply("", []string{fresh})
}

// hasSpentItsMark reports whether a cache call has resolved that mark ahead of the reply.
func (s *clientStream) hasSpentItsMark() bool {
	session, err := client.SessionFrom(s.ctx)
	if err != nil || !s.marked.Load() {
		return false
	}
	_, marks := token.CutMarks(session.Export())
	return !slices.Contains(marks, token.Everywhere)
}
