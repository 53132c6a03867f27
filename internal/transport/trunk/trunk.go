// Package trunk is the link between two nodes in different regions: an ordered
// stream of batches, striped over many TCP connections, which are its lanes.
//
// One connection cannot recover from a partition quickly. Whatever it sent
// meanwhile has backed off by seconds, and a new one needs handshakes and then
// starts at 14 KB a round trip. So a trunk works on a few lanes, and keeps a
// reserve of others idle. When acknowledgements stop, it sends nothing more, and
// probes the path with connection attempts. The first that succeeds releases the
// reserve, whose lanes all go through slow start side by side.
//
// The caller's duties:
//
//  1. Make a Group, and Run it. Add a Trunk for each peer.
//  2. Call Open while it wants a session, and pass the peer's connections to Accept.
//  3. On the Session that its Handler is given: Send, Release and Flush.
//
// A trunk has a lock of its own, and never calls its Handler with that held.
package trunk

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// Handler hears what happens on a trunk. Up, Receive and Down are called in order
// and one at a time, and may block.
type Handler interface {
	// Up begins a session. Batches of earlier sessions no longer come.
	Up(s *Session)
	// Receive takes the next batches, which it must not keep. An error ends the session.
	Receive(batches [][]byte) error
	// Down ends the session. Any of its last batches may have been lost, either way.
	Down(cause error)
	// Drained says that a large queue has become shorter. It must not block.
	Drained()
}

// Dialer makes connections to the peer.
type Dialer interface {
	// Connect makes a TCP connection, and says how long its round trip took.
	Connect(ctx context.Context) (c *socket.Conn, rtt time.Duration, err error)
	// Greet authenticates a connection, and has the peer pass it to Accept. It sends its
	// greeting by calling say, and from then on only reads. Closing c must end it.
	Greet(ctx context.Context, c *socket.Conn, say func(encode func(ours Hello) []byte)) (theirs Hello, err error)
}

// Hello is what the ends of a new lane tell each other.
type Hello struct {
	// Boot names the sender's Trunk. A new one knows nothing of the last one's lanes.
	Boot uint64 `json:"boot"`
	// Epoch numbers the session that the sender is in, or would begin next.
	Epoch uint32 `json:"epoch"`
	// With is the Boot of the other end of that session, or zero if it has not begun.
	With uint64 `json:"with,omitempty"`
	// Rank, from the dialler, puts the lanes in the same order at both ends. It is odd and even in turn.
	Rank int64 `json:"rank"`
	// Doubts says that the sender's other lanes have fallen silent.
	Doubts bool `json:"doubts,omitempty"`
	// Allowance is the most that the sender will keep.
	Allowance
}

// Trunk is the link to one peer. It is safe for concurrent use.
type Trunk struct {
	group   *Group
	handler Handler
	dialer  Dialer
	boot    uint64
	// fills says that this end dials the reserve.
	fills bool
	// life ends with Close.
	life context.Context
	end  context.CancelFunc

	// wide says that its reserve is in use.
	wide atomic.Bool

	mu sync.Mutex // guards the rest, and the lanes and sessions
	// reserved says that the trunk keeps a reserve.
	reserved bool
	// peer is the last Hello heard, and hellos counts those said.
	peer   Hello
	hellos int64
	// peerCredit is the last that the peer granted.
	peerCredit uint32
	lanes      []*lane // by rank
	// unflushed lanes have frames that unlock will write.
	unflushed []*lane
	// session is nil while the trunk is down, and epoch is the latest one's number.
	session  *Session
	epoch    uint32
	sessions uint64
	// neededAt is when the trunk was last opened, or carried a batch.
	neededAt time.Duration

	path     path
	pacer    pacer
	dials    dials
	delivery delivery
}

// Add returns a trunk to one more peer. Exactly one of its ends must fill the reserve.
func (g *Group) Add(h Handler, d Dialer, fills bool) *Trunk {
	t := &Trunk{group: g, handler: h, dialer: d, boot: rand.Uint64(), fills: fills, neededAt: -neededFor}
	t.life, t.end = context.WithCancel(context.Background())
	t.path.heardAt = g.now()
	g.add(t)
	return t
}

// unlock lets go of the lock, and then does the I/O and the calls that came due under it.
func (t *Trunk) unlock() {
	t.unlockAndWrite(t.startDelivery(), false)
}

// unlockAndWrite delivers too, if asked: on this goroutine if that may block.
func (t *Trunk) unlockAndWrite(deliver, mayBlock bool) {
	var few [workingLanes]*lane
	lanes := append(few[:0], t.unflushed...)
	clear(t.unflushed)
	t.unflushed = t.unflushed[:0]
	t.mu.Unlock()
	for _, l := range lanes {
		l.conn.Flush()
	}
	if deliver && mayBlock {
		t.deliver()
	} else if deliver {
		go t.deliver()
	}
}

// Open asks for a session. The wish lapses after a few seconds.
func (t *Trunk) Open() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.neededAt = t.group.now()
	t.probeIfNeeded(t.neededAt)
}

// Close ends the trunk for good. The Handler may still get calls that were due.
func (t *Trunk) Close() {
	t.group.remove(t)
	t.mu.Lock()
	defer t.unlock()
	t.end()
	t.closeLanes(nil)
}

// Accept serves a connection that the peer dialled, until it ends. Answer encodes
// the reply to the peer's Greet.
func (t *Trunk) Accept(c *socket.Conn, theirs Hello, answer func(ours Hello) []byte) {
	t.mu.Lock()
	if theirs.With != 0 && theirs.With != t.boot {
		theirs.Epoch++ // its session ends with our answer, and whatever it has sent in it is void
	}
	t.meet(theirs, nil)
	c.KeepAlive(acceptorsKeepAlive)
	begin(c, answer(t.hello()))
	t.serveAndUnlock(t.addLane(c, theirs.Rank))
}

// begin queues a connection's first bytes.
func begin(c *socket.Conn, hello []byte) {
	c.Start(func() {})
	b := socket.NewBuffer()
	b.B = append(b.B, hello...)
	c.Queue(b)
}

func (t *Trunk) hello() Hello {
	t.hellos++
	h := Hello{Boot: t.boot, Epoch: t.epoch, Rank: time.Now().UnixNano()&^1 | t.hellos&1, Allowance: *t.group.allowance.Load()}
	h.Doubts = t.path.doubtedAt != 0
	if t.session == nil {
		h.Epoch++
	} else {
		h.With = t.peer.Boot
	}
	return h
}

// meet takes the hello of a new connection, which may be a lane already.
func (t *Trunk) meet(theirs Hello, on *lane) {
	if theirs.Boot != t.peer.Boot {
		t.endSession(errRestarted)
		t.closeLanesIf(errRestarted, func(l *lane) bool { return l != on })
	}
	t.peer, t.path.heardAt = theirs, t.group.now()
	t.path.confirmed = t.path.confirmed || theirs.Doubts
}

// Status describes a trunk.
type Status struct {
	// Wanted is true if there is a session, or a wish for one. Up is true if the peer answers.
	Wanted, Up bool
	SilentFor  time.Duration
	// Sessions counts those that the trunk has had.
	Sessions uint64
	// Lanes counts the connections that it has, and Missing those that it has yet to make.
	Lanes, Missing int
}

// Status describes the trunk.
func (t *Trunk) Status() Status {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := t.group.now()
	return Status{
		Wanted: t.session != nil || t.needed(now), Up: t.session != nil && !t.path.stalled,
		SilentFor: now - t.path.heardAt, Sessions: t.sessions,
		Lanes: len(t.lanes), Missing: t.missingLanes(),
	}
}
