package wpgrpc_test

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wpgrpc"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// failingOnce connects with a retry policy, to a server whose outermost interceptor fails the first call that succeeds.
func failingOnce(t *testing.T) *grpc.ClientConn {
	var tried atomic.Bool
	commit := around(func(_ context.Context, next func() error) error {
		if err := next(); err != nil || tried.Swap(true) {
			return err
		}
		return status.Error(codes.Aborted, "the transaction did not commit")
	})
	writes := around(func(ctx context.Context, next func() error) error {
		if !tried.Load() {
			sessiontest.Write(ctx, t, 1)
		}
		sessiontest.Want(ctx, t, 0, 1)
		return next()
	})
	policy := grpc.WithDefaultServiceConfig(`{"methodConfig": [{"name": [{}], "retryPolicy": {"maxAttempts": 2,
		"initialBackoff": "0.001s", "maxBackoff": "0.001s", "backoffMultiplier": 1, "retryableStatusCodes": ["ABORTED"]}}]}`)
	return dial(t, slices.Concat(commit, wpgrpc.ServerOptions(), writes), append(wpgrpc.DialOptions(), policy))
}

func callAsAStream(ctx context.Context, t *testing.T, conn *grpc.ClientConn) grpc.ClientStream {
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, pb.TestService_EmptyCall_FullMethodName)
	want(t, err, nil)
	want(t, stream.SendMsg(&pb.Empty{}), nil)
	return stream
}

func TestAUnaryCallThatAnOuterInterceptorFailsIsRetried(t *testing.T) {
	ctx := metadata.AppendToOutgoingContext(sessiontest.Begin(t), "waypoint-stream", "1") // as if forwarded from a stream
	_, err := pb.NewTestServiceClient(failingOnce(t)).EmptyCall(ctx, &pb.Empty{})
	want(t, err, nil)
	sessiontest.Want(ctx, t, 0, 1)
}

// This shows a bug that is still open.
func TestAUnaryCallThatIsMadeAsAStreamIsRetried(t *testing.T) {
	err := callAsAStream(sessiontest.Begin(t), t, failingOnce(t)).RecvMsg(&pb.Empty{})
	testutil.ExpectFailure(t, status.Code(err) == codes.Aborted, "the token's header has committed the call")
}

func TestAUnaryReplyBehindAnEarlyHeaderComesWithItsToken(t *testing.T) {
	wpgrpc.SetTrailerPatience(t, time.Hour)
	ctx := sessiontest.Begin(t)
	stream := callAsAStream(ctx, t, dial(t, append(wpgrpc.ServerOptions(), around(func(ctx context.Context, next func() error) error {
		if err := grpc.SendHeader(ctx, nil); err != nil {
			return err
		}
		sessiontest.Write(ctx, t, 1)
		return next()
	})...), wpgrpc.DialOptions()))
	want(t, stream.RecvMsg(&pb.Empty{}), nil)
	sessiontest.Want(ctx, t, 0, 1)
	if marks := marksOf(ctx); len(marks) > 0 {
		t.Errorf("the session has the marks %v", marks)
	}
	want(t, stream.RecvMsg(&pb.Empty{}), io.EOF)
}

// A relay that forwards the header and has no client could not pin a later gain.
func TestAHeaderWithNoTokenLeavesTheReplyNothingToAdd(t *testing.T) {
	for name, patience := range map[string]time.Duration{"a trailer in time": time.Hour, "a late trailer": 0} {
		t.Run(name, func(t *testing.T) {
			wpgrpc.SetTrailerPatience(t, patience)
			ctx, heard := sessiontest.Begin(t), make(chan struct{})
			stream := callAsAStream(ctx, t, dial(t, append(wpgrpc.ServerOptions(), around(func(ctx context.Context, next func() error) error {
				if err := grpc.SendHeader(ctx, nil); err != nil {
					return err
				}
				if sessiontest.Write(ctx, t, 1); patience == 0 {
					<-heard
				}
				return next()
			})...), wpgrpc.DialOptions()))
			_, err := stream.Header()
			want(t, err, nil)
			relay := testutil.Must(client.SessionFrom(ctx)).Stream()
			relay.Open()
			close(heard)
			want(t, stream.RecvMsg(&pb.Empty{}), nil)
			want(t, relay.Cover(ctx), nil)
		})
	}
}

func TestAReplyWithNoTokenAheadOfItOrBehindItLeavesAMark(t *testing.T) {
	wpgrpc.SetTrailerPatience(t, 0)
	silent := grpc.StreamInterceptor(func(_ any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, _ grpc.StreamHandler) error {
		err := stream.SendMsg(&pb.StreamingOutputCallResponse{})
		<-stream.Context().Done()
		return err
	})
	ctx := sessiontest.Begin(t)
	stream, err := connect(t, []grpc.ServerOption{silent}, wpgrpc.DialOptions()).StreamingOutputCall(ctx, &pb.StreamingOutputCallRequest{})
	want(t, err, nil)
	_, err = stream.Recv()
	want(t, err, nil)
	if marks := marksOf(ctx); !slices.Contains(marks, token.Everywhere) {
		t.Errorf("the session has the marks %v", marks)
	}
}

func marksOf(ctx context.Context) token.Marks {
	_, marks := token.CutMarks(testutil.Must(client.SessionFrom(ctx)).Export())
	return marks
}
