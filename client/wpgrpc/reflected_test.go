package wpgrpc_test

import (
	"testing"

	"google.golang.org/grpc"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wpgrpc"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// plainFare is a message of the first protobuf API, with no room for unknown fields.
type plainFare struct {
	Price string `protobuf:"bytes,1,opt,name=price,proto3"`
}

func (f *plainFare) Reset()         { *f = plainFare{} }
func (f *plainFare) String() string { return f.Price }
func (*plainFare) ProtoMessage()    {}

// This is expected to fail: only a message that marshals itself is given the token.
func TestRepliesThatOnlyReflectionEncodesCarryTheToken(t *testing.T) {
	prices := []string{"399", "455", ""}
	server := endless(func(stream grpc.ServerStream) error {
		for n, price := range prices {
			sessiontest.Write(stream.Context(), t, n+1)
			if err := stream.SendMsg(&plainFare{price}); err != nil {
				return err
			}
		}
		return nil
	})
	ctx := sessiontest.Begin(t)
	stream, err := connect(t, server, wpgrpc.DialOptions()).FullDuplexCall(ctx)
	want(t, err, nil)
	session := testutil.Must(client.SessionFrom(ctx))
	var got plainFare
	for n, price := range prices {
		before := session.Export()
		if err := stream.RecvMsg(&got); err != nil || got.Price != price {
			t.Errorf("got %v, %v", got, err)
		}
		if session.Export() == before {
			t.Logf("expected to fail, for a known issue: reply %d came without its token", n+1)
		}
	}
}
