package sim

import (
	"hash/crc32"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// backlogBytes is what Queued says of a link that has no room.
const backlogBytes = 1 << 30

// wishLife is how long a link is tried for. A real mesh tries for 3 s, which few
// simulated faults would outlast.
const wishLife = 600 * ms

// pipe is one direction between two machines. It carries, in order, the news of
// each connection, its batches, and the news of its end.
type pipe struct {
	w        *world
	from, to *machine
	back     *pipe
	link     *link
	items    []item
	bytes    int
	due      bool // an event will deliver the first item
	deliver  func()

	// wantedUntil is when from's last wish for the link lapses.
	wantedUntil stamp.Time
	// known is the connection that from was last told of, or zero.
	known int
	delay stamp.Time
	// window is how many bytes may be under way before the sender must queue.
	window int
	// cuts, jams and lag are the faults in force.
	cuts, jams int
	lag        stamp.Time
	// refused says that from found no room, and is waiting for some.
	refused bool
}

// link is what the two pipes between a pair of machines share.
type link struct {
	connection  int // counts them
	up, dialing bool
}

// item is a batch, or else the news that a connection has begun or (if zero) ended.
type item struct {
	// writes is how many had been issued when a batch was sent.
	writes     int
	at         stamp.Time
	batch      []byte
	connection int
}

func (w *world) wire(a, b *machine) {
	l := &link{}
	ab, ba := &pipe{w: w, from: a, to: b, link: l}, &pipe{w: w, from: b, to: a, link: l}
	ab.back, ba.back = ba, ab
	for _, p := range []*pipe{ab, ba} {
		p.deliver = p.deliverFirst
		p.delay = w.wan[a.region][b.region] + w.between(w.lan/4, w.lan)
		p.window = backlogBytes
		if !w.gentle() && w.percent(20) {
			p.window = pick(w.dice, 500, 5000)
		}
		p.from.pipes[p.to.index] = p
	}
}

func (m *machine) pipeTo(id topology.NodeID) *pipe {
	i := slices.IndexFunc(m.pipes, func(p *pipe) bool { return p != nil && p.to.id == id })
	if i < 0 {
		m.w.failf("bad link: %v wants one to node %d", m, id)
	}
	return m.pipes[i]
}

// Open implements node.Links.
func (m *machine) Open(to topology.NodeID) {
	p := m.pipeTo(to)
	p.wantedUntil = m.w.now + wishLife
	p.dial()
}

// Send implements node.Links.
func (m *machine) Send(to topology.NodeID, frames []byte) (spare []byte) {
	w, p := m.w, m.pipeTo(to)
	w.result.Digest = crc32.Update(w.result.Digest, crc32.IEEETable, frames)
	w.checkDictionaries(frames, p.to)
	if w.opts.OnFrames != nil {
		w.opts.OnFrames(frames)
	}
	if w.tap != nil {
		w.tap(p, frames)
	}
	if !p.link.up || p.known != p.link.connection || len(frames) == 0 {
		return frames
	}
	var buf []byte
	if n := len(w.spare); n > 0 {
		buf, w.spare = w.spare[n-1][:0], w.spare[:n-1]
	}
	p.bytes += len(frames)
	p.put(item{at: w.now + p.transit(), batch: append(buf, frames...), writes: len(w.writes)})
	return frames
}

// Queued implements node.Links.
func (m *machine) Queued(to topology.NodeID) int {
	if p := m.pipeTo(to); p.full() {
		p.refused = true
		return backlogBytes
	}
	return 0
}

// Unread implements node.Links. Simulated machines have no receive buffers.
func (m *machine) Unread(to topology.NodeID) int { return m.Queued(to) }

func (p *pipe) full() bool { return p.jams > 0 || p.bytes > p.window && !p.w.healed }

func (p *pipe) transit() stamp.Time {
	w := p.w
	d := p.delay + p.lag + w.between(0, w.lan/2)
	if w.stallOdds > 0 && !w.healed && w.IntN(w.stallOdds) == 0 {
		d += w.spread(ms, w.stall)
	}
	return d
}

func (p *pipe) put(it item) {
	p.items = append(p.items, it)
	p.wake()
}

// wake sets the pipe going again after anything that may have held it up.
func (p *pipe) wake() {
	if !p.due && len(p.items) > 0 {
		p.due = true
		p.w.queue.push(max(p.items[0].at, p.w.now), p.deliver)
	}
	if p.refused && !p.full() {
		p.refused = false
		p.from.flushSoon()
	}
}

func (p *pipe) deliverFirst() {
	p.due = false
	if len(p.items) == 0 || p.to.paused || p.cuts > 0 && p.items[0].batch != nil {
		return
	}
	if it := p.items[0]; it.at <= p.w.now {
		p.items = slices.Delete(p.items, 0, 1)
		p.bytes -= len(it.batch)
		p.hand(it)
	}
	p.wake()
}

func (p *pipe) hand(it item) {
	w, m := p.w, p.to
	m.enter()
	switch {
	case it.batch != nil:
		if w.opts.Traffic {
			w.logf("%v > %v: %s", p.from, m, describe(it.batch))
		}
		w.noteHeard(p.from, m, it.writes)
		if err := m.node.Receive(p.from.id, it.batch); err != nil {
			w.failf("bad frames: %v refused a batch from %v: %v", m, p.from, err)
		}
		clear(it.batch) // shows up a node that keeps it
		w.spare = append(w.spare, it.batch)
	case it.connection != 0:
		p.back.known = it.connection
		m.node.LinkUp(p.from.id)
	default:
		p.back.known, p.back.wantedUntil = 0, 0
		m.node.LinkDown(p.from.id)
	}
	m.leave()
}

// dial makes a connection soon, if one is wanted and possible.
func (p *pipe) dial() {
	w, l := p.w, p.link
	possible := func() bool {
		return !l.up && w.now < max(p.wantedUntil, p.back.wantedUntil) && p.cuts+p.back.cuts == 0 && p.from.running() && p.to.running()
	}
	if l.dialing || !possible() {
		return
	}
	l.dialing = true
	w.after(p.delay+w.spread(100, 30*ms), func() {
		l.dialing = false
		if possible() {
			l.up = true
			l.connection++
			p.put(item{at: w.now + w.between(0, p.delay), connection: l.connection})
			p.back.put(item{at: w.now + w.between(0, p.delay), connection: l.connection})
		}
	})
}

// sever breaks the connection. Each direction loses some of its last batches,
// and each end learns of it within notice.
func (p *pipe) sever(notice stamp.Time) {
	w := p.w
	if !p.link.up {
		return
	}
	p.link.up = false
	for _, p := range []*pipe{p, p.back} {
		lose := w.IntN(len(p.items) + 1)
		if p.cuts > 0 || w.percent(30) {
			lose = len(p.items)
		}
		for n := len(p.items); lose > 0 && p.items[n-1].batch != nil; n, lose = n-1, lose-1 {
			p.bytes -= len(p.items[n-1].batch)
			p.items = p.items[:n-1]
		}
		if p.to.node != nil {
			p.put(item{at: w.now + w.spread(50, notice)})
		}
	}
	p.dial()
}

// cut silently stops the pipe until the returned function is called. What was
// sent meanwhile arrives then, unless the connection has timed out.
func (p *pipe) cut() (mend func()) {
	p.cuts++
	p.timeOutIf(func() bool { return p.cuts > 0 })
	return func() {
		p.cuts--
		p.wake()
		p.dial()
	}
}

func (p *pipe) timeOutIf(silent func() bool) {
	p.w.after(p.w.spread(50*ms, second), func() {
		if silent() {
			p.sever(10 * ms)
		}
	})
}
