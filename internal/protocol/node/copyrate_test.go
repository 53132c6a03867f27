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

// bare returns a Node that has no map.
func bare() *Node {
	n := assemble()
	n.gateway = gateway.New(gateway.Config{Env: &n.env.View, Rand: rand.New(rand.NewPCG(1, 1))})
	return n
}
