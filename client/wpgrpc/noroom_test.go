package wpgrpc_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wpgrpc"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// faster is a message as gogofaster generates it.
type faster struct{ price string }

func (m *faster) Reset()                   { *m = faster{} }
func (m *faster) String() string           { return m.price }
func (*faster) ProtoMessage()              {}
func (m *faster) Marshal() ([]byte, error) { return proto.Marshal(wrapperspb.String(m.price)) }

func (m *faster) Unmarshal(fields []byte) error {
	var price wrapperspb.StringValue
	err := proto.Unmarshal(fields, &price)
	m.price = price.GetValue()
	return err
}

// fasterCodec panics at any other type.
type fasterCodec struct{}

func (fasterCodec) Name() string                         { return "proto" }
func (fasterCodec) Marshal(m any) ([]byte, error)        { return m.(*faster).Marshal() }
func (fasterCodec) Unmarshal(fields []byte, m any) error { return m.(*faster).Unmarshal(fields) }

// watchPrices opens a stream whose server sends its header, and then writes before each of three replies.
func watchPrices(ctx context.Context, t *testing.T, serverOpt grpc.ServerOption, callOpts ...grpc.CallOption) grpc.ClientStream {
	return watchReplies(ctx, t, func(n int) any { return &faster{fmt.Sprint(n)} }, serverOpt, grpc.EmptyDialOption{}, callOpts...)
}

func watchReplies(ctx context.Context, t *testing.T, reply func(n int) any, serverOpt grpc.ServerOption, dialOpt grpc.DialOption, callOpts ...grpc.CallOption) grpc.ClientStream {
	desc := grpc.StreamDesc{StreamName: "Watch", ServerStreams: true, Handler: func(_ any, stream grpc.ServerStream) error {
		err := stream.SendHeader(nil)
		for n := 1; n <= 3 && err == nil; n++ {
			sessiontest.Write(stream.Context(), t, n)
			err = stream.SendMsg(reply(n))
		}
		if err == nil {
			<-stream.Context().Done()
		}
		return err
	}}
	listener := testutil.Must(new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0"))
	server := grpc.NewServer(append(wpgrpc.ServerOptions(), serverOpt)...)
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "Fares", Streams: []grpc.StreamDesc{desc}}, nil)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	conn := testutil.Must(grpc.NewClient(listener.Addr().String(), append(wpgrpc.DialOptions(), dialOpt, grpc.WithTransportCredentials(insecure.NewCredentials()))...))
	t.Cleanup(func() { _ = conn.Close() })
	return testutil.Must(conn.NewStream(ctx, &desc, "/Fares/Watch", callOpts...))
}

func TestRepliesThatMarshalThemselvesCarryTheTokenWithNoRoomForIt(t *testing.T) {
	for _, opt := range []grpc.CallOption{grpc.EmptyCallOption{}, grpc.CallContentSubtype("proto"), grpc.ForceCodec(fasterCodec{})} {
		ctx, writes := sessiontest.Begin(t), []int{0}
		stream := watchPrices(ctx, t, grpc.EmptyServerOption{}, opt)
		for n := 1; n <= 3; n++ {
			var got faster
			if err := stream.RecvMsg(&got); err != nil || got.price != fmt.Sprint(n) {
				t.Fatalf("with %T, got %q, %v", opt, got.price, err)
			}
			writes = append(writes, n)
			sessiontest.Want(ctx, t, writes...)
		}
	}
}

// masking goes by the type of each reply.
type masking struct{ grpc.ServerStream }

func (s masking) SendMsg(message any) error { return s.ServerStream.SendMsg(message.(*faster)) }

func TestAReplyIsRefusedRatherThanGivenAnotherTypeWhereThatShows(t *testing.T) {
	mask := func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, next grpc.StreamHandler) error {
		return next(service, masking{stream})
	}
	for _, opt := range []grpc.ServerOption{grpc.StreamInterceptor(mask), grpc.ForceServerCodec(fasterCodec{})} {
		if err := watchPrices(sessiontest.Begin(t), t, opt).RecvMsg(new(faster)); status.Code(err) != codes.FailedPrecondition {
			t.Errorf("got %v", err)
		}
	}
}

// verbatim passes its bytes through the default codec.
type verbatim struct{ bytes string }

func (m *verbatim) Reset()                   { *m = verbatim{} }
func (m *verbatim) String() string           { return m.bytes }
func (*verbatim) ProtoMessage()              {}
func (m *verbatim) Marshal() ([]byte, error) { return []byte(m.bytes), nil }

func (m *verbatim) Unmarshal(bytes []byte) error {
	m.bytes = string(bytes)
	return nil
}

func TestAReplyThatKeepsItsBytesHasNoTokenAmongThem(t *testing.T) {
	for _, opt := range []grpc.CallOption{grpc.EmptyCallOption{}, grpc.ForceCodec(verbatimCodec{})} {
		for _, sent := range []string{"", "no fields", string(testutil.Must(proto.Marshal(wrapperspb.String("480"))))} {
			reply := func(int) any { return &verbatim{sent} }
			stream := watchReplies(sessiontest.Begin(t), t, reply, grpc.EmptyServerOption{}, grpc.EmptyDialOption{}, opt)
			var got verbatim
			err := stream.RecvMsg(&got)
			if sent == "no fields" && status.Code(err) == codes.FailedPrecondition {
				continue // nothing can carry its token
			}
			if err != nil || got.bytes != sent {
				t.Errorf("with %T, got %q, %v; want %q", opt, got.bytes, err, sent)
			}
		}
	}
}

type verbatimCodec struct{ fasterCodec }

func (verbatimCodec) Unmarshal(bytes []byte, m any) error { return m.(*verbatim).Unmarshal(bytes) }

func TestAReplyIsRefusedIfALaterInterceptorsCodecWouldDropItsToken(t *testing.T) {
	force := func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, opts ...grpc.CallOption) (grpc.ClientStream, error) {
		return open(ctx, desc, conn, method, append(opts, grpc.ForceCodec(fasterCodec{}))...)
	}
	earlier, later := grpc.WithStreamInterceptor(force), grpc.WithChainStreamInterceptor(force)
	for opt, want := range map[grpc.DialOption]error{earlier: nil, later: client.ErrNoToken} {
		stream := watchReplies(sessiontest.Begin(t), t, func(int) any { return &faster{"480"} }, grpc.EmptyServerOption{}, opt)
		if err := stream.RecvMsg(new(faster)); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

// sink only receives, and so has no Marshal.
type sink struct{ bytes string }

func (m *sink) Reset()         { *m = sink{} }
func (m *sink) String() string { return m.bytes }
func (*sink) ProtoMessage()    {}

func (m *sink) Unmarshal(bytes []byte) error { return (*verbatim)(m).Unmarshal(bytes) }

func TestAReplyThatCannotMarshalItselfHasItsTokenTaken(t *testing.T) {
	ctx, sent := sessiontest.Begin(t), &faster{"480"}
	stream := watchReplies(ctx, t, func(int) any { return sent }, grpc.EmptyServerOption{}, grpc.EmptyDialOption{})
	var got sink
	if err := stream.RecvMsg(&got); err != nil || got.bytes != string(testutil.Must(sent.Marshal())) {
		t.Errorf("got %q, %v", got.bytes, err)
	}
	sessiontest.Want(ctx, t, 0, 1)
}
