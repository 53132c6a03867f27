package relay

import (
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// awaiting returns Links with two relayed paths to one machine, each of which awaits an acknowledgement.
func awaiting(t *testing.T) (l *Links, paths [2]*path, relay *attachment) {
	t.Helper()
	l, _, relay = attached(t)
	for i := range paths {
		p := &path{id: topology.MakeID(self.Region(), 5+i), ours: testSession, theirs: testSession, addr: "there", way: relayed}
		l.paths[p.id], paths[i] = p, p
		l.Send(p.id, []byte("frames"))
	}
	return l, paths, relay
}

func (l *Links) pass(span time.Duration) {
	for range span / sweepEvery {
		l.sweep()
	}
}

func (l *Links) hearPong(t *testing.T, p *path, number uint32) {
	t.Helper()
	h := header{kind: pong, session: testSession, number: number}.encode()
	testutil.NoError(t, l.receive(p.id, h[:], false))
}

func TestAPathStaysOnTheRelaysWhileItsOwnConnectionIsNoQuicker(t *testing.T) {
	l, _, _ := awaiting(t)
	pings := 0
	for range time.Minute / sweepEvery {
		l.batch = nil
		l.avoid("there", stalled)
		if l.sweep(); l.batch != nil {
			pings++
		}
	}
	if use := l.Use(); use.Links != 2 || use.Fallbacks != 0 || pings != 2 {
		t.Errorf("after a minute: %+v, and %d pings", use, pings)
	}
}

func TestAPathLeavesRelaysThatItsOwnConnectionHasOutrun(t *testing.T) {
	l, paths, _ := awaiting(t)
	l.pass(l.raceAfter(paths[0]))
	l.hearPong(t, paths[0], 0)
	if l.pass(stalledAfter - l.now - sweepEvery); paths[0].way != relayed {
		t.Error("the relays had no time to follow")
	}
	if l.sweep(); paths[0].way != direct || paths[1].way != relayed || l.now > 400*time.Millisecond {
		t.Errorf("after %v the path goes by way %d, and that to a paused peer by way %d", l.now, paths[0].way, paths[1].way)
	}
}

func TestAStallThatOutlastsAPongMovesAMachinesPaths(t *testing.T) {
	l, paths, relay := awaiting(t)
	report := func() {
		address := addressOf(uint16(stalled), self, introduction)
		relay.out.Put(address[:], []byte("there"))
		relay.out.Publish()
	}
	report()
	report()
	l.Poll()
	report()
	l.hearPong(t, paths[0], 0)
	if l.Poll(); l.Use().Links != 2 {
		t.Error("a report from before the pong counted")
	}
	report()
	if l.Poll(); l.Use().Links != 0 {
		t.Errorf("%d paths stayed", l.Use().Links)
	}
}

func TestAnAcknowledgementEndsARace(t *testing.T) {
	l, paths, _ := awaiting(t)
	p := paths[0]
	l.Send(p.id, []byte("frames"))
	l.pass(l.raceAfter(paths[0]))
	l.acknowledged(p, 1)
	l.pass(l.raceAfter(paths[0]))
	l.hearPong(t, p, 0)
	if l.pass(time.Second); p.way != relayed {
		t.Error("the pong of an earlier race counted")
	}
}

func TestAPingIsAnsweredOnTheNodesOwnConnection(t *testing.T) {
	l, paths, _ := awaiting(t)
	l.Release(nil)
	h := header{kind: ping, session: testSession, number: 9}.encode()
	testutil.NoError(t, l.receive(paths[0].id, h[:], false))
	if got := parseHeader(l.batch); got != (header{kind: pong, session: testSession, number: 9}) || !l.Dirty() {
		t.Errorf("the answer is %+v, and due: %t", got, l.Dirty())
	}
}

func TestAPathToAnotherRegionSoonTriesItsOwnConnectionAndLeavesAtAStall(t *testing.T) {
	l, near, _ := awaiting(t)
	far := &path{id: topology.MakeID(self.Region()+1, 5), theirs: testSession, addr: "abroad", way: relayed}
	l.paths[far.id] = far
	l.Send(far.id, []byte("frames"))
	if l.pass(100 * time.Millisecond); far.race != pinged || far.way != relayed || near[0].race != noRace {
		t.Errorf("the far path is %+v, and a near one %+v", far, near[0])
	}
	if l.avoid("abroad", stalled); far.way != direct {
		t.Error("it waits for the pong")
	}
}

func TestAPathReturnsToTheRelaysHoweverLateItsTrialIsAcknowledged(t *testing.T) {
	l, paths, _ := awaiting(t)
	p := paths[0]
	l.avoid("there", ended)
	first := p.sent + 1
	for range 5 {
		l.Send(p.id, []byte("frames"))
		l.pass(retryAfter)
	}
	if l.acknowledged(p, first); p.way != relayed {
		t.Errorf("the path goes by way %d", p.way)
	}
}

func TestOnlyAMachineThatCannotBearItsOwnPacketsSitsOutAShortStall(t *testing.T) {
	const nodes = 10
	for name, c := range map[string]struct {
		batches     int
		round, want time.Duration
	}{
		"a light load":        {bearableBatches / nodes, minRound, sweepEvery},
		"processors to spare": {bearableBatches, 0, sweepEvery},
		"neither":             {bearableBatches, minRound, retryAfter},
	} {
		l, paths, _ := awaiting(t)
		l.board.nodes.Store(nodes)
		l.board.round.Store(int64(c.round))
		for l.load.batches = c.batches; paths[0].race+paths[1].race == noRace; l.avoid("there", stalled) {
			l.sweep()
		}
		if l.now != c.want {
			t.Errorf("with %s, the race began after %v", name, l.now)
		}
	}
}

func TestAStreamToAnotherRegionKeepsToTheRelaysAndABacklogDoesNot(t *testing.T) {
	for name, c := range map[string]struct {
		from, want       way
		bytes, eachSweep int
	}{
		"a stream in long rounds":  {direct, relayed, 40 << 10, 2},
		"a stream after a stall":   {relayed, relayed, 256 << 10, 1},
		"a backlog in small steps": {direct, direct, 16 << 10, 8},
		"a flood":                  {relayed, direct, 256 << 10, 3},
	} {
		l, _, _ := attached(t)
		far := &path{id: topology.MakeID(self.Region()+1, 5), theirs: testSession, addr: "abroad", way: c.from, since: -retryAfter}
		l.paths[far.id] = far
		for range 2 {
			for range c.eachSweep {
				l.Send(far.id, make([]byte, c.bytes))
			}
			l.sweep()
		}
		if l.acknowledged(far, far.sent); far.way != c.want {
			t.Errorf("%s goes by way %d", name, far.way)
		}
	}
}
