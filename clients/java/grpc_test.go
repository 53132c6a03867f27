package java

import (
	"bufio"
	"errors"
	"net"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/wpgrpc"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// text is a codec whose messages are *string.
type text struct{}

func (text) Name() string                        { return "proto" }
func (text) Marshal(message any) ([]byte, error) { return []byte(*message.(*string)), nil }
func (text) Unmarshal(data []byte, message any) error {
	*message.(*string) = string(data)
	return nil
}

// callThroughJava has Go in the east call Java in the west, which reads a stream from Go in the east.
func callThroughJava(t *testing.T, java devtest.Java, cluster *devtest.Cluster) {
	east, listener := cluster.Client("us-east-1"), testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	discount := func(_ any, stream grpc.ServerStream) error {
		var key string
		return errors.Join(stream.RecvMsg(&key), stream.SendMsg(new("first")), east.Set(stream.Context(), key, []byte("399"), 0), stream.SendMsg(new("last")))
	}
	pricing := grpc.NewServer(append(wpgrpc.ServerOptions(), grpc.ForceServerCodec(text{}), grpc.UnknownServiceHandler(discount))...)
	go func() { _ = pricing.Serve(listener) }()
	defer pricing.Stop()

	quotes := java.Compile(t, "io.github.waypointcache.grpc.Quotes", cluster.Node("us-west-1").Addr, strconv.Itoa(listener.Addr().(*net.TCPAddr).Port))
	quotes.Stderr = t.Output()
	in, out := testutil.Must(quotes.StdinPipe()), testutil.Must(quotes.StdoutPipe())
	if err := quotes.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = in.Close(), quotes.Wait() }()
	port := strings.TrimSpace(testutil.Must(bufio.NewReader(out).ReadString('\n')))
	conn := testutil.Must(grpc.NewClient("127.0.0.1:"+port, append(wpgrpc.DialOptions(), grpc.WithTransportCredentials(insecure.NewCredentials()))...))
	defer conn.Close()

	for i := range 5 {
		ctx, key, seen := client.WithSession(t.Context(), client.NewSession()), "fare:grpc:"+strconv.Itoa(i), ""
		err := errors.Join(east.Set(ctx, key, []byte("480"), 0), conn.Invoke(ctx, "/shop.Quotes/Quote", &key, &seen, grpc.ForceCodec(text{})))
		last, _, errLast := east.Get(ctx, key)
		if err = errors.Join(err, errLast); err != nil || seen != "480 399" || string(last) != "quoted" {
			t.Errorf("Java saw %q, and its caller then %q (%v)", seen, last, err)
		}
	}
}
