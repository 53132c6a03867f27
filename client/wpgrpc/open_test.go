package wpgrpc_test

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc"
	pb "google.golang.org/grpc/interop/grpc_testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wpgrpc"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// This shows a bug that is still open. No wrapper can carry the token where its type would show.
func TestLaterRepliesWithNoRoomCarryTheTokenWhereTheirTypeShows(t *testing.T) {
	mask := func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, next grpc.StreamHandler) error {
		return next(service, masking{stream})
	}
	for name, opt := range map[string]grpc.ServerOption{
		"to an interceptor": grpc.StreamInterceptor(mask),
		"to a codec":        grpc.ForceServerCodec(fasterCodec{}),
	} {
		t.Run(name, func(t *testing.T) {
			ctx, tokens := sessiontest.Begin(t), map[string]bool{}
			server := endless(func(stream grpc.ServerStream) (err error) {
				for n := 1; n <= 2 && err == nil; n++ {
					sessiontest.Write(stream.Context(), t, n)
					err = stream.SendMsg(&faster{"480"})
				}
				return err
			})
			stream := testutil.Must(connect(t, append(server, opt), wpgrpc.DialOptions()).FullDuplexCall(ctx))
			for range 2 {
				want(t, stream.RecvMsg(new(fare)), nil)
				tokens[testutil.Must(client.SessionFrom(ctx)).Export()] = true
			}
			if len(tokens) == 1 {
				t.Skip("expected to fail: only the header brings a token")
			}
			t.Error("this passes now, so make it an ordinary test")
		})
	}
}

// So does this. An interceptor cannot end a stream before its handler returns.
func TestARefusedReplyEndsAStreamWhoseHandlerIsReceiving(t *testing.T) {
	received := make(chan struct{})
	server := endless(func(stream grpc.ServerStream) error {
		var prepared grpc.PreparedMsg
		want(t, errors.Join(prepared.Encode(stream, &pb.StreamingOutputCallResponse{}), stream.SendMsg(&prepared)), nil)
		sessiontest.Write(stream.Context(), t, 1)
		_ = stream.SendMsg(&prepared)
		defer close(received)
		return stream.RecvMsg(new(pb.StreamingOutputCallRequest))
	})
	stream := testutil.Must(connect(t, server, wpgrpc.DialOptions()).FullDuplexCall(sessiontest.Begin(t)))
	testutil.Must(stream.Recv())
	select {
	case <-received:
		t.Error("this passes now, so make it an ordinary test")
	case <-time.After(200 * time.Millisecond):
		want(t, stream.CloseSend(), nil)
		<-received
		t.Skip("expected to fail: the handler waits until its caller sends or leaves")
	}
}
