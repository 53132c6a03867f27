package wpgrpc_test

import (
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wpgrpc"
)

// fare is a message of the first protobuf API, with no room for unknown fields. Its
// field is of a custom type, as in gogo, which only its own methods can encode.
type fare struct {
	Price amount `protobuf:"bytes,1,opt,name=price,proto3,customtype=amount"`
}

type amount struct{ text string }

func (f *fare) Reset()         { *f = fare{} }
func (f *fare) String() string { return f.Price.text }
func (*fare) ProtoMessage()    {}

func (f *fare) encode() ([]byte, error) { return proto.Marshal(wrapperspb.String(f.Price.text)) }

func (f *fare) decode(fields []byte) error {
	var price wrapperspb.StringValue
	err := proto.Unmarshal(fields, &price)
	f.Price.text += price.GetValue() // generated code merges
	return err
}

type fastFare struct{ fare }

func (f *fastFare) Marshal() ([]byte, error)      { return f.encode() }
func (f *fastFare) Unmarshal(fields []byte) error { return f.decode(fields) }

func (f *fare) XXX_Size() int                            { return 0 }                //nolint:revive // as generated
func (f *fare) XXX_Marshal([]byte, bool) ([]byte, error) { return f.encode() }       //nolint:revive // as generated
func (f *fare) XXX_Unmarshal(fields []byte) error        { return f.decode(fields) } //nolint:revive // as generated

func TestRepliesOfTheFirstProtobufAPICarryTheToken(t *testing.T) {
	t.Run("with marshalers", func(t *testing.T) { carriesTheToken(t, func(f *fastFare) any { return f }) })
	t.Run("without", func(t *testing.T) { carriesTheToken(t, func(f *fastFare) any { return &f.fare }) })
}

func carriesTheToken(t *testing.T, message func(*fastFare) any) {
	prices := []string{"399", "455", ""}
	server := endless(func(stream grpc.ServerStream) error {
		want(t, stream.SendHeader(nil), nil) // so every reply is wrapped, and needs no codec of gogo's
		for n, price := range prices {
			sessiontest.Write(stream.Context(), t, n+1)
			if err := stream.SendMsg(message(&fastFare{fare{amount{price}}})); err != nil {
				return err
			}
		}
		return nil
	})
	ctx, writes := sessiontest.Begin(t), []int{0}
	stream, err := connect(t, server, wpgrpc.DialOptions()).FullDuplexCall(ctx)
	want(t, err, nil)
	var got fastFare
	for n, price := range prices {
		if err := stream.RecvMsg(message(&got)); err != nil || got.Price.text != price {
			t.Errorf("got %v, %v", got, err)
		}
		writes = append(writes, n+1)
		sessiontest.Want(ctx, t, writes...)
	}
}
