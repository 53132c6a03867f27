package wpgrpc_test

import (
	"encoding/json"
	"testing"

	"google.golang.org/grpc"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/wpgrpc"
	"github.com/waypoint-cache/waypoint/client/wptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// textCodec has no room for a token, and panics at any type but its own.
type textCodec struct{}

func (textCodec) Name() string                       { return "text" }
func (textCodec) Marshal(m any) ([]byte, error)      { return json.Marshal(m.(string)) }
func (textCodec) Unmarshal(text []byte, m any) error { return json.Unmarshal(text, m.(*string)) }

func TestEachMessageOfAnyCodecBringsItsSendersWrites(t *testing.T) {
	cache, fares := wptest.New(t), []string{"480", "399", "455"}
	server := endless(func(stream grpc.ServerStream) error {
		ctx := stream.Context()
		want(t, stream.SendHeader(nil), nil)
		for _, fare := range fares {
			want(t, stream.RecvMsg(new(string)), nil)
			bid, _, _ := cache.Get(ctx, "bid")
			want(t, cache.Set(ctx, "fare", []byte(fare), 0), nil)
			want(t, stream.SendMsg(string(bid)), nil)
		}
		return nil
	})
	ctx := client.WithSession(t.Context(), client.NewSession())
	caller := connect(t, append(server, grpc.ForceServerCodec(textCodec{})), wpgrpc.DialOptions())
	stream := testutil.Must(caller.FullDuplexCall(ctx, grpc.ForceCodec(textCodec{})))
	for _, fare := range fares {
		var bid string
		want(t, cache.Set(ctx, "bid", []byte(fare), 0), nil)
		want(t, stream.SendMsg("next"), nil)
		want(t, stream.RecvMsg(&bid), nil)
		if got, _, err := cache.Get(ctx, "fare"); string(got) != fare || bid != fare {
			t.Errorf("the server read %q, and the caller %q (%v); want %s", bid, got, err, fare)
		}
	}
}
