package cut

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestCutIsTheSlowestShardAndStepsOverGaps(t *testing.T) {
	a := NewAggregator(2)
	for _, step := range []struct {
		shard     keyspace.Shard
		watermark stamp.Time
		gap       wire.Gap
		want      stamp.Time
	}{
		{shard: 0, watermark: 100, want: 0}, // shard 1 is unheard
		{shard: 1, watermark: 90, want: 90},
		{shard: 0, watermark: 900, gap: wire.Gap{Low: stamp.Vector{1: 100}, Ends: [stamp.MaxRegions]stamp.Vector{1: {1: 800}}}, want: 90},
		{shard: 1, watermark: 500, want: 100},
		{shard: 1, watermark: 850, want: 850},
	} {
		a.Add(&wire.Reach{Shards: []keyspace.Shard{step.shard}, Watermark: stamp.Vector{1: step.watermark}, Gap: step.gap}, 0)
		if got := a.Cut(0, 0, 0, &stamp.Vector{}, 1000)[1]; got != step.want {
			t.Fatalf("after %+v the cut is %d", step, got)
		}
	}
}

const (
	second = stamp.Second
	start  = 100 * second
)

// region reports two shards' reach for region 1 to an Aggregator.
type region struct {
	*Aggregator
	now     stamp.Time
	cut     stamp.Vector
	retired uint8
}

func newRegion() *region {
	r := &region{Aggregator: NewAggregator(2), now: start}
	r.report(0, start, wire.Reach{})
	r.report(1, start, wire.Reach{})
	return r
}

func (r *region) report(shard keyspace.Shard, reach stamp.Time, m wire.Reach) {
	m.Shards, m.Watermark = []keyspace.Shard{shard}, stamp.Vector{1: reach}
	r.Add(&m, r.now)
	cut := r.Cut(0, r.retired, 0, &r.cut, r.now)
	r.cut.Merge(&cut)
}

// run calls report every 10 ms for three seconds.
func (r *region) run(report func()) {
	for range 300 {
		r.now += 10 * stamp.Millisecond
		report()
	}
}

func (r *region) expect(t *testing.T, want stamp.Time) {
	t.Helper()
	if r.cut[1] != want {
		t.Fatalf("%v after the start, the cut is at %v, not %v", (r.now - start).Duration(), (r.cut[1] - start).Duration(), (want - start).Duration())
	}
}

func TestASilentGroupIsLeftOutUntilItHasCaughtUp(t *testing.T) {
	r := newRegion()
	r.run(func() { r.report(0, r.now, wire.Reach{}) })
	r.expect(t, r.now)
	r.run(func() {
		r.report(1, start, wire.Reach{})
		r.report(0, r.now, wire.Reach{})
	})
	r.expect(t, r.now)
	caughtUp := r.now
	r.run(func() {
		r.report(1, caughtUp, wire.Reach{})
		r.report(0, r.now, wire.Reach{})
	})
	r.expect(t, caughtUp)
}

func TestNoGroupIsLeftOutInAPartition(t *testing.T) {
	r := newRegion()
	r.run(func() { r.report(0, start+1, wire.Reach{}) })
	r.expect(t, start)
}

func TestNoGroupIsLeftOutForARetiredRegion(t *testing.T) {
	r := newRegion()
	r.retired = 1 << 1
	r.run(func() { r.report(0, min(r.now, start+second/2), wire.Reach{}) })
	r.expect(t, start)
}

func TestAGroupIsLeftOutOnlyOnceNoAggregatorHearsIt(t *testing.T) {
	r := newRegion()
	if r.Heard(r.now) != 0b11 || r.Heard(r.now+lately) != 0 || NewAggregator(2).Heard(0) != 0 {
		t.Fatal("only an aggregator with recent reports may vouch for the groups")
	}
	r.run(func() {
		r.report(0, r.now, wire.Reach{})
		r.HeardElsewhere(0b11)
	})
	r.expect(t, start)
	if r.Heard(r.now) != 0b01 {
		t.Fatal("it passes on another's word")
	}
	r.run(func() { r.report(0, r.now, wire.Reach{}) })
	r.expect(t, r.now)
}

func TestAPausedAggregatorLeavesNobodyOut(t *testing.T) {
	r := newRegion()
	r.now += 10 * second
	r.report(0, r.now, wire.Reach{})
	r.expect(t, start)
}

func TestOnlyAStarvedGroupIsLeftOutWhenANodeOverflows(t *testing.T) {
	for _, c := range []struct {
		starved     uint8
		overflowing bool
	}{{1 << 1, false}, {0, true}, {1 << 2, true}, {1 << 1, true}} {
		r := newRegion()
		r.run(func() {
			r.report(1, start, wire.Reach{Starved: c.starved})
			r.report(0, r.now, wire.Reach{Overflowing: c.overflowing})
		})
		if c.starved == 1<<1 && c.overflowing {
			r.expect(t, r.now)
		} else {
			r.expect(t, start)
		}
	}
}

func TestANewAggregatorPassesNoGroupThatItHasYetToHear(t *testing.T) {
	r := &region{Aggregator: NewAggregator(2), now: start + second/10, cut: stamp.Vector{1: start}}
	r.report(0, r.now, wire.Reach{})
	r.expect(t, start)
}

func TestANewAggregatorPassesNoGroupOnTheWordOfARestartedReplica(t *testing.T) {
	r := &region{Aggregator: NewAggregator(2), now: start + second/10, cut: stamp.Vector{1: start}}
	r.report(1, 0, wire.Reach{})
	r.report(0, r.now, wire.Reach{})
	r.expect(t, start)
}
