// Package rollout checks the steps of docs/use/rollout.md on a real cluster. The Node.js and
// Python packages' own tests have theirs, and the page's recipe.
package rollout

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	pb "google.golang.org/grpc/interop/grpc_testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/wpgrpc"
	"github.com/waypoint-cache/waypoint/client/wphttp"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

type pricing struct {
	pb.UnimplementedTestServiceServer
	cache *client.Client
}

func (p pricing) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	fare, _, err := p.cache.Get(r.Context(), "fare")
	if err != nil {
		fare = []byte(err.Error())
	}
	_, _ = w.Write(fare)
}

func (p pricing) UnaryCall(ctx context.Context, _ *pb.SimpleRequest) (*pb.SimpleResponse, error) {
	fare, _, err := p.cache.Get(ctx, "fare")
	return &pb.SimpleResponse{Payload: &pb.Payload{Body: fare}}, err
}

func ask(t *testing.T, handler http.Handler, path string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	handler.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
	return w
}

func overGRPC(t *testing.T, service pricing) func() string {
	server := grpc.NewServer(wpgrpc.Options{AllowTokenless: true}.ServerOptions()...)
	pb.RegisterTestServiceServer(server, service)
	listener := testutil.Must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	go func() { _ = server.Serve(listener) }()
	conn := testutil.Must(grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials())))
	t.Cleanup(func() { _ = conn.Close(); server.Stop() })
	return func() string {
		reply, err := pb.NewTestServiceClient(conn).UnaryCall(t.Context(), new(pb.SimpleRequest))
		if err != nil {
			return err.Error()
		}
		return string(reply.GetPayload().GetBody())
	}
}

func TestCallsWithNoTokenAreFreshAndCounted(t *testing.T) {
	c := devtest.Start(t, devtest.Options{Regions: 2, NoRace: true})
	dial := func(node, name string) *client.Client {
		cache := testutil.Must(client.Dial(t.Context(), client.Options{Addrs: []string{c.Node(node).Addr}, Name: name, Timeout: time.Minute}))
		t.Cleanup(func() { _ = cache.Close() })
		return cache
	}
	east, service := dial("us-east-1", ""), pricing{cache: dial("us-west-1", "pricing")}
	hooks := wphttp.Options{Webhooks: []string{"/shop/paid"}}.Handler(service, "/shop/")
	lenient := wphttp.Options{AllowTokenless: true}.Handler(service, "/shop/")
	for name, read := range map[string]func() string{
		"a webhook":     func() string { return ask(t, hooks, "/shop/paid").Body.String() },
		"an old caller": func() string { return ask(t, lenient, "/fare").Body.String() },
		"gRPC":          overGRPC(t, service),
	} {
		for i := range 3 {
			ctx, fare := client.WithSession(t.Context(), client.NewSession()), fmt.Sprint(name, i)
			if err := cmp.Or(east.Sync(ctx), east.Set(ctx, "fare", []byte(fare), 0)); err != nil {
				t.Fatal(err)
			}
			if got := read(); got != fare {
				t.Errorf("got %q, want %q", got, fare)
			}
		}
	}
	if w := ask(t, hooks, "/fare"); w.Code != http.StatusBadRequest {
		t.Errorf("beside a webhook, a call with no token got %d", w.Code)
	}
	for path, isBrowser := range map[string]bool{"/shop/": true, "/fare": false} {
		if cookies := ask(t, lenient, path).Header().Values("Set-Cookie"); len(cookies) > 0 != isBrowser {
			t.Errorf("%s set the cookies %q", path, cookies)
		}
	}

	var metrics []byte
	for _, node := range []string{"us-west-1", "us-west-2", "us-west-3"} {
		request := testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+c.Node(node).HTTP+"/metrics", nil))
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		metrics = append(metrics, testutil.Must(io.ReadAll(response.Body))...)
		_ = response.Body.Close()
	}
	for _, kind := range []string{"started", "synced"} {
		if !regexp.MustCompile(`waypoint_sessions_` + kind + `_total{.*client="pricing".*} [1-9]`).Match(metrics) {
			t.Errorf("no metric counts pricing's %s sessions", kind)
		}
	}
	hosttest.Eventually(t, "status names both clients", func() bool {
		out, _ := exec.CommandContext(t.Context(), devtest.PlainBinary(t), "status", "--dir", c.Dir()).Output()
		return regexp.MustCompile(`Sessions started by:.* pricing \d+ \(\d+ synced\)`).Match(out) && strings.Contains(string(out), " rollout.test ")
	})
}

func TestATokenFromBehindACutLeavesAConnectionUsable(t *testing.T) {
	c, ctx := devtest.Start(t, devtest.Options{Regions: 2, NoRace: true}), t.Context()
	connect := func(node string) *redis.Client {
		stock := redis.NewClient(&redis.Options{Addr: c.Node(node).Addr, PoolSize: 1, ReadTimeout: time.Minute})
		t.Cleanup(func() { _ = stock.Close() })
		return stock
	}
	do := func(stock *redis.Client, command ...any) (reply string) {
		hosttest.Eventually(t, fmt.Sprint(command[0], " succeeds"), func() bool {
			var err error
			reply, err = stock.Do(ctx, command...).Text()
			return err == nil
		})
		return reply
	}
	east, west := connect("us-east-1"), connect("us-west-1")
	do(east, "SET", "fare", "480")
	do(west, "WP.TOKEN", do(east, "WP.TOKEN"))
	do(west, "SET", "seat", "12A") // a write waits until every shard has its past
	c.Fault("cut us-west")
	do(east, "SET", "fare", "399")
	token := do(east, "WP.TOKEN")
	if err := west.Do(ctx, "WP.TOKEN", token).Err(); !redis.HasErrorPrefix(err, "TRYAGAIN") && !redis.HasErrorPrefix(err, "BUSY") {
		t.Errorf("behind the cut, the token got %v", err)
	}
	if got := do(west, "GET", "fare"); got != "480" {
		t.Errorf("the connection's next task got %q", got)
	}
	c.Fault("heal")
	do(west, "WP.TOKEN", token)
	if got := do(west, "GET", "fare"); got != "399" {
		t.Errorf("after the cut, the token's task got %q", got)
	}
}
