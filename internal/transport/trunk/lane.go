package trunk

import (
	"cmp"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// The dialler's system keeps idle lanes known to firewalls. Its probes cause no back-off,
// and a lane outlives an hour in which they go unanswered. They are answered, so the
// acceptor need only find the lanes whose closing it has missed.
var (
	diallersKeepAlive  = net.KeepAliveConfig{Enable: true, Idle: 30 * time.Second, Interval: 30 * time.Second, Count: 120}
	acceptorsKeepAlive = net.KeepAliveConfig{Enable: true, Idle: 4 * time.Minute, Interval: 4 * time.Minute, Count: 15}
)

// lane is one connection. The trunk's lock guards it.
type lane struct {
	conn   *socket.Conn
	rank   int64
	madeAt time.Duration
	// suspect says that TCP may be backing off. The lane gets no chunks until all
	// that it has sent is acknowledged.
	suspect bool
	// held says that the lane is kept for the next stall, and so gets no chunks.
	held bool
	// caught says that the lane was in use when this stall began. If that was a cut, it
	// is then worn: TCP keeps a small window for as long as it idles, so it is replaced.
	caught, worn bool
	closed       bool

	// flights are the chunks and pings that await acknowledgement, oldest first.
	// Acked counts those before them.
	flights []flight
	acked   uint32
	// window follows what TCP sends at once, so that a chunk does not wait in one
	// socket while another has room. FullAt is when it last turned a chunk away.
	window, inFlight int
	fullAt, wroteAt  time.Duration
	// sure is the least window. Large packets make it several times firstWindow.
	sure int
	// progress is as the pacer last saw it, at seenAt.
	progress socket.Progress
	seenAt   time.Duration
	// written counts the bytes of all frames, as TCP would at most.
	written int64
	// lateUntil is how long a survey's finding holds, that the lane has lost a packet.
	lateUntil time.Duration

	// received counts the peer's chunks and pings.
	received uint32
	owed     debt
}

// debt is how soon a lane must acknowledge what it has received. Any frame does that,
// so in steady traffic no acknowledgement needs a packet of its own.
type debt uint8

const (
	settled debt = iota
	dueInTwoTicks
	dueNextTick
	dueNow
)

// flight is one transmission. A ping has no chunk.
type flight struct {
	chunk *chunk
	bytes int
	// sentAt is when it was written, and leavesAt about when TCP has room for it.
	sentAt, leavesAt time.Duration
	// end is how much of what the lane has written must arrive for the peer to read it.
	end int64
	// arrived says that the peer's system has it.
	arrived bool
}

func byRank(a, b *lane) int { return cmp.Compare(a.rank, b.rank) }

// distrust takes l out of use until the peer has answered on it. TCP then starts slowly.
func (l *lane) distrust() { l.suspect, l.window = true, firstWindow }

func (l *lane) fresh() bool  { return !l.suspect && !l.worn }
func (l *lane) usable() bool { return !l.suspect && !l.held }

func (l *lane) late(now time.Duration) bool { return now < l.lateUntil }

// throttled reports whether chunks wait on a lane that sends under half a first flight in a round trip.
func (l *lane) throttled(rtt time.Duration) bool {
	waiting := l.usable() && len(l.flights) > 0 && l.progress.Unsent > 0
	return waiting && float64(l.progress.Rate)*rtt.Seconds() < firstWindow/2
}

// room returns how many more bytes the lane should be given.
func (l *lane) room(now, rtt time.Duration) int {
	if !l.usable() || l.late(now) {
		return 0
	}
	if len(l.flights) == 0 && now-l.wroteAt > 2*rtt+minTimeout {
		l.window = firstWindow // as TCP does after a pause
	}
	return l.unused() / packetBytes * packetBytes
}

func (l *lane) unused() int { return max(l.window, l.sure) - l.inFlight }

// waited returns how long the oldest flight has gone unacknowledged.
func (l *lane) waited(now time.Duration) time.Duration {
	if len(l.flights) == 0 {
		return 0
	}
	return now - l.flights[0].sentAt
}

// delivered reports whether the peer's system has the oldest flight and all that left before a time, or takes no more.
func (l *lane) delivered(before time.Duration) bool {
	last := len(l.flights) - 1
	for last > 0 && l.flights[last].sentAt >= before {
		last--
	}
	tcp := l.conn.Progress()
	return tcp.Trip != 0 && (tcp.Full || l.flights[last].end <= l.written-tcp.Pending)
}

var errBadAck = errors.New("the peer acknowledged what was not sent")

// acknowledge lands the flights that the peer has received. A full window doubles
// in a round trip, until flights begin to queue.
func (l *lane) acknowledge(received uint32, now time.Duration, p *path) error {
	n := int(received - l.acked)
	if n > len(l.flights) {
		return errBadAck
	}
	for _, f := range l.flights[:n] {
		p.measure(now - f.sentAt)
		p.arrivedUpTo = max(p.arrivedUpTo, f.sentAt)
		if p.queued(now-f.sentAt) && !p.firstTrip(f.sentAt) {
			l.window = max(l.window-f.bytes/2, firstWindow)
		} else if l.fullAt >= f.sentAt && !l.suspect {
			l.window = min(l.window+f.bytes, maxWindow)
		}
		l.inFlight -= f.bytes
		if f.chunk != nil {
			f.chunk.data = nil
		}
	}
	clear(l.flights[:n])
	l.flights, l.acked = l.flights[n:], received
	l.suspect = l.suspect && len(l.flights) > 0
	return nil
}

// write queues a frame on l, for unlock to flush. Every frame acknowledges the peer's.
func (t *Trunk) write(l *lane, seq uint64, data []byte, now time.Duration) {
	h := header{size: uint16(len(data)), received: l.received, epoch: t.epoch, seq: seq, credit: t.ownCredit()}
	// An acknowledgement is urgent if the next chunk would have to wait for it.
	h.urgent = seq == ping || seq != ackOnly && (l.unused() < packetBytes || now < t.path.reserveUntil)
	if s := t.session; s != nil {
		h.consumed, s.in.told = s.in.consumed, s.in.consumed
	}
	b := socket.NewBufferFor(headerBytes + len(data))
	b.B = append(h.appendTo(b.B), data...)
	l.owed, l.wroteAt = settled, now
	l.count(len(b.B))
	l.conn.Queue(b)
	if n := len(t.unflushed); n == 0 || t.unflushed[n-1] != l {
		t.unflushed = append(t.unflushed, l)
	}
}

// count notes a frame that is about to be queued. It may share a TLS record with those that
// are queued already, and the peer can read none of a record before it has all.
func (l *lane) count(bytes int) {
	before := l.written
	l.written += int64(bytes + recordBytes)
	if l.conn.Queued() == 0 {
		return
	}
	for i := len(l.flights) - 1; i >= 0 && l.flights[i].end == before; i-- {
		l.flights[i].end = l.written
	}
}

// ping writes a frame that the peer acknowledges at once.
func (t *Trunk) ping(l *lane, now time.Duration) {
	t.fly(l, flight{bytes: packetBytes}, ping, nil, now)
}

// fly writes a frame that the peer must acknowledge.
func (t *Trunk) fly(l *lane, f flight, seq uint64, data []byte, now time.Duration) {
	f.sentAt, f.leavesAt = now, now
	l.inFlight += f.bytes
	if len(l.flights) > 0 && l.inFlight > max(firstWindow, l.sure) {
		f.leavesAt = max(now, l.flights[0].sentAt+t.path.rtt)
	}
	t.write(l, seq, data, now)
	f.end = l.written
	l.flights = append(l.flights, f)
}

// addLane makes a lane of a connection that has begun.
func (t *Trunk) addLane(c *socket.Conn, rank int64) *lane {
	l := &lane{conn: c, rank: rank, madeAt: t.group.now(), window: firstWindow, sure: c.SureWindow()}
	t.path.sure = l.sure
	at, _ := slices.BinarySearchFunc(t.lanes, l, byRank)
	t.lanes, t.unflushed = slices.Insert(t.lanes, at, l), append(t.unflushed, l)
	l.held = t.usableLanes() > t.wish() && !t.path.moving(l.madeAt)
	return l
}

// serveAndUnlock reads a lane whose handshake is done, until it ends.
func (t *Trunk) serveAndUnlock(l *lane) {
	if t.life.Err() != nil || l.closed {
		t.closeLane(l, nil)
		t.unlock()
		return
	}
	now := t.group.now()
	t.dropForgottenLanes(now)
	t.follow(t.peer.Epoch)
	t.resume()
	t.transmit(now)
	t.unlock()
	defer t.group.Movables.Add(l.conn)()
	l.conn.BeforeRead(func() {
		if t.wide.Load() {
			t.group.line.await()
		}
	})
	err := l.conn.Serve(func(data []byte) (int, error) { return t.receive(l, data) })
	t.mu.Lock()
	defer t.unlock()
	now = t.group.now()
	broke := !l.closed && len(l.flights) > 0
	t.closeLane(l, err)
	if broke && t.session != nil { // some firewalls reset what they have forgotten
		t.doubt(now)
		t.probeIfNeeded(now)
	}
	t.transmit(now)
}

// closeLane leaves l's chunks to the other lanes. The session ends with the last lane.
func (t *Trunk) closeLane(l *lane, cause error) {
	if l.closed {
		return
	}
	l.closed = true
	l.conn.Abort()
	t.lanes = slices.DeleteFunc(t.lanes, func(other *lane) bool { return other == l })
	t.takeBack(l)
	t.endIfLaneless(cause)
}

// endIfLaneless waits for hellos to be answered. A peer that has taken a new lane may close the old ones first.
func (t *Trunk) endIfLaneless(cause error) {
	if len(t.lanes) == 0 && t.dials.greeting == 0 {
		t.endSession(cause)
	}
}

// closeLanes ends the session too.
func (t *Trunk) closeLanes(cause error) {
	t.closeLanesIf(cause, func(*lane) bool { return true })
	t.endSession(cause)
}

func (t *Trunk) closeLanesIf(cause error, doomed func(*lane) bool) {
	for _, l := range slices.Clone(t.lanes) {
		if doomed(l) {
			t.closeLane(l, cause)
		}
	}
}
