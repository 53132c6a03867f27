package node

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// working returns a node that has served so many reads a second for a while.
func working(tuning Tuning, reads uint64) *Node {
	n := bare()
	n.tuned, n.env.Tuning, n.env.Mono = tuning, tuning, gateway.MonoOrigin
	for range 500 {
		n.tickedAt, n.env.Mono = n.env.Mono, n.env.Mono+10*ms
		n.gateway.CountReads(reads / 100)
		n.paceCopies()
	}
	return n
}

// settle returns the gap after a long run of the same wait.
func (n *Node) settle(wait stamp.Time) (gap stamp.Time) {
	for range 5000 {
		gap = n.NoteWait(wait)
	}
	return gap
}

func TestCalmNodeHasNoRounds(t *testing.T) {
	for name, waitOf := range map[string]func(sample int) stamp.Time{
		"early timers":   func(int) stamp.Time { return -ms },
		"prompt wakings": func(sample int) stamp.Time { return stamp.Time(sample % 60) },
		"rare stalls": func(sample int) stamp.Time {
			return map[bool]stamp.Time{false: 20, true: stamp.Second}[sample%200 == 0]
		},
	} {
		n := working(DefaultTuning(), 20_000)
		for sample := range 5000 {
			if gap := n.NoteWait(waitOf(sample)); gap != 0 || n.env.Tuning != DefaultTuning() {
				t.Fatalf("%s: sample %d gave a gap of %v and %+v", name, sample, gap.Duration(), n.env.Tuning)
			}
		}
	}
}

func TestEarlyTimersDoNotOffsetWaits(t *testing.T) {
	n, gap := working(DefaultTuning(), 20_000), stamp.Time(0)
	for range 1000 {
		n.NoteWait(-ms)
		gap = n.NoteWait(ms)
	}
	if gap == 0 {
		t.Error("no rounds, though every other waking waits for a millisecond")
	}
}

func TestGapGrowsWithTheWaitUpToALimit(t *testing.T) {
	var last stamp.Time
	gaps := map[stamp.Time]bool{}
	for wait := stamp.Time(10); wait < stamp.Second; wait += wait / 10 {
		gap := working(DefaultTuning(), 20_000).settle(wait)
		// A forwarded write takes several rounds.
		if gap < last || gap > DefaultTuning().WriteWait/4 {
			t.Fatalf("a wait of %v gives a gap of %v, after %v", wait.Duration(), gap.Duration(), last.Duration())
		}
		last, gaps[gap] = gap, true
	}
	if len(gaps) < 4 {
		t.Errorf("the only gaps are %v", gaps)
	}
}

func TestGapIsBoundedByTheNodesWork(t *testing.T) {
	gapAt := func(reads uint64) stamp.Time { return working(DefaultTuning(), reads).settle(10 * ms) }
	if idle, light, busy := gapAt(0), gapAt(1000), gapAt(20_000); idle >= light || light >= busy || 2*idle > busy {
		t.Errorf("the gap is %v when idle, %v under light work and %v when busy", idle.Duration(), light.Duration(), busy.Duration())
	}
}

func TestHeartbeatStretchesAndReturns(t *testing.T) {
	quick, slow := DefaultTuning(), DefaultTuning()
	quick.Heartbeat, quick.Stream = ms, 2*ms
	slow.Heartbeat, slow.Stream = 50*ms, 200*ms
	for _, tuned := range []Tuning{DefaultTuning(), quick, slow} {
		n := working(tuned, 20_000)
		gap := n.settle(10 * ms)
		got, rest := n.env.Tuning, tuned
		rest.Heartbeat, rest.Stream = got.Heartbeat, got.Stream
		if gap == 0 || got.Heartbeat < max(gap, tuned.Heartbeat) || got.Stream < max(got.Heartbeat, tuned.Stream) || got != rest {
			t.Errorf("a gap of %v turned %+v into %+v", gap.Duration(), tuned, got)
		}
		if gap := n.settle(0); gap != 0 || n.env.Tuning != tuned {
			t.Errorf("calm left a gap of %v, and %+v in place of %+v", gap.Duration(), n.env.Tuning, tuned)
		}
	}
}

// gapUnder returns the gap of a starved node that has served so many reads a second,
// and whose group has committed so many writes.
func gapUnder(t *testing.T, reads, writes uint64) (gap stamp.Time) {
	n := New(Config{ID: topology.MakeID(0, 1), Map: &topology.Map{Shards: 1}, Arenas: slab.Arenas{slab.NewOnHeap()}, Tuning: DefaultTuning()}, nil)
	var journal wire.Writer
	for step := range uint64(300) {
		run := wire.Run{Prev: step * writes / 100, Last: (step + 1) * writes / 100}
		for seq := run.Prev; seq < run.Last; seq++ {
			run.Entries = append(run.Entries, mvcc.AppendRaw(nil, &mvcc.Entry{From: 1, Safe: 1, Seq: seq + 1, Key: []byte("fare")}))
		}
		journal.Put(0, &wire.Logged{Log: 1, Run: run})
		if err := n.Replay(journal.Take()); err != nil {
			t.Fatal(err)
		}
		n.tickedAt, n.env.Mono = n.env.Mono, n.env.Mono+10*ms
		n.gateway.CountReads(reads / 100)
		n.paceCopies()
		gap = n.NoteWait(10 * ms)
	}
	return gap
}

// A round ends 4 ms before 512 reads have come, and a write counts as 8.
func TestRoundsShortenAndEndAsWorkComesFaster(t *testing.T) {
	for _, c := range []struct {
		reads, writes uint64
		want          stamp.Time
	}{
		{20_000, 0, maxGap},
		{32_000, 0, 12 * ms},
		{64_000, 0, 4 * ms},
		{102_400, 0, ms},
		{120_000, 0, 0},
		{24_000, 1000, 12 * ms},
		{24_000, 5000, 4 * ms},
		{24_000, 12_000, 0},
	} {
		// The rates are rounded down a little.
		if gap := gapUnder(t, c.reads, c.writes); gap < c.want || gap > c.want+c.want/100 {
			t.Errorf("%d reads and %d writes a second give a gap of %v, not %v", c.reads, c.writes, gap.Duration(), c.want.Duration())
		}
	}
}
