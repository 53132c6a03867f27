package wpgrpc_test

import (
	"testing"

	"google.golang.org/grpc"

	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wpgrpc"
)

// fare is a message of the first protobuf API, with no room for unknown fields.
type fare struct {
	Price string `protobuf:"bytes,1,opt,name=price,proto3"`
}

func (f *fare) Reset()         { *f = fare{} }
func (f *fare) String() string { return f.Price }
func (*fare) ProtoMessage()    {}

func TestRepliesOfTheFirstProtobufAPICarryTheToken(t *testing.T) {
	prices := []string{"399", "455", ""}
	server := endless(func(stream grpc.ServerStream) error {
		for n, price := range prices {
			sessiontest.Write(stream.Context(), t, n+1)
			if err := stream.SendMsg(&fare{price}); err != nil {
				return err
			}
		}
		return nil
	})
	ctx, writes := sessiontest.Begin(t), []int{0}
	stream, err := connect(t, server, wpgrpc.DialOptions()).FullDuplexCall(ctx)
	want(t, err, nil)
	var got fare
	for n, price := range prices {
		if err := stream.RecvMsg(&got); err != nil || got.Price != price {
			t.Errorf("got %v, %v", got, err)
		}
		writes = append(writes, n+1)
		sessiontest.Want(ctx, t, writes...)
	}
}
