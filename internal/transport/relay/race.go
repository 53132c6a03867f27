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

// startRace reports false if the path awaits nothing, or is in one already.
func (l *Links) startRace(p *path) bool {
	if p.race != noRace || p.keptBytes() == 0 {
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
		case lost, !l.near(p): // few paths cross to a far machine, and their race would take a long trip
			l.leaveStalled(p)
			l.unsent = true
		case !started:
			started = l.startRace(p)
		}
	}
}
