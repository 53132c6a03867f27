package relay

import "time"

// Acknowledgements are late when the relays have stopped carrying a path. They are also late when
// the peer, its machine or the network is behind, and there the node's own connections would only
// add packets. So the two ways race: the node pings the peer on its own connection, and the path
// leaves the relays only if they still bring nothing after the answer has come.
//
// A race begins when the relay reports a stall, or nothing has been acknowledged for raceAfter.
// After the pong, the relays lose at the next such report, or after the rest of stalledAfter.
const stalledAfter = 400 * time.Millisecond

// raceAfter is shorter between regions. A firewall that has forgotten the relays' connection has
// forgotten the node's too, and it takes traffic and time to find out.
func (l *Links) raceAfter(p *path) time.Duration {
	if l.near(p) {
		return stalledAfter / 2
	}
	return stalledAfter / 4
}

// race is how far one has come. Any acknowledgement ends it.
type race uint8

const (
	noRace race = iota
	pinged
	outrun
)

// Even a race that is won does not show that the node's own connections could carry all its batches.
// On a machine that is short of processors, their packets would stall its other links too, and no
// path would come back. So the more that it sends, the longer a stall must last before a race.
const (
	// bearableBatches a second, from all of a machine's nodes, could each have a packet.
	bearableBatches = 20_000
	// Each one more adds batchPatience, up to retryAfter.
	batchPatience = 20 * time.Microsecond
)

// load has about a second's batches, and the wait that they call for.
type load struct {
	batches  int
	patience time.Duration
}

func (l *Links) weighLoad() {
	excess := 0
	if l.board != nil && l.board.round.Load() > 0 {
		excess = max(l.load.batches*l.Nodes()-bearableBatches, 0)
	}
	l.load.patience = min(time.Duration(excess)*batchPatience, retryAfter)
	l.load.batches -= l.load.batches / int(time.Second/sweepEvery)
}

// timeAnswer learns how late the peer's acknowledgements come, even those of a way that the path has left.
func (l *Links) timeAnswer(p *path, through uint32) {
	if !after(through, p.confirmed) {
		return
	}
	if p.patience.Answered(l.now-p.awaitedAt, l.raceAfter(p), l.now) {
		l.Expect(p.id, p.patience.Wait(l.now))
	}
	p.confirmed, p.awaitedAt = through, l.now
}

// overdue reports whether a path has waited for longer than its peer's past and this machine's load explain.
func (l *Links) overdue(p *path) bool {
	return l.now-p.awaitedAt >= max(l.load.patience, p.patience.Wait(l.now))
}

// startRace reports false if the path is in one already, or has not waited long enough.
func (l *Links) startRace(p *path) bool {
	if p.race != noRace || p.keptBytes() == 0 || !l.overdue(p) {
		return false
	}
	h := header{kind: ping, session: p.theirs, number: p.acked}.encode()
	l.sendDirect(p.id, h[:], nil)
	p.race, l.unsent = pinged, true
	return true
}

// raced takes a ping or a pong.
func (l *Links) raced(p *path, h header) {
	if h.kind == ping {
		answer := header{kind: pong, session: p.theirs, number: h.number}.encode()
		l.sendDirect(p.id, answer[:], nil)
		l.unsent = true
		return
	}
	l.takeDelivered() // what waits there came before the pong
	if p.race == pinged && h.number == p.acked {
		p.race, p.since = outrun, l.now
	}
}

// avoid takes the relay's report about a machine. One race speaks for all the paths there, and
// each report starts another, since that peer may be paused. Trials go on, since they lose nothing.
func (l *Links) avoid(addr string, what trouble) {
	lost, started := what == ended, false
	for _, p := range l.paths {
		lost = lost || p.addr == addr && p.race == outrun
	}
	for _, p := range l.paths {
		switch {
		case p.addr != addr || p.way != relayed:
		case lost, !l.near(p) && l.overdue(p): // few paths cross to a far machine, and their race would take a long trip
			l.leaveStalled(p)
			l.unsent = true
		case !started:
			started = l.startRace(p)
		}
	}
}
