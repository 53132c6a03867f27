package client_test

import (
	"context"
	"net"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// BenchmarkCalls measures the client alone: its server, on loopback in the same
// process, answers with canned replies.
func BenchmarkCalls(b *testing.B) {
	c, err := client.Dial(b.Context(), client.Options{Addrs: []string{cannedServer(b)}})
	must(b, err)
	defer c.Close()
	value := make([]byte, 100)
	for _, bench := range []struct {
		name string
		call func(context.Context) error
	}{
		{"Get", func(ctx context.Context) error { _, _, err := c.Get(ctx, "fare:1"); return err }},
		{"GetEach4", func(ctx context.Context) error { _, err := c.GetEach(ctx, "a", "b", "c", "d"); return err }},
		{"Set", func(ctx context.Context) error { return c.Set(ctx, "fare:1", value, 0) }},
	} {
		b.Run(bench.name, func(b *testing.B) {
			before := c.Stats()
			b.ReportAllocs()
			b.SetParallelism(64)
			b.RunParallel(func(pb *testing.PB) {
				ctx := client.WithSession(context.Background(), client.NewSession())
				for pb.Next() {
					if err := bench.call(ctx); err != nil {
						b.Error(err)
					}
				}
			})
			after := c.Stats()
			b.ReportMetric(float64(after.Commands-before.Commands)/float64(after.Flushes-before.Flushes), "commands/flush")
		})
	}
}

func cannedServer(b testing.TB) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(b, err)
	b.Cleanup(func() { _ = listener.Close() })
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go answerCanned(socket)
		}
	}()
	return listener.Addr().String()
}

func answerCanned(socket net.Conn) {
	defer socket.Close()
	tokens := []string{tokenAt(0, 1e15), tokenAt(1, 1e15), tokenAt(2, 1e15)}
	value := string(make([]byte, 100))
	var args [][]byte
	var out []byte
	for in, held, turn := make([]byte, 1<<20), 0, 0; ; {
		n, err := socket.Read(in[held:])
		if err != nil {
			return
		}
		rest := in[:held+n]
		for out = out[:0]; ; rest, turn = rest[n:], turn+1 {
			if args, n, _ = resp.ParseCommand(rest, args); n == 0 {
				break
			}
			switch token := tokens[turn%len(tokens)]; string(args[0]) {
			case "WP.GET", "WP.ROWS":
				out = resp.AppendCommand(out, token, value)
			case "WP.EACH":
				out = resp.AppendCommand(out, token, value, value, value, value)
			case "TIME":
				out = resp.AppendCommand(out, "1", "0")
			case "PING":
				out = resp.AppendSimple(out, "PONG")
			default:
				out = resp.AppendBulk(out, token)
			}
		}
		held = copy(in, rest)
		if _, err := socket.Write(out); err != nil {
			return
		}
	}
}
