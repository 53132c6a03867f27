package wpgrpc_test

import (
	"context"
	"testing"

	"google.golang.org/grpc"
	pb "google.golang.org/grpc/interop/grpc_testing"

	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wpgrpc"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestACallersTokenDoesNotGrowWithRestarts(t *testing.T) {
	restarting := grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
		sessiontest.CallAfterRestart(ctx, t)
		return next(ctx, request)
	})
	ctx, c := sessiontest.Begin(t), connect(t, append(wpgrpc.ServerOptions(), restarting), wpgrpc.DialOptions())
	for range 40 {
		testutil.Must(c.EmptyCall(ctx, &pb.Empty{}))
		sessiontest.WantShort(ctx, t)
	}
}
