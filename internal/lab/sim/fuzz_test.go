package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/invariants"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// needReleaseBuild is for tests that feed nodes lies. Those break invariants, and must
// not crash a node as it is released. scripts/test runs them without the tag.
func needReleaseBuild(f *testing.F) {
	if invariants.Enabled {
		f.Skip("this build asserts invariants")
	}
}

// addSamples seeds a fuzz test with real batches: a few that begin with each
// kind of message.
func addSamples(f *testing.F, watch func(opts *Options, see func([]byte))) {
	var opts Options
	var reader wire.Reader
	seen := map[string]int{}
	watch(&opts, func(batch []byte) {
		_, m, _, err := reader.Next(batch)
		if err != nil {
			f.Fatal(err)
		}
		kind := fmt.Sprintf("%T", m)
		if seen[kind]++; seen[kind] < 1000 && seen[kind]&(seen[kind]-1) == 0 {
			f.Add(uint8(seen[kind]), slices.Clone(batch))
		}
	})
	smallWorld(opts).play()
}

// smallWorld always has the same two regions, so that samples name its replicas.
func smallWorld(opts Options) *world {
	w := newWorld(1, opts)
	w.scenario, w.nodes, w.lateRegion, w.length, w.skew = Chaos, []int{3, 3}, false, 60*ms, 0
	w.wan, w.lan, w.stallOdds, w.think = [maxRegions][maxRegions]stamp.Time{{0, ms}, {ms, 0}}, 100, 0, 5*ms
	w.boot()
	w.startClients()
	w.runFor(20 * ms)
	return w
}

func (w *world) play() {
	w.machines[0].checkpoint()
	w.machines[1].damage()
	w.machines[1].start()
	w.runFor(200 * ms)
}

// tolerate lets wrong answers pass, since a forged message can cause any. What
// it must not cause is a panic.
func tolerate() {
	if cause := recover(); cause != nil {
		if _, ok := cause.(violation); !ok {
			panic(cause)
		}
	}
}

func FuzzReceive(f *testing.F) {
	needReleaseBuild(f)
	addSamples(f, func(opts *Options, see func([]byte)) { opts.OnFrames = see })
	f.Fuzz(func(_ *testing.T, ends uint8, frames []byte) {
		w := smallWorld(Options{})
		defer tolerate()
		m := w.machines[int(ends)%len(w.machines)]
		for _, p := range m.links() {
			m.enter()
			_ = m.node.Receive(p.to.id, frames)
			m.leave()
		}
		w.play()
	})
}

func FuzzReplay(f *testing.F) {
	needReleaseBuild(f)
	addSamples(f, func(opts *Options, see func([]byte)) { opts.OnJournal = see })
	f.Fuzz(func(_ *testing.T, at uint8, batch []byte) {
		w := smallWorld(Options{})
		defer tolerate()
		m := w.machines[2]
		m.stop(ms)
		m.disk.batches = append(m.disk.batches[:int(at)%(len(m.disk.batches)+1)], batch)
		m.start()
		w.runFor(100 * ms)
		w.play()
	})
}

// FuzzDamage changes single bytes of real batches in the middle of a schedule.
// Those still fit the state that they meet, and so get further than invented ones.
func FuzzDamage(f *testing.F) {
	needReleaseBuild(f)
	for seed := range uint64(40) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		if err := damaged(seed); err != nil {
			t.Fatal(err)
		}
	})
}

func damaged(seed uint64) error {
	d := dice{rand.New(rand.NewPCG(seed, 1))}
	damage := func(odds int) func([]byte) {
		left := 2000 // nodes pass damaged news on as new, so damage without end would feed itself
		return func(batch []byte) {
			if left == 0 || d.IntN(odds) != 0 {
				return
			}
			left--
			at := &batch[d.IntN(len(batch))]
			was := *at
			if *at = pick(d, was+1, was-1, 0, byte(d.Uint32())); !wellFormed(batch) {
				*at = was
			}
		}
	}
	err := Run(seed, Options{OnFrames: damage(pick(d, 10, 100)), OnJournal: damage(pick(d, 5, 1000))}).Err
	if err != nil && strings.HasPrefix(err.Error(), "panic") {
		return err
	}
	return nil
}

func wellFormed(batch []byte) bool {
	var reader wire.Reader
	for len(batch) > 0 {
		shard, _, rest, err := reader.Next(batch)
		if batch = rest; err != nil || shard > 3 {
			return false
		}
	}
	return true
}

// Until its next step, a replica then asks for a view that the seal forbids.
func TestASealBehindTheHorizonHangsNoSnapshot(t *testing.T) {
	w := smallWorld(Options{})
	w.runFor(second)
	w.healed = true // other clients stop, since they would get LOST
	w.runFor(readWithin)
	m := w.machines[0]
	var frames wire.Writer
	ping := &wire.Ping{Seals: wire.Seals{Sealed: 1 << 1}}
	ping.Time, ping.Agreed = m.clock(), true
	frames.Put(0, ping)
	m.enter()
	if err := m.node.Receive(w.machines[1].id, frames.Take()); err != nil {
		t.Fatal(err)
	}
	m.leave()
	var answer *gateway.Op
	m.submit(&gateway.Op{Kind: gateway.Get, Keys: [][]byte{[]byte("fare"), []byte("hold")}, Done: func(op *gateway.Op) { answer = op }})
	w.runFor(readWithin)
	if answer == nil || answer.Err != nil {
		t.Errorf("the read got %+v", answer)
	}
}
