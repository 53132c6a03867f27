package wpgrpc_test

import (
	"context"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/status"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wpgrpc"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// telling connects to a server that sends a header at once, and gives the token that each call came with.
func telling(t *testing.T) (*grpc.ClientConn, <-chan string) {
	tokens := make(chan string, 1)
	return dial(t, endless(func(stream grpc.ServerStream) error {
		tokens <- testutil.Must(client.SessionFrom(stream.Context())).Export()
		return stream.SendHeader(nil)
	}), wpgrpc.DialOptions()), tokens
}

// serving connects to a server that gives the token which each request came with.
func serving(t *testing.T, dialOpts ...grpc.DialOption) (*grpc.ClientConn, <-chan string) {
	tokens := make(chan string, 2)
	return dial(t, endless(func(stream grpc.ServerStream) error {
		if err := stream.RecvMsg(&pb.StreamingOutputCallRequest{}); err != nil {
			return err
		}
		tokens <- exported(stream.Context())
		return status.Error(codes.NotFound, "no fare")
	}), append(dialOpts, wpgrpc.DialOptions()...)), tokens
}

func openByHand(ctx context.Context, conn *grpc.ClientConn) grpc.ClientStream {
	for state := conn.GetState(); state != connectivity.Ready; state = conn.GetState() {
		conn.Connect()
		conn.WaitForStateChange(ctx, state)
	}
	return testutil.Must(conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, pb.TestService_StreamingOutputCall_FullMethodName))
}

func exported(ctx context.Context) string { return testutil.Must(client.SessionFrom(ctx)).Export() }

func TestALoneRequestComesWithAWriteFromAfterItsStreamWasMade(t *testing.T) {
	conn, tokens := telling(t)
	ctx := sessiontest.Begin(t)
	stream := openByHand(ctx, conn)
	sessiontest.Write(ctx, t, 1)
	sent := exported(ctx)
	want(t, stream.SendMsg(&pb.StreamingOutputCallRequest{}), nil)
	if got := <-tokens; got != sent {
		t.Errorf("got the token %s, want %s", got, sent)
	}
}

// With no client, nothing can pin the write.
func TestALoneRequestBehindAWaitForTheHeaderIsPartOfAStream(t *testing.T) {
	conn, _ := telling(t)
	ctx := sessiontest.Begin(t)
	stream := openByHand(ctx, conn)
	_, err := stream.Header()
	want(t, err, nil)
	sessiontest.Write(ctx, t, 1)
	want(t, stream.SendMsg(&pb.StreamingOutputCallRequest{}), client.ErrLateCall)
}

func TestAStreamThatCannotBeginSaysSoAtEachUse(t *testing.T) {
	conn, _ := telling(t)
	stream := openByHand(sessiontest.Begin(t), conn)
	want(t, conn.Close(), nil)
	for _, err := range []error{stream.SendMsg(&pb.Empty{}), stream.RecvMsg(&pb.Empty{})} {
		if status.Code(err) != codes.Canceled {
			t.Errorf("got %v", err)
		}
	}
}

func TestAStreamWithNoConnectionBeginsAtOnce(t *testing.T) {
	conn, _ := telling(t)
	ctx, desc := sessiontest.Begin(t), &grpc.StreamDesc{ServerStreams: true}
	stream := testutil.Must(conn.NewStream(ctx, desc, pb.TestService_StreamingOutputCall_FullMethodName))
	sessiontest.Write(ctx, t, 1) // as by a parallel call, which must not end this one
	want(t, stream.SendMsg(&pb.StreamingOutputCallRequest{}), nil)
	want(t, conn.Close(), nil)
	if _, err := conn.NewStream(ctx, desc, pb.TestService_StreamingOutputCall_FullMethodName); err == nil {
		t.Error("a stream began on a closed connection")
	}
}

func TestAConnectionsFirstRequestComesWithAWriteFromAfterItsStreamWasMade(t *testing.T) {
	conn, tokens := serving(t)
	ctx := sessiontest.Begin(t)
	stream := testutil.Must(conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, pb.TestService_StreamingOutputCall_FullMethodName))
	sessiontest.Write(ctx, t, 1)
	sent := exported(ctx)
	want(t, stream.SendMsg(&pb.StreamingOutputCallRequest{}), nil)
	if got := <-tokens; got != sent {
		t.Errorf("got the token %s, want %s", got, sent)
	}
}

func TestAStubsRequestComesWithAWriteOfAnInterceptor(t *testing.T) {
	var sent string
	writes := func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, opts ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := open(ctx, desc, conn, method, opts...)
		sessiontest.Write(ctx, t, 1)
		sent = exported(ctx)
		return stream, err
	}
	conn, tokens := serving(t, grpc.WithChainStreamInterceptor(writes))
	_, err := pb.NewTestServiceClient(conn).StreamingOutputCall(sessiontest.Begin(t), &pb.StreamingOutputCallRequest{})
	want(t, err, nil)
	if got := <-tokens; got != sent {
		t.Errorf("got the token %s, want %s", got, sent)
	}
}

func TestACallThatBeginsAgainFinishesOnce(t *testing.T) {
	conn, _ := serving(t)
	ctx, outcomes := sessiontest.Begin(t), make(chan error, 2)
	stream := testutil.Must(conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, pb.TestService_StreamingOutputCall_FullMethodName,
		grpc.StaticMethod(), grpc.OnFinish(func(err error) { outcomes <- err })))
	sessiontest.Write(ctx, t, 1)
	want(t, stream.SendMsg(&pb.StreamingOutputCallRequest{}), nil)
	err := stream.RecvMsg(&pb.Empty{})
	if first := <-outcomes; status.Code(err) != codes.NotFound || status.Code(first) != codes.NotFound || len(outcomes) > 0 {
		t.Errorf("it ended with %v, finished with %v, and %d more times", err, first, len(outcomes))
	}
}
