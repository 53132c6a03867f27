package wpgrpc_test

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/status"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wpgrpc"
)

type service struct {
	pb.UnimplementedTestServiceServer
	t *testing.T
}

func (service) EmptyCall(context.Context, *pb.Empty) (*pb.Empty, error) { return &pb.Empty{}, nil }

func (s service) UnaryCall(ctx context.Context, _ *pb.SimpleRequest) (*pb.SimpleResponse, error) {
	sessiontest.Want(ctx, s.t, 0)
	sessiontest.Write(ctx, s.t, 1)
	return nil, status.Error(codes.Aborted, "failed after writing")
}

func (s service) StreamingOutputCall(_ *pb.StreamingOutputCallRequest, stream pb.TestService_StreamingOutputCallServer) error {
	sessiontest.Want(stream.Context(), s.t, 0, 1)
	defer sessiontest.Write(stream.Context(), s.t, 2)
	return stream.Send(&pb.StreamingOutputCallResponse{})
}

func (s service) StreamingInputCall(stream pb.TestService_StreamingInputCallServer) error {
	defer sessiontest.Write(stream.Context(), s.t, 3)
	return stream.SendAndClose(&pb.StreamingInputCallResponse{})
}

func connect(t *testing.T, serverOpts []grpc.ServerOption, dialOpts []grpc.DialOption) pb.TestServiceClient {
	return pb.NewTestServiceClient(dial(t, serverOpts, dialOpts))
}

func dial(t *testing.T, serverOpts []grpc.ServerOption, dialOpts []grpc.DialOption) *grpc.ClientConn {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	want(t, err, nil)
	server := grpc.NewServer(serverOpts...)
	pb.RegisterTestServiceServer(server, service{t: t})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	conn, err := grpc.NewClient(listener.Addr().String(), append(dialOpts, grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	want(t, err, nil)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func want(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got error %v, want %v", err, want)
	}
}

func TestTokenGoesAndComesBack(t *testing.T) {
	ctx, c := sessiontest.Begin(t), connect(t, wpgrpc.ServerOptions(), wpgrpc.DialOptions())
	_, err := c.UnaryCall(ctx, &pb.SimpleRequest{})
	want(t, err, status.Error(codes.Aborted, "failed after writing"))

	down, err := c.StreamingOutputCall(ctx, &pb.StreamingOutputCallRequest{})
	for err == nil {
		_, err = down.Recv()
	}
	want(t, err, io.EOF)

	up, err := c.StreamingInputCall(ctx)
	want(t, err, nil)
	_, err = up.CloseAndRecv()
	want(t, err, nil)
	sessiontest.Want(ctx, t, 0, 1, 2, 3)
}

func TestOnlyEntryPointsGoWithoutAToken(t *testing.T) {
	for entry, code := range map[string]codes.Code{
		"/grpc.testing.TestService/EmptyCall": codes.OK,
		"/grpc.testing.TestService/":          codes.OK,
		"/grpc.testing.TestService/Empty":     codes.InvalidArgument,
	} {
		if _, err := connect(t, wpgrpc.ServerOptions(entry), nil).EmptyCall(t.Context(), &pb.Empty{}); status.Code(err) != code {
			t.Errorf("with entry point %s: %v", entry, err)
		}
	}
}

func TestCallerNoticesADroppedToken(t *testing.T) {
	c := connect(t, nil, wpgrpc.DialOptions())
	_, err := c.EmptyCall(t.Context(), &pb.Empty{})
	want(t, err, client.ErrNoSession)
	_, err = c.EmptyCall(sessiontest.Begin(t), &pb.Empty{})
	want(t, err, client.ErrNoToken)
}
