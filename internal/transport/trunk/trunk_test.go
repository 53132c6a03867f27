package trunk

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// end is one node of a pair: a trunk's Handler and its Dialer.
type end struct {
	t     *testing.T
	trunk *Trunk
	// dial connects to the other end.
	dial func(context.Context) (net.Conn, error)
	// cut makes dials hang, and spoils the connections that write meanwhile.
	cut *atomic.Bool
	// free, if set, keeps Receive waiting until it is closed.
	free chan struct{}

	mu      sync.Mutex // guards the rest
	session *Session
	ups     int
	batches [][]byte
	conns   []*lossy
}

// lossy is a connection that never delivers again once it has lost a write, as
// if TCP's back-off were endless.
type lossy struct {
	net.Conn
	cut     *atomic.Bool
	spoiled atomic.Bool
}

func (c *lossy) Write(p []byte) (int, error) {
	if c.cut.Load() {
		c.spoiled.Store(true)
	}
	if c.spoiled.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (e *end) wrap(raw net.Conn) net.Conn {
	e.mu.Lock()
	defer e.mu.Unlock()
	c := &lossy{Conn: raw, cut: e.cut}
	e.conns = append(e.conns, c)
	return c
}

func (e *end) Up(s *Session) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.session != nil {
		e.t.Error("Up came twice")
	}
	e.session, e.batches = s, nil
	e.ups++
}

func (e *end) Down(error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.session = nil
}

func (e *end) Drained() {}

func (e *end) Receive(batches [][]byte) error {
	if e.free != nil {
		<-e.free
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, b := range batches {
		e.batches = append(e.batches, bytes.Clone(b))
	}
	return nil
}

func (e *end) Connect(ctx context.Context) (*socket.Conn, time.Duration, error) {
	if e.cut.Load() {
		<-ctx.Done()
		return nil, 0, ctx.Err()
	}
	began := time.Now()
	raw, err := e.dial(ctx)
	if err != nil {
		return nil, 0, err
	}
	return socket.New(e.wrap(raw)), time.Since(began), nil
}

const helloBytes = 200

func encodeHello(h Hello) []byte {
	text, _ := json.Marshal(h)
	return append(text, bytes.Repeat([]byte(" "), helloBytes-len(text))...)
}

func readHello(r io.Reader) (h Hello, err error) {
	text := make([]byte, helloBytes)
	_, err = io.ReadFull(r, text)
	return h, errors.Join(err, json.Unmarshal(text, &h))
}

func (e *end) Greet(_ context.Context, c *socket.Conn, say func(func(Hello) []byte)) (Hello, error) {
	say(encodeHello)
	return readHello(c)
}

func (e *end) accept(raw net.Conn) {
	c := socket.New(e.wrap(raw))
	if theirs, err := readHello(c); err == nil {
		e.trunk.Accept(c, theirs, encodeHello)
	}
}

// overTCP returns a way to dial e.
func (e *end) overTCP() func(context.Context) (net.Conn, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.NoError(e.t, err)
	e.t.Cleanup(func() { listener.Close() })
	go func() {
		for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
			go e.accept(raw)
		}
	}()
	return func(ctx context.Context) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
	}
}

// overPipes is overTCP for synctest's clock.
func (e *end) overPipes() func(context.Context) (net.Conn, error) {
	return func(context.Context) (net.Conn, error) {
		time.Sleep(time.Millisecond)
		ours, theirs := net.Pipe()
		context.AfterFunc(e.t.Context(), func() { ours.Close() })
		go e.accept(theirs)
		return ours, nil
	}
}

func (e *end) holds(f func() bool) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return f()
}

func (e *end) send(batch []byte) {
	e.trunk.Open()
	e.mu.Lock()
	s := e.session
	e.mu.Unlock()
	if s != nil {
		s.Send(batch)
		s.Release()
		s.Flush()
	}
}

// newPair returns two ends with a session and their reserve.
func newPair(t *testing.T, maxLanes int) (a, b *end) {
	t.Parallel()
	return join(t, maxLanes, (*end).overTCP, nil)
}

// join is newPair over some network, and with b's free.
func join(t *testing.T, maxLanes int, over func(*end) func(context.Context) (net.Conn, error), free chan struct{}) (a, b *end) {
	cut := new(atomic.Bool)
	a, b = &end{t: t, cut: cut}, &end{t: t, cut: cut, free: free}
	for _, e := range []*end{a, b} {
		e.trunk = NewGroup(maxLanes, 1<<30).Add(e, e, e == a)
		e.trunk.SetReserved(true)
	}
	a.dial, b.dial = over(b), over(a)
	go a.trunk.group.Run(t.Context())
	go b.trunk.group.Run(t.Context())
	testutil.Eventually(t, "the reserve is made", func() bool {
		a.trunk.Open()
		b.trunk.Open()
		s := a.trunk.Status()
		return s.Up && s.Missing == 0 && a.isUp() && b.isUp()
	})
	return a, b
}

func (e *end) isUp() bool { return e.holds(func() bool { return e.session != nil }) }

// stream sends batches of all sizes both ways, with a call of meanwhile before each.
// It requires that all arrive, whole and in order, within the session.
func stream(t *testing.T, a, b *end, meanwhile func(i int)) {
	t.Helper()
	source := make([]byte, 6<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(source) // never fails
	var sent [][]byte
	for i := range 300 {
		meanwhile(i)
		batch := source[i:][:1+rand.N(1<<rand.N(18))]
		if i == 200 {
			batch = source // larger than the credit
		}
		sent = append(sent, batch)
		a.send(batch)
		b.send(batch)
	}
	for _, e := range []*end{a, b} {
		testutil.Eventually(t, "all have come", func() bool { return e.holds(func() bool { return len(e.batches) >= len(sent) }) })
		for i := range sent {
			if !e.holds(func() bool { return bytes.Equal(e.batches[i], sent[i]) }) {
				t.Fatalf("batch %d changed on the way", i)
			}
		}
	}
}

func TestSessionOutlivesItsLanes(t *testing.T) {
	a, b := newPair(t, 100)
	stream(t, a, b, func(i int) {
		a.mu.Lock()
		defer a.mu.Unlock()
		switch i {
		case 50:
			a.conns[0].Close()
		case 100:
			a.conns[1].spoiled.Store(true)
		case 210:
			a.conns[2].Close()
		}
	})
}

func TestShortCutLosesNothing(t *testing.T) {
	a, b := newPair(t, 100)
	stream(t, a, b, func(i int) {
		switch i {
		case 0:
			a.cut.Store(true)
		case 150:
			testutil.Eventually(t, "both stall", func() bool { return !a.trunk.Status().Up && !b.trunk.Status().Up })
			a.cut.Store(false)
		}
	})
}

func TestLongCutLeavesTheReserveUntouched(t *testing.T) {
	a, b := newPair(t, 100)
	a.cut.Store(true)
	testutil.Eventually(t, "both give up", func() bool {
		a.send(make([]byte, 8<<10))
		b.send(make([]byte, 8<<10))
		return !a.isUp() && !b.isUp()
	})
	for _, e := range []*end{a, b} {
		spoiled := 0
		e.mu.Lock()
		for _, c := range e.conns {
			if c.spoiled.Load() {
				spoiled++
			}
		}
		e.mu.Unlock()
		if spoiled > workingLanes {
			t.Errorf("%d lanes were written to during the cut", spoiled)
		}
	}
	a.cut.Store(false)
	testutil.Eventually(t, "both are back", func() bool {
		a.trunk.Open()
		return a.isUp() && b.isUp()
	})
	stream(t, a, b, func(int) {})
}

// A firewall may forget every connection without a word.
func TestAllLanesFallSilent(t *testing.T) {
	a, b := newPair(t, 100)
	for _, e := range []*end{a, b} {
		e.mu.Lock()
		for _, c := range e.conns {
			c.spoiled.Store(true)
		}
		e.mu.Unlock()
	}
	testutil.Eventually(t, "a batch comes", func() bool {
		a.send([]byte("still there"))
		return b.holds(func() bool { return len(b.batches) > 0 })
	})
}

// The Handler blocks for longer than a silent peer is borne, and the session outlasts that.
func TestSlowHandlerHoldsTheSenderBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		free := make(chan struct{})
		release := sync.OnceFunc(func() { close(free) })
		t.Cleanup(func() { release(); time.Sleep(handshakeTimeout) })
		a, b := join(t, 100, (*end).overPipes, free)
		const size = 4 * minCredit
		for range size >> 16 {
			a.send(make([]byte, 1<<16))
		}
		time.Sleep(10 * giveUpAfter)
		if !a.holds(func() bool { return a.ups == 1 && a.session != nil }) {
			t.Fatal("the session has ended")
		}
		b.trunk.mu.Lock()
		held := b.trunk.session.in.held
		b.trunk.mu.Unlock()
		if queued := a.session.Queued(); held < minCredit || queued < size/2 {
			t.Errorf("%d bytes wait at the receiver, and %d at the sender", held, queued)
		}
		release()
		testutil.Eventually(t, "all have come", func() bool { return b.holds(func() bool { return len(b.batches) == size>>16 }) })
	})
}

func TestFewDescriptors(t *testing.T) {
	a, b := newPair(t, 2)
	stream(t, a, b, func(int) {})
	testutil.Eventually(t, "the lanes fit", func() bool { return a.trunk.Status().Lanes <= 3 })
}

func TestMalformedFramesEndTheLane(t *testing.T) {
	a, _ := newPair(t, 100)
	for name, frame := range map[string][]byte{
		"a huge chunk":                 header{size: maxChunkBytes + 1, seq: 1}.appendTo(nil),
		"an unfounded acknowledgement": header{received: 1 << 20}.appendTo(nil),
	} {
		if _, err := a.trunk.receive(&lane{}, frame); err == nil {
			t.Errorf("%s was taken", name)
		}
	}
	if err := new(delivery).hand(binary.LittleEndian.AppendUint32(nil, maxBatchBytes+1), a); err == nil {
		t.Error("a huge batch was awaited")
	}
}

func TestLanesFollowTheRoundTrip(t *testing.T) {
	for rtt, want := range map[int]int{0: 8, 70: 8, 100: 12, 150: 34, 170: 68, 225: 152, 2000: 152} {
		if got := lanesFor(time.Duration(rtt)*time.Millisecond, firstWindow); got != want {
			t.Errorf("%d ms got %d lanes, want %d", rtt, got, want)
		}
	}
	// The short links get all that they want, and the long ones share the rest.
	if got := fairShare(200, []int{104, 8, 104, 24, 8}); got != 80 {
		t.Errorf("the share is %d", got)
	}
	// Lanes are held only once every link has its reserve.
	for total, want := range map[int]Allowance{150: {Lanes: 142}, 160: {Lanes: 152}, 256: {Lanes: 152, Held: 88}, 320: {Lanes: 152, Held: 152}} {
		if got := *allow(total, []int{152, 8}); got != want {
			t.Errorf("%d lanes allow %+v, want %+v", total, got, want)
		}
	}
}

func TestTrunksShareTheirMemory(t *testing.T) {
	g := NewGroup(100, 80<<20)
	add := func() *Trunk {
		far := g.Add(nil, nil, false)
		far.SetReserved(true)
		far.path.measure(225 * time.Millisecond)
		far.peerCredit = maxCredit
		g.tick()
		return far
	}
	first := add()
	if got := first.credit(); got != 40<<20 {
		t.Errorf("a trunk alone has a credit of %d", got)
	}
	for range 4 {
		add()
	}
	if got := first.credit(); got != 8<<20 {
		t.Errorf("one of five has a credit of %d", got)
	}
	if _, err := first.receive(&lane{}, header{credit: 5 << 20}.appendTo(nil)); err != nil || first.credit() != 5<<20 {
		t.Errorf("the peer granted 5 MiB, and the credit is %d (%v)", first.credit(), err)
	}
}

// The node calls these with its lock held, or with clients to answer.
func TestSendingDoesNotWaitForABusyTrunk(t *testing.T) {
	a, b := newPair(t, 100)
	a.trunk.mu.Lock()
	a.session.Send([]byte("behind the lanes"))
	a.session.Release()
	a.session.Flush()
	a.trunk.mu.Unlock()
	testutil.Eventually(t, "the batch comes", func() bool { return b.holds(func() bool { return len(b.batches) == 1 }) })
}

func TestACutIsGivenUpSoonerThanAPause(t *testing.T) {
	stalled := &Trunk{path: path{stalled: true}, dials: dials{endProbes: func() {}}}
	if !stalled.givenUp(connectTimeout + tickEvery) {
		t.Error("a path that takes no connection keeps its session")
	}
	if stalled.dials.reached = true; stalled.givenUp(2*time.Second) || !stalled.givenUp(giveUpAfter) {
		t.Errorf("a paused peer does not get %v", giveUpAfter)
	}
}

// idleLane returns a trunk in a session, with no clock, and its one lane.
func idleLane(t *testing.T) (*Trunk, *lane) {
	near, far := net.Pipe()
	t.Cleanup(func() { far.Close() })
	go func() { _, _ = io.Copy(io.Discard, far) }()
	e := &end{t: t}
	trunk, c := NewGroup(100, 1<<30).Add(e, e, false), socket.New(near)
	begin(c, nil)
	trunk.beginSession(1)
	return trunk, trunk.addLane(c, 0)
}

func TestAcknowledgementsWaitForData(t *testing.T) {
	trunk, l := idleLane(t)
	seq := uint64(0)
	receive := func(urgent bool) {
		seq++
		frame := header{size: maxChunkBytes, urgent: urgent, seq: seq}.appendTo(nil)
		if _, err := trunk.receive(l, append(frame, make([]byte, maxChunkBytes)...)); err != nil {
			t.Fatal(err)
		}
	}
	for range 10 {
		receive(false)
	}
	if trunk.answer(0); l.owed == settled {
		t.Error("an acknowledgement left alone within a tick")
	}
	if trunk.answer(0); l.owed != settled {
		t.Error("no acknowledgement left in two ticks")
	}
	if receive(true); l.owed != settled {
		t.Error("an urgent chunk was not acknowledged at once")
	}
}

func TestLanesInDoubtAreDroppedOnlyOnEvidence(t *testing.T) {
	for name, c := range map[string]struct{ heard, peerDoubts, dropped bool }{
		"both ends hear nothing": {peerDoubts: true, dropped: true},
		"the peer was paused":    {},
		"an old lane has spoken": {heard: true, peerDoubts: true},
	} {
		trunk, old := idleLane(t)
		old.madeAt = -time.Second
		trunk.doubt(1)
		if c.heard {
			trunk.path.hear(old, 2)
		}
		trunk.meet(Hello{Doubts: c.peerDoubts}, nil)
		_, other := idleLane(t)
		trunk.addLane(other.conn, 1)
		if trunk.dropForgottenLanes(time.Second); old.closed != c.dropped || trunk.session == nil {
			t.Errorf("%s: dropped is %v, and the session is %v", name, old.closed, trunk.session)
		}
	}
}

// A dialler may send chunks behind its hello, before it knows that its peer has restarted.
func TestChunksForAnEarlierPeerAreVoid(t *testing.T) {
	near, far := net.Pipe()
	e := &end{t: t}
	trunk := NewGroup(100, 1<<30).Add(e, e, false)
	t.Cleanup(trunk.Close)
	go trunk.Accept(socket.New(near), Hello{Boot: 1, Epoch: 7, With: trunk.boot + 1}, encodeHello)
	go func() { _, _ = io.Copy(io.Discard, far) }()
	for i, batch := range []string{"stale", "fresh"} {
		chunk := append(binary.LittleEndian.AppendUint32(nil, uint32(len(batch))), batch...)
		if _, err := far.Write(append(header{size: uint16(len(chunk)), epoch: uint32(7 + i), seq: 1}.appendTo(nil), chunk...)); err != nil {
			t.Fatal(err)
		}
	}
	testutil.Eventually(t, "a batch comes", func() bool { return e.holds(func() bool { return len(e.batches) > 0 }) })
	if !e.holds(func() bool { return e.ups == 1 && string(e.batches[0]) == "fresh" }) {
		t.Error("the session with the earlier peer was taken up")
	}
}
