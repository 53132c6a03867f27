package compat

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
)

// Each client writes keys over all shards and reads them back, uses TTLs and
// deletes, and carries a token, first in plain and then in cluster mode.
type check func(t *testing.T, addr string)

var checks = map[string]check{
	"go-redis":        goRedis,
	"rueidis":         rueidisClient,
	"redis-cli":       redisCLI,
	"redis-benchmark": redisBenchmark,
	"redis-py":        redisPy,
}

func TestStockClients(t *testing.T) {
	// Most of these clients give up at a TRYAGAIN, so the nodes run at full speed.
	addr := devtest.Start(t, devtest.Options{Nodes: 7, NoRace: true}).Node("us-east-1").Addr
	for name, check := range checks {
		t.Run(name, func(t *testing.T) { check(t, addr) })
	}
}

// expecter returns a function that checks a result against want.
func expecter(t *testing.T) func(want any) func(got any, err error) {
	return func(want any) func(any, error) {
		return func(got any, err error) {
			t.Helper()
			if err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
				t.Fatalf("got %v, %v; want %v", got, err, want)
			}
		}
	}
}

func goRedis(t *testing.T, addr string) {
	ctx, want := t.Context(), expecter(t)
	for mode, c := range []redis.UniversalClient{
		redis.NewClient(&redis.Options{Addr: addr}),
		redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{addr}}),
	} {
		defer c.Close()
		var keys, scanned []string
		for i := range 30 {
			key := fmt.Sprint("go-redis", mode, ":", i)
			want("OK")(c.Set(ctx, key, i, time.Hour).Result())
			want(i)(c.Get(ctx, key).Result())
			keys = append(keys, key)
		}
		ttl, err := c.TTL(ctx, keys[0]).Result()
		want(time.Hour)(ttl.Round(time.Minute), err)
		for cursor, more := uint64(0), true; more; more = cursor != 0 {
			var page []string
			page, cursor, err = c.Scan(ctx, cursor, fmt.Sprint("go-redis", mode, ":*"), 0).Result()
			scanned = append(scanned, page...)
			want(nil)(nil, err)
		}
		want(slices.Sorted(slices.Values(keys)))(slices.Compact(slices.Sorted(slices.Values(scanned))), nil)
		pipe := c.Pipeline()
		deleted, missing := pipe.Unlink(ctx, keys[0]), pipe.Get(ctx, keys[0])
		_, err = pipe.Exec(ctx)
		want(1)(deleted.Result())
		want(true)(errors.Is(err, redis.Nil) && errors.Is(missing.Err(), redis.Nil), nil)

		hold := keys[1] + ":hold" // a new session's write would be concurrent with the plain one
		token, err := c.Do(ctx, "WP.SET", hold, "held", "new", "ID", "*").Text()
		want(true)(token != "", err)
		// The plain delete above is in no token's past, so the session makes its own.
		token, err = c.Do(ctx, "WP.DEL", keys[2], token, "ID", "*").Text()
		want(true)(token != "", err)
		reply, err := c.Do(ctx, "WP.MGET", hold, keys[2], token).Slice()
		want(3)(len(reply), err)
		want("[held <nil>]")(reply[1:], nil)
	}
}

func rueidisClient(t *testing.T, addr string) {
	ctx, want := t.Context(), expecter(t)
	for _, mode := range []rueidis.ClientMode{rueidis.ClientModeStandalone, rueidis.ClientModeCluster} {
		c, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{addr}, ForceSingleClient: mode == rueidis.ClientModeStandalone})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		want(mode)(c.Mode(), nil)
		var key string
		for i := range 30 {
			key = fmt.Sprint("rueidis", mode, i)
			want("OK")(c.Do(ctx, c.B().Setex().Key(key).Seconds(3600).Value(key).Build()).ToString())
			want(key)(c.Do(ctx, c.B().Get().Key(key).Build()).ToString())
		}
		want(key)(c.DoCache(ctx, c.B().Get().Key(key).Cache(), time.Hour).ToString())
		want(1)(c.Do(ctx, c.B().Del().Key(key).Build()).AsInt64())
		key += ":hold" // a new session's write would be concurrent with that delete
		token, err := c.Do(ctx, c.B().Arbitrary("WP.SET").Keys(key).Args("held", "new", "ID", "*").Build()).ToString()
		want(true)(token != "", err)
		reply, err := c.Do(ctx, c.B().Arbitrary("WP.GET").Keys(key).Args(token).Build()).AsStrSlice()
		want(2)(len(reply), err)
		want("held")(reply[1], nil)
	}
}

// run returns a program's output, and fails the test if the program does.
func run(t *testing.T, program string, args ...string) string {
	t.Helper()
	out, err := exec.CommandContext(t.Context(), devtest.Program(t, program), args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s", program, args, err, out)
	}
	return strings.TrimSpace(string(out))
}

func hostAndPort(addr string) []string {
	host, port, _ := net.SplitHostPort(addr)
	return []string{"-h", host, "-p", port}
}

func redisCLI(t *testing.T, addr string) {
	want := expecter(t)
	for _, mode := range []string{"-2", "-3", "-c"} {
		cli := func(args ...string) string {
			return run(t, "redis-cli", slices.Concat(hostAndPort(addr), []string{mode}, args)...)
		}
		want("OK")(cli("SET", "cli"+mode, "fare"), nil)
		want("fare")(cli("GET", "cli"+mode), nil)
		want("cli"+mode)(cli("--scan", "--pattern", "cli"+mode), nil)
		token := cli("WP.DEL", "cli"+mode, "new", "ID", "*")
		reply := cli("WP.GET", "cli"+mode, token)
		want(1)(len(strings.Fields(reply)), nil)
		want(0)(cli("EXISTS", "cli"+mode), nil)
	}
}

func redisBenchmark(t *testing.T, addr string) {
	for _, mode := range [][]string{nil, {"-P", "16"}, {"--cluster"}} {
		out := run(t, "redis-benchmark", slices.Concat(hostAndPort(addr), []string{"-t", "set,get", "-n", "1000", "-q"}, mode)...)
		if lower := strings.ToLower(out); strings.Count(out, "requests per second") != 2 || strings.Contains(lower, "error") || strings.Contains(lower, "warning") {
			t.Errorf("with %q:\n%s", mode, out)
		}
	}
}

func redisPy(t *testing.T, addr string) {
	expecter(t)("ok")(run(t, debianPython(t), "clients/redis_py.py", addr), nil)
}

// debianPython returns the interpreter that Debian's redis-py is for, whichever is first on PATH.
func debianPython(t *testing.T) string {
	const python = "/usr/bin/python3"
	if err := exec.CommandContext(t.Context(), python, "-c", "import redis").Run(); err != nil && os.Getenv("CI") != "true" {
		t.Skip("python3-redis is not installed")
	}
	return python
}
