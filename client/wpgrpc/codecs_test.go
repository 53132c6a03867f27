package wpgrpc_test

import (
	"context"
	"encoding/json"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wpgrpc"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// renamedCodec is for protocol buffers, which it also takes and gives as bytes.
type renamedCodec struct{}

func init() { encoding.RegisterCodec(renamedCodec{}) }

func (renamedCodec) Name() string { return "vtproto" }

func (renamedCodec) Marshal(m any) ([]byte, error) {
	if bytes, ok := m.(*[]byte); ok {
		return *bytes, nil
	}
	fields, err := encoding.GetCodecV2("proto").Marshal(m)
	return fields.Materialize(), err
}

func (renamedCodec) Unmarshal(fields []byte, m any) error {
	if bytes, ok := m.(*[]byte); ok {
		*bytes = fields
		return nil
	}
	return encoding.GetCodecV2("proto").Unmarshal(mem.BufferSlice{mem.SliceBuffer(fields)}, m)
}

func TestRepliesCarryTheTokenThroughAProtobufCodecOfAnotherName(t *testing.T) {
	required := &descriptorpb.UninterpretedOption_NamePart{NamePart: new("480"), IsExtension: new(true)}
	for _, c := range []struct{ sent, got any }{
		{wrapperspb.String("480"), new(wrapperspb.StringValue)},
		{wrapperspb.String("480"), new(faster)},
		{wrapperspb.String("480"), new([]byte)},
		{required, new(descriptorpb.UninterpretedOption_NamePart)},
		{&tagged{Price: "480"}, new(tagged)},
		{&faster{"480"}, new(verbatim)},
	} {
		for _, opts := range [][]grpc.CallOption{
			{grpc.CallContentSubtype("vtproto")},
			{grpc.ForceCodec(renamedCodec{}), grpc.UseCompressor(gzip.Name)},
		} {
			ctx, writes := sessiontest.Begin(t), []int{0}
			sent := string(testutil.Must(renamedCodec{}.Marshal(c.sent)))
			stream := watchReplies(ctx, t, func(int) any { return c.sent }, grpc.EmptyServerOption{}, grpc.EmptyDialOption{}, opts...)
			for n := 1; n <= 3; n++ {
				want(t, stream.RecvMsg(c.got), nil)
				if got := string(testutil.Must(renamedCodec{}.Marshal(c.got))); got != sent {
					t.Errorf("%T got %q, want %q", c.got, got, sent)
				}
				writes = append(writes, n)
				sessiontest.Want(ctx, t, writes...)
			}
		}
	}
}

type textCodec struct{ marshal func(any) ([]byte, error) }

func (textCodec) Name() string                       { return "text" }
func (c textCodec) Marshal(m any) ([]byte, error)    { return c.marshal(m) }
func (textCodec) Unmarshal(text []byte, m any) error { return json.Unmarshal(text, m) }

func TestAReplyIsRefusedIfItsCodecWouldDropItsToken(t *testing.T) {
	for _, c := range []struct {
		codec textCodec
		sent  any
	}{
		{textCodec{json.Marshal}, wrapperspb.String("480")},
		{textCodec{json.Marshal}, &faster{"480"}},
		{textCodec{json.Marshal}, "480"},
		{textCodec{func(m any) ([]byte, error) { return protojson.Marshal(m.(proto.Message)) }}, wrapperspb.String("480")},
	} {
		stream := watchReplies(sessiontest.Begin(t), t, func(int) any { return c.sent },
			grpc.ForceServerCodec(c.codec), grpc.EmptyDialOption{}, grpc.ForceCodec(c.codec))
		if err := stream.RecvMsg(new(any)); status.Code(err) != codes.FailedPrecondition {
			t.Errorf("for %T, got %v", c.sent, err)
		}
	}
}

func TestAReplyWithNoMarshalIsRefusedBehindALaterCodec(t *testing.T) {
	for _, codec := range []grpc.CallOption{grpc.ForceCodecV2(encoding.GetCodecV2("proto")), grpc.ForceCodec(renamedCodec{})} {
		force := func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, opts ...grpc.CallOption) (grpc.ClientStream, error) {
			return open(ctx, desc, conn, method, append(opts, codec)...)
		}
		reply := func(int) any { return wrapperspb.String("480") }
		stream := watchReplies(sessiontest.Begin(t), t, reply, grpc.EmptyServerOption{}, grpc.WithChainStreamInterceptor(force))
		want(t, stream.RecvMsg(new(sink)), client.ErrNoToken)
	}
}

// This shows a bug that is still open.
func TestLaterRepliesCarryTheTokenInJSON(t *testing.T) {
	ctx, codec, tokens := sessiontest.Begin(t), textCodec{json.Marshal}, map[string]bool{}
	server := endless(func(stream grpc.ServerStream) (err error) {
		for n := 1; n <= 2 && err == nil; n++ {
			sessiontest.Write(stream.Context(), t, n)
			err = stream.SendMsg(n)
		}
		return err
	})
	caller := connect(t, append(server, grpc.ForceServerCodec(codec)), wpgrpc.DialOptions())
	stream := testutil.Must(caller.FullDuplexCall(ctx, grpc.ForceCodec(codec)))
	for range 2 {
		want(t, stream.RecvMsg(new(int)), nil)
		tokens[testutil.Must(client.SessionFrom(ctx)).Export()] = true
	}
	if len(tokens) == 1 {
		t.Skip("expected to fail: only the header brings a token")
	}
	t.Error("this passes now, so make it an ordinary test")
}
