package link

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/auth/secure"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/wan"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

var quiet = slog.New(slog.DiscardHandler)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newKeys(t testing.TB) func() *tls.Config {
	dir := t.TempDir()
	must(0, secure.Create(dir))
	return must(secure.Open(dir, nil, quiet)).PeerTLS
}

// end is one node of a pair. It records what its Mesh tells it.
type end struct {
	sync.Mutex
	t       testing.TB
	port    *Port
	mesh    *Mesh
	peer    topology.NodeID
	up      bool
	ups     int
	batches [][]byte
}

func (e *end) Drained() {}

func (e *end) Receive(_ topology.NodeID, frames []byte) error {
	if !e.up {
		e.t.Error("a batch came while the link was down")
	}
	e.batches = append(e.batches, bytes.Clone(frames))
	return nil
}

func (e *end) LinkUp(topology.NodeID) {
	if e.up {
		e.t.Error("LinkUp came twice")
	}
	e.up = true
	e.ups++
}

func (e *end) LinkDown(topology.NodeID) { e.up = false }

func (e *end) open() {
	e.Lock()
	defer e.Unlock()
	e.mesh.Open(e.peer)
}

func (e *end) send(frames []byte) {
	e.Lock()
	if !e.up {
		e.mesh.Open(e.peer) // as a node does
	}
	e.mesh.Send(e.peer, frames)
	conns := e.mesh.Release(nil)
	e.Unlock()
	for _, c := range conns {
		c.Flush()
	}
}

// holds evaluates f under the lock.
func (e *end) holds(f func() bool) bool {
	e.Lock()
	defer e.Unlock()
	return f()
}

func (e *end) linked() bool {
	return e.holds(func() bool { s := e.mesh.Status(); return len(s) == 1 && s[0].Up })
}

func eventually(t testing.TB, what string, f func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !f(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

type pairOptions struct {
	keys func() *tls.Config
	// rttMs, if set, puts a simulated network between the two.
	rttMs float64
	// asleep leaves the second Mesh for the test to run.
	asleep bool
	// timeless leaves both meshes' sweeps to the test, and lets no dial time out.
	timeless bool
	// grouped makes them replicas of one shard.
	grouped bool
}

func newPair(t testing.TB, o pairOptions) (a, b *end, network *wan.Conditions) {
	region := &topology.Region{}
	cluster := &topology.Map{Cluster: 7, Shards: 1, Regions: [8]*topology.Region{region}}
	file := &clusterfile.File{RTTms: map[string]map[string]float64{"0": {"1": o.rttMs}}}
	var listeners []net.Listener
	for i := range 2 {
		l := must(net.Listen("tcp", "127.0.0.1:0"))
		listeners = append(listeners, l)
		region.Nodes = append(region.Nodes, topology.Node{ID: topology.MakeID(0, i+1), PeerAddr: l.Addr().String()})
		file.Nodes = append(file.Nodes, clusterfile.Node{Region: fmt.Sprint(i), Peer: l.Addr().String()})
	}
	if o.grouped {
		region.Groups = make([]topology.Group, 1)
		region.Groups[0][0].Holder.Node, region.Groups[0][1].Holder.Node = region.Nodes[0].ID, region.Nodes[1].ID
	}
	network = must(wan.OpenConditions(filepath.Join(t.TempDir(), "conditions"), 2))
	var ends [2]*end
	for i, l := range listeners {
		cfg := Config{Self: Identity{Name: fmt.Sprint("node", i)}, TLS: o.keys, Log: quiet}
		if o.rttMs > 0 {
			view := wan.New(file, network, i)
			cfg.Dial, l = view.Dial, view.Listen(l)
		}
		e := &end{t: t, port: NewPort(l, cfg), peer: region.Nodes[1-i].ID}
		e.mesh = NewMesh(e.port, e, region.Nodes[i].ID, cluster, 1<<30)
		if o.timeless {
			dial := e.port.cfg.Dial
			e.port.cfg.Dial = func(_ context.Context, addr string) (net.Conn, error) { return dial(t.Context(), addr) }
			e.port.mesh.Store(e.mesh)
			t.Cleanup(func() { e.mesh.Run(t.Context()) }) // that has ended, so this only closes
		} else if i == 0 || !o.asleep {
			e.port.mesh.Store(e.mesh)
			go e.mesh.Run(t.Context())
		}
		t.Cleanup(func() { e.port.Close() })
		ends[i] = e
	}
	return ends[0], ends[1], network
}

func bothWays(t *testing.T, test func(*testing.T, pairOptions)) {
	t.Parallel()
	t.Run("plain", func(t *testing.T) { t.Parallel(); test(t, pairOptions{}) })
	t.Run("tls", func(t *testing.T) { t.Parallel(); test(t, pairOptions{keys: newKeys(t)}) })
}

func TestBatchesArriveWholeAndInOrder(t *testing.T) {
	bothWays(t, func(t *testing.T, o pairOptions) {
		// Time stands still once they are linked. A starved reader would look
		// silent, and the connection would be replaced with batches still on it.
		// Nor can a ping make up for a lost wake-up.
		o.timeless = true
		a, b, _ := newPair(t, o)
		a.open()
		eventually(t, "both are linked", func() bool {
			a.mesh.sweep()
			time.Sleep(sweepEvery)
			return a.linked() && b.linked()
		})
		source := make([]byte, 12<<20)
		must(rand.NewChaCha8([32]byte{}).Read(source))
		sent := [][]byte{source}
		for range 300 {
			sent = append(sent, source[rand.N(100):][:1+rand.N(1<<rand.N(19))])
		}
		for _, frames := range append(sent, source) {
			a.send(frames)
			b.send(frames)
		}
		for _, e := range []*end{a, b} {
			eventually(t, "all have come", func() bool { return e.holds(func() bool { return len(e.batches) == len(sent)+1 }) })
			for i := range sent {
				if !bytes.Equal(e.batches[i], sent[i]) {
					t.Fatalf("batch %d changed on the way", i)
				}
			}
		}
	})
}

// exchangeOnce sends both ways until each end has had something new.
func exchangeOnce(t testing.TB, a, b *end) {
	t.Helper()
	mark := fmt.Append(nil, rand.Uint64())
	has := func(e *end) bool {
		return e.holds(func() bool { return len(e.batches) > 0 && bytes.Equal(e.batches[len(e.batches)-1], mark) })
	}
	eventually(t, "data flows both ways", func() bool {
		a.send(mark)
		b.send(mark)
		return has(a) && has(b)
	})
}

func TestCrossedDialsSettleOnOneConnection(t *testing.T) {
	bothWays(t, func(t *testing.T, o pairOptions) {
		o.timeless = true
		for i := range 12 {
			o.rttMs = float64(i % 3 * 20)
			a, b, _ := newPair(t, o)
			go a.open()
			b.open()
			exchangeOnce(t, a, b)
			for range time.Second / sweepEvery {
				a.mesh.sweep()
				b.mesh.sweep()
				exchangeOnce(t, a, b)
			}
			for _, e := range []*end{a, b} {
				// Its own attempt, and then the other's if that wins.
				if !e.linked() || !e.holds(func() bool { return e.ups <= 2 }) {
					t.Errorf("linked: %v, after %d connections", e.linked(), e.ups)
				}
			}
		}
	})
}

// chatter keeps a link busy, as a node's reports do.
func chatter(ctx context.Context, a, b *end) {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		a.send([]byte("report"))
		b.send([]byte("report"))
	}
}

func cutFor(t testing.TB, a, b *end, network *wan.Conditions, d time.Duration) {
	network.Cut(0, 1)
	network.Cut(1, 0)
	ctx, cancel := context.WithTimeout(t.Context(), d)
	defer cancel()
	chatter(ctx, a, b)
}

func TestSilentLinkIsDroppedAndRedialled(t *testing.T) {
	bothWays(t, func(t *testing.T, o pairOptions) {
		o.rttMs = 30
		a, b, network := newPair(t, o)
		a.open()
		b.open()
		exchangeOnce(t, a, b)
		eventually(t, "both ends drop the link", func() bool {
			cutFor(t, a, b, network, 100*time.Millisecond)
			return a.holds(func() bool { return !a.up }) && b.holds(func() bool { return !b.up })
		})
		network.Heal()
		exchangeOnce(t, a, b)
	})
}

func TestPausedPeerKeepsItsConnection(t *testing.T) {
	bothWays(t, func(t *testing.T, o pairOptions) {
		o.timeless, o.grouped = true, true
		a, b, _ := newPair(t, o)
		a.open()
		eventually(t, "both are linked", func() bool { return a.linked() && b.linked() })
		asking := func() bool { return a.holds(func() bool { return a.mesh.peers[a.peer].askedUntil != 0 }) }
		sent := 0
		talkFor := func(span sweeps) {
			for range span {
				a.send([]byte("during"))
				sent++
				a.mesh.sweep()
			}
		}
		func() {
			// With its lock held, b neither answers nor counts time.
			b.Lock()
			defer b.Unlock()
			if talkFor(suspectAfter - 1); !a.linked() {
				t.Error("a suspects b too early")
			}
			if talkFor(1); a.linked() {
				t.Error("a does not suspect b")
			}
			eventually(t, "a offers another connection", asking)
			talkFor(sweeps(300 * time.Millisecond / sweepEvery))
		}()
		eventually(t, "b has answered the offer", func() bool { return !asking() })
		eventually(t, "the backlog has come", func() bool { return b.holds(func() bool { return len(b.batches) == sent }) })
		for range answerWithin {
			b.mesh.sweep()
		}
		eventually(t, "a has heard b", a.linked)
		if !a.holds(func() bool { return a.ups == 1 }) {
			t.Errorf("the link has had %d connections", a.ups)
		}
	})
}

func TestLinkWaitsForAStartingPeer(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t, pairOptions{asleep: true})
	a.open()
	eventually(t, "a has tried twice", func() bool { return a.holds(func() bool { return a.ups >= 2 }) })
	go b.mesh.Run(t.Context())
	exchangeOnce(t, a, b)
}

func TestStartingPeerIsLeftAlone(t *testing.T) {
	t.Parallel()
	for _, keepAsking := range []bool{false, true} {
		a, _, _ := newPair(t, pairOptions{asleep: true})
		began := time.Now()
		a.open()
		eventually(t, "a has tried three times", func() bool {
			if keepAsking {
				a.open()
			}
			return a.holds(func() bool { return a.ups >= 3 })
		})
		if took := time.Since(began); took < time.Second {
			t.Errorf("asking again is %v, and three handshakes came within %v", keepAsking, took)
		}
	}
}

func TestOnlyPartnersKeepCallingANodeThatIsNotRunning(t *testing.T) {
	for grouped, want := range map[bool]sweeps{false: pauseAbsent, true: 0} {
		a, _, _ := newPair(t, pairOptions{timeless: true, grouped: grouped})
		a.port.cfg.Dial = func(context.Context, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
		p := a.mesh.peer(a.peer)
		before := max(p.nextDial, a.mesh.sweeps())
		if a.mesh.attempt(t.Context(), p, ""); max(p.nextDial-before, 0) != want {
			t.Errorf("with grouped %t, the next dial is %d sweeps away", grouped, p.nextDial-before)
		}
	}
}

func TestOneWishForALinkLapses(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t, pairOptions{asleep: true})
	a.open()
	calling := func() bool { return a.holds(func() bool { return len(a.mesh.Status()) > 0 }) }
	if !calling() {
		t.Fatal("the peer was not called")
	}
	eventually(t, "a gives up", func() bool { return !calling() })
	for range 40 {
		if time.Sleep(sweepEvery); calling() {
			t.Fatal("the peer was called again, with nothing to send")
		}
	}
}

func TestBrokenLinkWaitsUntilItIsNeeded(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t, pairOptions{})
	a.open()
	eventually(t, "both are linked", func() bool { return a.linked() && b.linked() })
	b.Lock()
	b.mesh.drop(b.mesh.peers[b.peer], nil)
	ups := b.ups
	b.Unlock()
	time.Sleep(time.Second)
	if b.holds(func() bool { return b.ups > ups }) {
		t.Error("the link was dialled again, with nothing to send")
	}
	exchangeOnce(t, a, b)
}

func TestBacklogPastTheCapDropsTheConnection(t *testing.T) {
	a, b, _ := newPair(t, pairOptions{})
	a.open()
	exchangeOnce(t, a, b)
	b.Lock()
	defer b.Unlock()
	a.Lock()
	c, frames := a.mesh.peers[a.peer].conn, make([]byte, 4<<20)
	for range 2 * maxQueuedBytes / len(frames) {
		a.mesh.Send(a.peer, frames)
		a.mesh.Release(nil)
	}
	if queued := a.mesh.Queued(a.peer); queued > maxQueuedBytes+2*len(frames) {
		t.Errorf("%d bytes are queued", queued)
	}
	a.Unlock()
	eventually(t, "it is dropped", func() bool { return a.holds(func() bool { return a.mesh.peers[a.peer].conn != c }) })
}

func newPort(t *testing.T, name string, cluster uint32, keys func() *tls.Config) *Port {
	p := NewPort(must(net.Listen("tcp", "127.0.0.1:0")), Config{Self: Identity{Name: name, Cluster: cluster}, TLS: keys, Log: quiet})
	t.Cleanup(func() { p.Close() })
	return p
}

func TestStreamsAndTheirRefusals(t *testing.T) {
	t.Parallel()
	keys := newKeys(t)
	home := newPort(t, "home", 1, keys)
	l := home.Listen("echo")
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			fmt.Fprint(c, "welcome")
			c.Close()
		}
	}()
	addr := l.Addr().String()
	if got := must(io.ReadAll(must(newPort(t, "newcomer", 0, keys).Dial(t.Context(), addr, "echo")))); string(got) != "welcome" {
		t.Errorf("the stream carried %q", got)
	}
	use := func(from *Port, kind Kind) error {
		c, err := from.Dial(t.Context(), addr, kind)
		if err == nil {
			defer c.Close()
			_, err = io.ReadAll(c)
		}
		return err
	}
	for _, c := range []struct {
		from *Port
		kind Kind
		want string
	}{
		{newPort(t, "foreign", 2, keys), "echo", `"foreign" is in cluster 00000002`},
		{newPort(t, "lost", 1, keys), "other", `takes no "other" streams`},
		{newPort(t, "keyless", 1, nil), "echo", "only one end uses keys"},
		{newPort(t, "stranger", 1, newKeys(t)), "echo", "certificate"},
	} {
		if err := use(c.from, c.kind); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s got %v; want %s", c.from.cfg.Self.Name, err, c.want)
		}
	}
	// One that trusts the cluster, but holds no key of it.
	trusting := func() *tls.Config { c := keys().Clone(); c.Certificates = nil; return c }
	if use(newPort(t, "client", 1, trusting), "echo") == nil {
		t.Error("a dialler without a certificate got a stream")
	}
}

func TestUnreadableProtocolIsRefusedInWords(t *testing.T) {
	t.Parallel()
	c := must(net.Dial("tcp", newPort(t, "old", 1, nil).listener.Addr().String()))
	defer c.Close()
	must(c.Write(hello{Version: Version + 2, Oldest: Version + 1, Kind: kindLink}.encode()))
	_, err := readHello(c)
	if refusal, _ := errors.AsType[RefusedError](err); !strings.Contains(string(refusal), "speaks peer protocol") {
		t.Errorf("got %v", err)
	}
}

// BenchmarkHeal reports the time from the end of a long cut until data has
// arrived both ways.
func BenchmarkHeal(b *testing.B) {
	for name, keys := range map[string]func() *tls.Config{"plain": nil, "tls": newKeys(b)} {
		for _, rtt := range []float64{1, 225} {
			b.Run(fmt.Sprintf("%s/rtt=%vms", name, rtt), func(b *testing.B) {
				x, y, network := newPair(b, pairOptions{keys: keys, rttMs: rtt})
				x.open()
				y.open()
				exchangeOnce(b, x, y)
				for b.Loop() {
					b.StopTimer()
					cutFor(b, x, y, network, 4*time.Second+rand.N(100*time.Millisecond))
					network.Heal()
					b.StartTimer()
					exchangeOnce(b, x, y)
				}
			})
		}
	}
}

func TestUnreadCountsWhatTheSystemBuffers(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t, pairOptions{})
	exchangeOnce(t, a, b)
	const size = 2 * receiptBytes
	unread := func() (n int) {
		a.holds(func() bool { n = a.mesh.Unread(a.peer); return true })
		return n
	}
	b.Lock()
	a.send(make([]byte, size))
	eventually(t, "the system has taken it", func() bool { return a.holds(func() bool { return a.mesh.Queued(a.peer) == 0 }) })
	if got := unread(); got < size {
		t.Errorf("%d bytes are unread while the peer takes nothing", got)
	}
	b.Unlock()
	eventually(t, "the receipts have come", func() bool { return unread() < receiptBytes })
}
