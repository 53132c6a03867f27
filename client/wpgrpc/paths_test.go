package wpgrpc_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/status"

	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wpgrpc"
)

// around returns options that run f around every handler, unary or streaming.
func around(f func(ctx context.Context, next func() error) error) []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (response any, err error) {
			err = f(ctx, func() error {
				response, err = next(ctx, request)
				return err
			})
			return response, err
		}),
		grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, next grpc.StreamHandler) error {
			return f(stream.Context(), func() error { return next(service, stream) })
		}),
	}
}

// eachKind makes a unary call and a streaming one, each to a server of its own.
func eachKind(t *testing.T, server func() []grpc.ServerOption, dial []grpc.DialOption, code codes.Code, writes ...int) {
	for name, call := range map[string]func(context.Context, pb.TestServiceClient) error{
		"unary": func(ctx context.Context, c pb.TestServiceClient) error {
			_, err := c.EmptyCall(ctx, &pb.Empty{})
			return err
		},
		"stream": func(ctx context.Context, c pb.TestServiceClient) error {
			stream, err := c.FullDuplexCall(ctx)
			if err == nil {
				_, err = stream.Recv()
			}
			if status.Code(err) == codes.Unimplemented { // it reached the handler
				return nil
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			ctx := sessiontest.Begin(t)
			if err := call(ctx, connect(t, server(), append(wpgrpc.DialOptions(), dial...))); status.Code(err) != code {
				t.Errorf("got %v, want %v", err, code)
			}
			sessiontest.Want(ctx, t, writes...)
		})
	}
}

func TestRetriesOfGRPCItselfCarryTheToken(t *testing.T) {
	policy := grpc.WithDefaultServiceConfig(`{"methodConfig": [{"name": [{}], "retryPolicy": {"maxAttempts": 2,
		"initialBackoff": "0.001s", "maxBackoff": "0.001s", "backoffMultiplier": 1, "retryableStatusCodes": ["UNAVAILABLE"]}}]}`)
	eachKind(t, func() []grpc.ServerOption {
		var tried atomic.Bool
		return append(wpgrpc.ServerOptions(), around(func(ctx context.Context, next func() error) error {
			if !tried.Swap(true) {
				sessiontest.Write(ctx, t, 1)
				return status.Error(codes.Unavailable, "after writing")
			}
			sessiontest.Want(ctx, t, 0, 1)
			sessiontest.Write(ctx, t, 2)
			return next()
		})...)
	}, []grpc.DialOption{policy}, codes.OK, 0, 1, 2)
}

func TestRecoveredPanicCarriesTheToken(t *testing.T) {
	recovery := around(func(_ context.Context, next func() error) (err error) {
		defer func() { err = status.Errorf(codes.Internal, "%v", recover()) }()
		return next()
	})
	panics := around(func(ctx context.Context, _ func() error) error {
		sessiontest.Write(ctx, t, 1)
		panic("after writing")
	})
	eachKind(t, func() []grpc.ServerOption { return slices.Concat(recovery, wpgrpc.ServerOptions(), panics) }, nil, codes.Internal, 0, 1)
}

func TestNestedInterceptorsShareOneSession(t *testing.T) {
	outer := around(func(ctx context.Context, next func() error) error {
		sessiontest.Write(ctx, t, 1)
		defer sessiontest.Want(ctx, t, 0, 1, 2)
		return next()
	})
	inner := around(func(ctx context.Context, next func() error) error {
		sessiontest.Want(ctx, t, 0, 1)
		sessiontest.Write(ctx, t, 2)
		return next()
	})
	eachKind(t, func() []grpc.ServerOption {
		return slices.Concat(wpgrpc.ServerOptions(), outer, wpgrpc.ServerOptions(), inner)
	}, nil, codes.OK, 0, 1, 2)
}

func TestFirstMessageOfAStreamCarriesTheToken(t *testing.T) {
	endless := grpc.ChainStreamInterceptor(func(_ any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, _ grpc.StreamHandler) error {
		sessiontest.Write(stream.Context(), t, 1)
		err := stream.SendMsg(&pb.StreamingOutputCallResponse{})
		<-stream.Context().Done()
		return err
	})
	ctx := sessiontest.Begin(t)
	stream, err := connect(t, append(wpgrpc.ServerOptions(), endless), wpgrpc.DialOptions()).FullDuplexCall(ctx)
	want(t, err, nil)
	_, err = stream.Recv()
	want(t, err, nil)
	sessiontest.Want(ctx, t, 0, 1)
}
