package node

import (
	"math/rand/v2"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestCopiesFollowTheLoad(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		name         string
		ops, traffic uint64 // a second
		copying      stamp.Time
		least, most  uint64 // MiB in the last second
	}{
		{"idle", 0, mib / 4, 5 * stamp.Second, 120, 130},
		{"lightly used", 500, mib, 5 * stamp.Second, 40, 70},
		{"busy with reads", 50_000, mib, 5 * stamp.Second, 1, 3},
		{"busy", 8000, 8 * mib, 30 * stamp.Second, 3, 5},
		{"busy, and sending much", 8000, 40 * mib, 30 * stamp.Second, 18, 22},
		{"busy, after minutes of copying", 8000, 8 * mib, 730 * stamp.Second, 120, 130},
	} {
		n := bare()
		env := &n.env
		env.Tuning, env.Mono = DefaultTuning(), gateway.MonoOrigin
		beats := uint64(stamp.Second / env.Tuning.Heartbeat)
		var lastSecond uint64
		for at := -10 * stamp.Second; at < c.copying; at += env.Tuning.Heartbeat {
			n.tickedAt, env.Mono = env.Mono, env.Mono+env.Tuning.Heartbeat
			n.gateway.CountReads(c.ops / beats)
			env.Counters.BytesSent += c.traffic / beats
			if n.paceCopies(); at >= 0 {
				n.gateway.SetFlushGap(ms) // calls are delayed, so the copy earns no more
				sent := uint64(env.Repair.Copies.Rate) / beats
				env.Counters.BytesSent += sent
				env.Counters.SourcedBytes += sent
				if at >= c.copying-stamp.Second {
					lastSecond += sent
				}
			}
		}
		if got := lastSecond / mib; got < c.least || got > c.most {
			t.Errorf("%s: %d MiB a second, want %d to %d", c.name, got, c.least, c.most)
		}
	}
}

func TestCopiesSpeedUpUntilTheyDelayCalls(t *testing.T) {
	const mib, beat = 1 << 20, 4 * ms
	const least, full = 2 * mib, 128 * mib
	var p pacing
	var now stamp.Time
	var rate int64
	// Calls take a millisecond, and twice that while copies are faster than harmless.
	run := func(span stamp.Time, copying bool, harmless int64) {
		for end := now + span; now < end; now += beat {
			delay := ms
			if p.stepAt = now; !copying {
				p.began = now
			} else if rate > harmless {
				delay *= 2
			}
			rate = p.earn(least, full, delay, 0, now, beat)
		}
	}
	for _, c := range []struct {
		name        string
		span        stamp.Time
		copying     bool
		harmless    int64
		least, most int64
	}{
		{"before a copy", 10 * stamp.Second, false, full, least, least},
		{"in its first second", stamp.Second, true, full, least, 2 * least},
		{"with room to spare", 7 * stamp.Second, true, full, full, full},
		{"with less room", 2 * stamp.Second, true, 30 * mib, 28 * mib, 31 * mib},
		{"under a crowd", 2 * stamp.Second, true, 0, least, least},
	} {
		if run(c.span, c.copying, c.harmless); rate < c.least || rate > c.most {
			t.Errorf("%s, the rate is %d, want %d to %d", c.name, rate, c.least, c.most)
		}
	}
}

// bare returns a Node that has no map.
func bare() *Node {
	n := assemble()
	n.gateway = gateway.New(gateway.Config{Env: &n.env.View, Rand: rand.New(rand.NewPCG(1, 1))})
	return n
}

// The source has been one of two replicas, so each write has waited for its disk.
func TestACopyInBulkYieldsToTheSyncsThatCallsWaitFor(t *testing.T) {
	const mib, usual, beat = 1 << 20, ms, 4 * ms
	// The last disk turns slow whatever the copy does, so yielding would gain nothing.
	for _, c := range []struct{ harmless, least, most int64 }{{1 << 40, 1000, 2100}, {400, 250, 550}, {40, 25, 55}, {0, 1000, 2100}} {
		n := bare()
		env := &n.env
		env.Tuning, env.Mono = DefaultTuning(), gateway.MonoOrigin
		for at := -5 * stamp.Second; at < 10*stamp.Second; at += beat {
			rate, took := min(env.Repair.Earned.Rate+mib, 1000*mib), usual
			if at > crowdSpan && rate > c.harmless*mib {
				took *= 3
			}
			n.gateway.CountReads(100)
			n.pacing.syncs.begin(env.Mono, true)
			n.pacing.syncs.end(env.Mono+took, false)
			n.tickedAt, env.Mono = env.Mono, env.Mono+beat
			if n.paceCopies(); at >= 0 {
				env.Counters.SourcedBytes += uint64(rate * int64(beat) / int64(stamp.Second))
			}
		}
		if got := env.Repair.Earned.Rate / mib; got < c.least || got > c.most {
			t.Errorf("with a disk that takes %d MiB a second more, it has earned %d", c.harmless, got)
		}
		if n.pacing.usualDelay != 0 {
			t.Errorf("slow syncs have made %.0f the usual delay of calls", n.pacing.usualDelay)
		}
	}
}

func TestANodeThatHasTakenCopiesSinceItsStartEarnsARateAsASource(t *testing.T) {
	const mib, beat = 1 << 20, 4 * ms
	var p pacing
	var rate int64
	for now := beat; now < 15*stamp.Second; now += beat {
		if p.stepAt, p.progress.shards = now, 1; now > 10*stamp.Second {
			p.progress.shards, p.sourced.rate = 0, rate
		}
		rate = p.earn(2*mib, 128*mib, ms, 0, now, beat)
	}
	if rate < 128*mib {
		t.Errorf("its calls take no longer than before, yet it sends %d MiB a second", rate/mib)
	}
}

// Calls take as long as before on average, but a third of the time they take far longer.
func TestNoiseDoesNotStopACopy(t *testing.T) {
	const mib, beat = 1 << 20, 4 * ms
	var p pacing
	var rate int64
	for now := beat; now < 20*stamp.Second; now += beat {
		if p.stepAt = now; now < 10*stamp.Second {
			p.began = now
		}
		delay := [...]stamp.Time{2 * ms, 2 * ms, 5 * ms}[now/(40*ms)%3]
		rate = p.earn(2*mib, 128*mib, delay, 0, now, beat)
	}
	if rate < 100*mib {
		t.Errorf("it sends %d MiB a second", rate/mib)
	}
}
