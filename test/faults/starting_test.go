package faults

import (
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/sysio"
	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

func TestRestartedNodeServesItsFirstConnection(t *testing.T) {
	r := start(t, 1, 6)
	target := r.file.Nodes[4]
	r.inParallel(names("ballast", 200), r.file.Nodes, setPadded(100_000))
	keys := names("fare", 20)
	commands := append(forEach(keys, "SET", "KEY", "455"), forEach(keys, "WP.GET", "KEY", "new")...)
	for _, action := range []string{"restart", "wipe", "restart"} {
		r.fault("kill", target.Name)
		r.fault(action, target.Name)
		var c *rawresp.Conn
		for began := r.now(); c == nil && r.now()-began < patience; {
			c, _ = r.pool.Dial(target.Addr, patience) // no pause, to be the very first
		}
		if c == nil {
			t.Fatal("the node takes no connection")
		}
		replies, err := pipeline(c, commands)
		r.must(err)
		c.Close()
		for i, reply := range replies {
			if reply.Err() != nil {
				t.Fatalf("after a %s, %q gave %v", action, commands[i], reply.Err())
			}
		}
		r.ready(target.Name)
	}
}

// reserveHeap spares the test's process collections, and page faults for about so many bytes, until
// the test ends. It stands for thousands of clients' machines, which would not all stop together.
// The test must not be parallel.
func reserveHeap(t *testing.T, bytes int) {
	percent := debug.SetGCPercent(-1)
	t.Cleanup(func() {
		debug.SetGCPercent(percent)
		debug.FreeOSMemory()
	})
	sysio.Populate(make([]byte, bytes))
	runtime.GC()
}

// Each session's time runs from its connect to the reply of its one read.
func TestThousandsConnectToANewProcess(t *testing.T) {
	const sessions, over = 4500, 300 * time.Millisecond
	r := start(t, 1, 6)
	target := r.file.Nodes[4]
	token := r.say(r.connect(r.file.Nodes[0]), "WP.SET fare 399 new ID *")[1:]
	// This process must not stand still for its own table of descriptors, or its own heap.
	r.must(socket.ReserveDescriptors(2 * sessions))
	reserveHeap(t, 256<<20)
	var wrong atomic.Int64
	for range 3 {
		r.fault("restart", target.Name)
		var wg sync.WaitGroup
		conns, began := make([]*rawresp.Conn, sessions), time.Now()
		for i := range conns {
			time.Sleep(time.Until(began.Add(over * time.Duration(i) / sessions)))
			wg.Go(func() {
				a := attempt{span: span{from: r.now()}, command: "WP.GET", node: target.Name}
				var reply resp.Value
				c, err := r.pool.Dial(target.Addr, patience)
				if conns[i] = c; err == nil {
					reply, err = c.Do(patience, "WP.GET", "fare", token)
				}
				a.to, a.outcome, a.text = r.now(), outcome(reply, err), string(reply.Text)
				r.noteAttempt(a)
				if a.outcome == "" && (len(reply.Elems) != 2 || string(reply.Elems[1].Text) != "399") {
					wrong.Add(1)
				}
			})
		}
		wg.Wait()
		r.ready(target.Name)
		for _, c := range conns {
			if c != nil {
				c.Close()
			}
		}
	}
	if wrong.Load() > 0 {
		t.Errorf("%d sessions did not read the write that their token covers", wrong.Load())
	}
	r.served(func(attempt) bool { return true })
}
