package wpgrpc_test

import (
	"context"
	"io"
	"strings"
	"testing"

	"google.golang.org/grpc"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/metadata"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wpgrpc"
	"github.com/waypoint-cache/waypoint/client/wptest"
)

// listening returns a server's options, and the tokens that each call brings it.
func listening() ([]grpc.ServerOption, chan string) {
	heard := make(chan string, 1)
	return append(around(func(ctx context.Context, next func() error) error {
		heard <- strings.Join(metadata.ValueFromIncomingContext(ctx, client.Header), ".")
		return next()
	}), wpgrpc.ServerOptions()...), heard
}

func TestForwardedMetadataHasTheLatestTokenOrAMark(t *testing.T) {
	options, heard := listening()
	carrying, bare := connect(t, options, wpgrpc.DialOptions()), connect(t, options, nil)
	gateway := append(wpgrpc.ServerOptions(), around(func(ctx context.Context, next func() error) error {
		sessiontest.Write(ctx, t, 1)
		incoming, _ := metadata.FromIncomingContext(ctx)
		ctx = metadata.NewOutgoingContext(ctx, incoming)
		session, _ := client.SessionFrom(ctx)
		if _, err := carrying.EmptyCall(ctx, &pb.Empty{}); err != nil || <-heard != session.Export() {
			t.Errorf("with DialOptions, it did not send just the session's token (%v)", err)
		}
		if _, err := bare.EmptyCall(ctx, &pb.Empty{}); err != nil || !strings.HasSuffix(<-heard, client.CopyMark) {
			t.Errorf("without them, it sent no mark (%v)", err)
		}
		return next()
	})...)
	_, err := connect(t, gateway, wpgrpc.DialOptions()).EmptyCall(sessiontest.Begin(t), &pb.Empty{})
	want(t, err, nil)
}

func TestUploadKeepsItsMarkPastAnInterceptor(t *testing.T) {
	wptest.New(t)
	options, heard := listening()
	signIn := func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, opts ...grpc.CallOption) (grpc.ClientStream, error) {
		return open(metadata.NewOutgoingContext(ctx, metadata.Pairs("user", "pricing")), desc, conn, method, opts...)
	}
	c := connect(t, options, append(wpgrpc.DialOptions(), grpc.WithChainStreamInterceptor(signIn)))
	up, err := c.StreamingInputCall(client.WithSession(t.Context(), client.NewSession()))
	want(t, err, nil)
	_, err = up.CloseAndRecv()
	want(t, err, nil)
	if token := <-heard; !strings.Contains(token, ".open-") {
		t.Errorf("sent %q", token)
	}
}

// A proxy or a tool that knows no method's kind takes each for a stream, and has the reply before the trailer.
func TestAUnaryReplyThatIsReadAsAStreamComesWithItsToken(t *testing.T) {
	writes := append(wpgrpc.ServerOptions(), around(func(ctx context.Context, next func() error) error {
		sessiontest.Write(ctx, t, 1)
		return next()
	})...)
	ctx := sessiontest.Begin(t)
	stream, err := dial(t, writes, wpgrpc.DialOptions()).NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, pb.TestService_EmptyCall_FullMethodName)
	want(t, err, nil)
	want(t, stream.SendMsg(&pb.Empty{}), nil)
	want(t, stream.RecvMsg(&pb.Empty{}), nil)
	sessiontest.Want(ctx, t, 0, 1)
	want(t, stream.RecvMsg(&pb.Empty{}), io.EOF)
}
