package replica

import (
	"runtime"
	"testing"
	"weak"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

func TestThinningBeginsWithoutAStall(t *testing.T) {
	const kept, added = 2000, 10
	s, _ := activeReplica()
	s.env.LogBytes, s.env.ThinBytes = 1<<40, 1<<40
	s.watermark[1], s.store.Horizon[1] = 0, stamp.Never
	for _, j := range s.others() {
		s.neighbours.peers[j].progress.Watermark[1] = stamp.Never
	}
	l := &s.origins[1].logs[0]
	takeBulk(s, kept)
	s.retention.trimLogs()
	s.env.ThinBytes = 0
	for step := range uint64(3) {
		s.retention.trimLogs()
		if len(l.entries) != int(l.last) || l.thinAt != 4*added*step {
			t.Fatalf("step %d has looked at %d of %d entries", step, l.thinAt, len(l.entries))
		}
		takeBulk(s, added)
	}
}

func TestThinningCopiesAnEntryOnce(t *testing.T) {
	var l log
	for seq := range uint64(4) {
		l.put(new(origin).clone(loggedAt(seq + 1).Run.Entries[0]))
	}
	seen := map[*byte]bool{&l.entries[3][0]: true}
	for seq := range uint64(3) {
		l.thinLast = 0
		l.thin(func(mvcc.Raw) bool { return true }, func(e mvcc.Raw) bool { return e.Seq() == seq+1 }, func([]mvcc.Raw) int { return 1 })
		seen[&l.entries[len(l.entries)-1][0]] = true
	}
	if len(l.entries) != 1 || len(seen) != 2 {
		t.Errorf("%d entries are left, and the last was copied %d times", len(l.entries), len(seen)-1)
	}
}

func TestASmallEntryKeepsNoLargeOneAlive(t *testing.T) {
	o := &origin{room: make([]byte, 0, maxChunkBytes)}
	small := o.encode(&mvcc.Entry{Seq: 1})
	large := weak.Make(&o.encode(&mvcc.Entry{Seq: 2, Record: mvcc.Record{Value: make([]byte, 8<<10)}})[0])
	if runtime.GC(); large.Value() != nil {
		t.Error("the large entry is still in memory")
	}
	runtime.KeepAlive(small)
	runtime.KeepAlive(o)
}

// logWrites gives a replica so many of a peer's writes, a millisecond apart, that end at start.
func logWrites(s *Replica, count int) *log {
	l := &s.local().logs[1]
	for i := range count {
		at := start - stamp.Time(count-i)*ms
		l.put(mvcc.AppendRaw(nil, &mvcc.Entry{Seq: uint64(i + 1), From: at, Safe: at}))
	}
	l.firm, s.watermark[s.home], s.exposure.synced = l.last, start, wire.Positions{1: l.last}
	s.env.LogBytes, s.env.ThinBytes = l.bytes, l.bytes
	return l
}

func TestLogsThatAReplayCappedAreKeptForAPeerThatStartsLater(t *testing.T) {
	s, _ := activeReplica()
	l := logWrites(s, 1000)
	s.env.LogBytes /= 2
	s.CapLogs()
	s.activate(start)
	if s.retention.trimLogs(); len(l.entries) != 500 {
		t.Fatalf("%d of 500 entries are left", len(l.entries))
	}
	s.retention.cappedThrough = start + 1
	if s.retention.trimLogs(); len(l.entries) == 500 {
		t.Error("they are still kept once the cap has taken an entry that the peer must lack")
	}
}

func TestABacklogIsDroppedInSteps(t *testing.T) {
	const count = 60_000
	s, _ := activeReplica()
	l := logWrites(s, count)
	for j := range s.neighbours.peers {
		s.neighbours.peers[j].progress.Watermark = s.watermark
	}
	if s.retention.trimLogs(); len(l.entries) != count-dropAtOnce {
		t.Errorf("one step dropped %d entries", count-len(l.entries))
	}
	for range count / dropAtOnce {
		s.retention.trimLogs()
	}
	if len(l.entries) > int(logSlack/ms) {
		t.Errorf("%d entries are left", len(l.entries))
	}
}

func TestALogInUseIsDroppedInStridesAndAnIdleOneWholly(t *testing.T) {
	const count, needed = 5 * strideEntries, 2*strideEntries + 3
	s, _ := activeReplica()
	l := logWrites(s, count)
	held := stamp.Vector{l.entries[count-needed-1].Safe() + logSlack}
	for _, want := range []int{3 * strideEntries, needed} {
		s.retention.dropUnneeded(&held, dropSpan)
		if len(l.entries) != want || l.base != uint64(count-want) || l.bytes != int64(want)*loggedBytes(l.entries[0]) {
			t.Errorf("%d entries of %d bytes are left after position %d, want %d", len(l.entries), l.bytes, l.base, want)
		}
	}
}

func TestAFloodIsDroppedFasterThanItCame(t *testing.T) {
	var l log
	for at := range stamp.Second / 10 {
		l.put(mvcc.AppendRaw(nil, &mvcc.Entry{Seq: uint64(at + 1), Safe: 10 * at}))
	}
	l.firm = l.last
	if l.dropThrough(stamp.Never, dropSpan); len(l.entries) == 0 || l.entries[0].Safe() < 4*step {
		t.Errorf("one step left %d of %d entries", len(l.entries), l.last)
	}
}
