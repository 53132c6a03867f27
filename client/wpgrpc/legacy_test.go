package wpgrpc_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wpgrpc"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// fare is a message of the first protobuf API. Its field is of a custom type, as in gogo,
// which only its own codec can encode.
type fare struct {
	Price            amount `protobuf:"bytes,1,opt,name=price,proto3,customtype=amount"`
	XXX_unrecognized []byte //nolint:revive // as generated
}

type amount struct{ text string }

func (f *fare) Reset()         { *f = fare{} }
func (f *fare) String() string { return f.Price.text + string(f.XXX_unrecognized) }
func (*fare) ProtoMessage()    {}

// fareCodec takes only its own type, and so sees what an interceptor nearer the wire would.
type fareCodec struct{}

func (fareCodec) Name() string { return "proto" }

func (fareCodec) Marshal(message any) ([]byte, error) {
	f, ok := message.(*fare)
	if !ok {
		return nil, fmt.Errorf("%T is no fare", message)
	}
	return f.Marshal()
}

func (fareCodec) Unmarshal(fields []byte, message any) error {
	f, ok := message.(*fare)
	if !ok {
		return fmt.Errorf("%T is no fare", message)
	}
	return f.Unmarshal(fields)
}

func (f *fare) Marshal() ([]byte, error) {
	fields, err := proto.Marshal(wrapperspb.String(f.Price.text))
	return slices.Concat(fields, f.XXX_unrecognized), err
}

func (f *fare) Unmarshal(fields []byte) error {
	var price wrapperspb.StringValue
	err := proto.Unmarshal(fields, &price)
	*f = fare{amount{price.GetValue()}, price.ProtoReflect().GetUnknown()}
	return err
}

// tagged has no methods that encode it.
type tagged struct {
	Price            string `protobuf:"bytes,1,opt,name=price,proto3"`
	XXX_unrecognized []byte //nolint:revive // as generated
}

func (m *tagged) Reset()         { *m = tagged{} }
func (m *tagged) String() string { return m.Price + string(m.XXX_unrecognized) }
func (*tagged) ProtoMessage()    {}

// tight has no room for unknown fields.
type tight struct {
	Price string `protobuf:"bytes,1,opt,name=price,proto3"`
}

func (m *tight) Reset()         { *m = tight{} }
func (m *tight) String() string { return m.Price }
func (*tight) ProtoMessage()    {}

// streamPrices has a server write before each reply, and calls received with the writes so far.
func streamPrices(ctx context.Context, t *testing.T, message func(price string) fmt.Stringer, received func(writes []int)) {
	prices := []string{"399", "455", ""}
	server, caller := endless(func(stream grpc.ServerStream) error {
		if _, noRoom := message("").(*tight); !noRoom { // its first reply would then be refused
			_ = stream.SendHeader(nil)
		}
		for n, price := range prices {
			sessiontest.Write(stream.Context(), t, n+1)
			reply := message(price)
			if err := stream.SendMsg(reply); err != nil {
				return err
			}
			if reply.String() != price {
				return fmt.Errorf("the handler's reply became %q", reply)
			}
		}
		return nil
	}), wpgrpc.DialOptions()
	got, writes := message(""), []int{0}
	if _, custom := got.(*fare); custom {
		server = append(server, grpc.ForceServerCodec(fareCodec{}))
		caller = append(caller, grpc.WithDefaultCallOptions(grpc.ForceCodec(fareCodec{})))
	}
	stream := testutil.Must(connect(t, server, caller).FullDuplexCall(ctx))
	for n, price := range prices {
		if err := stream.RecvMsg(got); err != nil || got.String() != price {
			t.Fatalf("got %q, %v", got, err)
		}
		writes = append(writes, n+1)
		received(writes)
	}
}

func TestRepliesOfTheFirstProtobufAPICarryTheToken(t *testing.T) {
	for name, message := range map[string]func(string) fmt.Stringer{
		"with a codec that goes by their type": func(price string) fmt.Stringer { return &fare{Price: amount{price}} },
		"with only tags":                       func(price string) fmt.Stringer { return &tagged{Price: price} },
	} {
		t.Run(name, func(t *testing.T) {
			ctx := sessiontest.Begin(t)
			streamPrices(ctx, t, message, func(writes []int) { sessiontest.Want(ctx, t, writes...) })
		})
	}
}

// This shows a bug that is still open.
func TestRepliesWithNoRoomForUnknownFieldsCarryTheToken(t *testing.T) {
	ctx, tokens := sessiontest.Begin(t), map[string]bool{}
	streamPrices(ctx, t, func(price string) fmt.Stringer { return &tight{price} }, func([]int) {
		tokens[testutil.Must(client.SessionFrom(ctx)).Export()] = true
	})
	if len(tokens) == 1 {
		t.Skip("expected to fail: only the header brings a token")
	}
	t.Error("this passes now, so make it an ordinary test")
}
