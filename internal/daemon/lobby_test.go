package daemon

import (
	"bufio"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestHealthChecksGetPastACrowd(t *testing.T) {
	d := &daemon{log: slog.New(slog.DiscardHandler), web: endpoint{Listener: testutil.Must(net.Listen("tcp", "127.0.0.1:0"))}}
	begun, finish := make(chan struct{}), make(chan struct{})
	d.mux.HandleFunc("/healthz", func(http.ResponseWriter, *http.Request) {})
	d.mux.HandleFunc("/slow", func(http.ResponseWriter, *http.Request) {
		begun <- struct{}{}
		<-finish
	})
	defer d.serveHTTP().Close()
	send := func(text string) net.Conn {
		c := testutil.Must(net.Dial("tcp", d.web.Addr().String()))
		t.Cleanup(func() { c.Close() })
		testutil.Must(fmt.Fprint(c, text))
		return c
	}
	get := func(path string) net.Conn { return send("GET " + path + " HTTP/1.1\r\nHost: localhost:1\r\n\r\n") }
	expect := func(c net.Conn, want int) {
		t.Helper()
		_ = c.SetDeadline(time.Now().Add(5 * time.Second)) // before any of the crowd times out
		reply, err := http.ReadResponse(bufio.NewReader(c), nil)
		if err != nil || reply.StatusCode != want {
			t.Fatalf("got %v, %v; want status %d", reply, err, want)
		}
		reply.Body.Close()
	}

	var slow []net.Conn
	for range maxHTTPRequests {
		slow = append(slow, get("/slow"))
		<-begun
	}
	expect(get("/slow"), http.StatusServiceUnavailable)
	for _, text := range []string{"", "GET /hea", "POST /healthz HTTP/1.1\r\nHost: localhost:1\r\nContent-Length: 9\r\n\r\n"} {
		for range maxHTTPConnections {
			send(text)
		}
		expect(get("/healthz"), http.StatusOK)
	}
	d.lobby.mu.Lock()
	if open := len(d.lobby.waiting) + d.lobby.working; open > maxHTTPConnections {
		t.Errorf("%d connections are open", open)
	}
	d.lobby.mu.Unlock()
	close(finish)
	for _, c := range slow {
		expect(c, http.StatusOK)
	}
}
