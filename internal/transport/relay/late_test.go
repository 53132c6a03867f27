package relay

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/transport/patience"
)

// abroad returns Links with a relayed path to another region, and a function that sends a batch on it.
func abroad(t *testing.T) (*Links, *path, func(bytes int)) {
	t.Helper()
	l, _, relay := attached(t)
	p := &path{id: topology.MakeID(self.Region()+1, 5), theirs: testSession, addr: "abroad", way: relayed}
	l.paths[p.id] = p
	return l, p, func(bytes int) {
		l.Send(p.id, make([]byte, bytes))
		l.relay.out.Publish()
		testutil.NoError(t, relay.in.Drain(func([]byte) {}))
	}
}

func TestAPeerThatKeepsAnsweringLateIsWaitedForButNotForEver(t *testing.T) {
	l, p, send := abroad(t)
	const late = 600 * time.Millisecond
	stall := func(span time.Duration) {
		send(100)
		for range span / sweepEvery {
			l.sweep()
			l.avoid(p.addr, stalled)
		}
	}
	for range 3 {
		send(100)
		l.pass(late)
		l.acknowledged(p, p.sent)
	}
	for range 50 {
		if stall(late); p.way != relayed || p.race != noRace {
			t.Fatalf("after %v the path is %+v", l.now, p)
		}
		l.acknowledged(p, p.sent)
	}
	if stall(patience.Most); p.way != direct {
		t.Error("a path that has died stays on the relays")
	}
}

func TestAPathWhosePeerLagsHoldsItsNodeBackAndSendsNothingTwice(t *testing.T) {
	l, p, send := abroad(t)
	const batch, window = 32 << 10, 256 << 10
	for l.Queued(p.id) < window {
		send(batch)
		if l.sweep(); p.way != relayed {
			t.Fatalf("it left with %d batches under way", p.sent)
		}
	}
	if l.acknowledged(p, p.sent); l.Queued(p.id) != 0 {
		t.Errorf("%d bytes still count as queued", l.Queued(p.id))
	}
	// Whatever the node sends, what is kept has a bound.
	send(batch)
	l.pass(stalledAfter)
	for range maxLateBytes/batch + 1 {
		send(batch)
	}
	if p.way != direct {
		t.Errorf("the path keeps %d bytes", p.keptBytes())
	}
}

func TestARelayKeepsWhatARingHasNoRoomFor(t *testing.T) {
	node, end := joined(t)
	g := &guest{attachment: *end}
	r := &relay{nodes: map[topology.NodeID]*guest{self: g}, guests: []*guest{g}}
	const size = 64 << 10
	address := addressOf(0, self, peer)
	record := slices.Concat(address[:], make([]byte, size))
	for i := range uint32(2 * maxWaitingBytes / size) {
		binary.LittleEndian.PutUint32(record[addressBytes:], i)
		r.deliver(record)
	}
	var taken uint32
	for before := ^taken; taken != before; {
		before = taken
		r.wakeGuests()
		testutil.NoError(t, node.in.Drain(func(record []byte) {
			if got := binary.LittleEndian.Uint32(record[addressBytes:]); got != taken {
				t.Fatalf("record %d came in place of %d", got, taken)
			}
			taken++
		}))
	}
	if bytes := taken * size; bytes < maxWaitingBytes || bytes > maxWaitingBytes+ringBytes+size || g.waitingBytes != 0 {
		t.Errorf("%d bytes came, and %d wait", bytes, g.waitingBytes)
	}
}

func TestAPeerThatIsFedStaysOnTheRelaysButAFloodLeaves(t *testing.T) {
	l, _, relay := attached(t)
	p := &path{id: topology.MakeID(self.Region(), 5), theirs: testSession, addr: "next door", way: relayed}
	l.paths[p.id] = p
	send := func(batches int) {
		for range batches {
			l.Send(p.id, make([]byte, 256<<10))
			l.relay.out.Publish()
			testutil.NoError(t, relay.in.Drain(func([]byte) {}))
			l.acknowledged(p, p.sent)
		}
	}
	for range 20 {
		send(2)
		l.sweep()
	}
	if p.way != relayed {
		t.Fatal("two full batches in each sweep took the path off the relays")
	}
	if send(4); p.way != direct {
		t.Error("a flood stays on the relays")
	}
}
