// Package wptest is a fake cache for unit tests. It needs no cluster and opens no port.
//
// The fake is as stale as Waypoint is allowed to be: a session sees a write only if
// its token covers it, or once Settle has been called. So code that drops a token
// reads the old value every time, where a real cluster would show it now and then.
package wptest

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Fake is a real Client, connected to a model of the cache in memory.
type Fake struct {
	*client.Client

	mu    sync.Mutex
	model model
	// changed is closed and replaced whenever a key may have changed.
	changed chan struct{}
}

// New returns an empty Fake, which is closed when the test ends.
func New(t testing.TB) *Fake {
	t.Helper()
	f := &Fake{changed: make(chan struct{}), model: model{
		pasts: map[string]past{}, delivered: map[string]past{}, receipts: map[[2]string]receipt{},
		scripts: clientsScripts(), began: stamp.Time(time.Now().UnixMilli()) * stamp.Millisecond,
	}}
	var err error
	f.Client, err = client.Dial(t.Context(), client.Options{Addrs: []string{"fake:0"}, DialContext: f.connect})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = f.Close() })
	return f
}

// Settle shows the writes so far to every session, as replication does in time.
func (f *Fake) Settle() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.model.settled = len(f.model.writes)
}

// Advance lets time pass for TTLs. Nothing expires otherwise.
func (f *Fake) Advance(d time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.model.now += d
	f.wakeWatches()
}

func (f *Fake) connect(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	go f.serve(far)
	return near, nil
}

func (f *Fake) serve(conn net.Conn) {
	defer conn.Close()
	for in := resp.NewReader(conn); ; {
		command, err := in.Read()
		if err != nil {
			return
		}
		words := make([]string, len(command.Elems))
		for i, word := range command.Elems {
			words[i] = string(word.Text)
		}
		if words[0] == "WP.WATCH" {
			f.serveWatch(conn, words[2:])
			return
		}
		f.mu.Lock()
		reply, err := f.model.answer(words[0], words[1:])
		f.wakeWatches()
		f.mu.Unlock()
		if err != nil {
			reply = resp.AppendError(nil, err.Error())
		}
		if _, err := conn.Write(reply); err != nil {
			return
		}
	}
}
