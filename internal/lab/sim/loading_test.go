package sim

import (
	"runtime"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
)

func (m *machine) replicasThatAre(state replica.State) (n int) {
	for _, s := range m.node.Status().Replicas {
		if s.State == state {
			n++
		}
	}
	return n
}

// startSlowly returns when the first machine is part of the way through its image.
func (w *world) startSlowly() *machine {
	m := w.machines[0]
	m.stop(ms)
	m.disk.images.loadTakes = 4 * second
	m.start()
	w.runUntilStep("it has some keys", func() bool { return m.node.Status().Replicas[0].Keys > imagedKeys/8 })
	if m.replicasThatAre(replica.Loading) != 1 {
		w.failf("%v has loaded its image already", m)
	}
	return m
}

func (w *world) expectImagedKeys(m *machine) {
	for i := range imagedKeys {
		if !w.must(m, imagedKey(i), gateway.Op{Kind: gateway.Get, Plain: true}).Results[0].Found {
			w.failf("lost write: %v lacks key %d", m, i)
		}
	}
}

func TestImagesLetEachShardServeOnceItIsLoaded(t *testing.T) {
	direct(t, Chaos, []int{3}, func(p *plan) { withImages(p); p.shards = 2 }, func(w *world) {
		m := w.machines[0]
		w.writeImagedKeys()
		m.checkpoint()
		w.runUntilStep("the checkpoint ends", func() bool { return !m.disk.checkpointing })
		w.load(w.machines[2], 5, 5*ms)
		m.disk.images.loadTakes = second
		for m.stop(ms); m.node == nil || len(m.arenas) == 1; m.start() {
			m.stop(ms)
		}
		m.disk.images.stuck = m.node.Images()[1]
		w.runUntilStep("one shard serves", func() bool {
			return slices.ContainsFunc(m.node.Status().Replicas, func(s replica.Status) bool { return s.Serving })
		})
		if m.replicasThatAre(replica.Loading) != 1 || m.node.Status().Ready || m.node.CanServe() {
			w.failf("%v does not say that a shard is still loading", m)
		}
		w.expectImagedKeys(m)
		m.disk.images.stuck = 0
		w.awaitReady()
		w.expectImagedKeys(m)
	})
}

func TestImagesSurviveAFaultWhileTheyAreLoaded(t *testing.T) {
	faults := map[string]func(w *world, m *machine){
		"killed":       func(_ *world, m *machine) { m.stop(ms); m.start() },
		"lost power":   func(_ *world, m *machine) { m.cutPower(0); m.start() },
		"restarted":    func(_ *world, m *machine) { m.stopAsPlanned(); m.start() },
		"paused":       func(w *world, m *machine) { m.pause(); w.runFor(3 * second); m.resume() },
		"compacts":     func(_ *world, m *machine) { m.checkpointBy(1<<20, ms) },
		"peers killed": func(w *world, _ *machine) { stopAll(w.machines[1:]); startAll(w.machines[1:]) },
		// The other then has only this one to resume with, and must not take it for whole too soon.
		"a peer away": func(w *world, m *machine) {
			stopAll(w.machines[1:])
			w.machines[1].start()
			w.runUntilStep("it is loaded", func() bool {
				if m.disk.images.loading > 0 && w.machines[1].replicasThatAre(replica.Active) > 0 {
					w.failf("a group has resumed with a replica that was loading")
				}
				return m.disk.images.loading == 0
			})
			w.machines[2].start()
		},
	}
	for name, strike := range faults {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3}, func(p *plan) { withImages(p); p.syncAlways = name == "lost power" }, func(w *world) {
				w.writeImagedKeys()
				w.machines[0].imageAll()
				m := w.startSlowly()
				strike(w, m)
				w.runUntilStep("it is ready", func() bool { return m.node.Status().Ready && !m.disk.checkpointing })
				w.expectImagedKeys(m)
				m.disk.images.loadTakes = 0
				w.expectWholeDisk(imagedKeys)
			})
		})
	}
}

// The first start has journalled that the replica is whole, before the damage is found.
func TestImagesThatProveDamagedResumeNoGroup(t *testing.T) {
	direct(t, Chaos, []int{3}, withImages, func(w *world) {
		m := w.machines[0]
		w.writeImagedKeys()
		m.imageAll()
		images := m.node.Images()
		stopAll(w.machines)
		m.damaged = m.damageImage(images)
		for range 2 {
			m.start()
			w.machines[1].start()
			if w.runFor(2 * second); m.replicasThatAre(replica.Active) > 0 {
				w.failf("%v has resumed with a damaged image", m)
			}
			m.stop(ms)
		}
		startAll(w.machines)
		w.awaitReady()
		w.expectImagedKeys(m)
	})
}

func TestImagesInSchedulesThatStrikeThem(t *testing.T) {
	counts := map[string]int64{}
	for _, opts := range []Options{{Images: true}, {Images: true, Decisions: true}, {Images: true, Scopes: true}} {
		for result := range Many(1, 60, runtime.GOMAXPROCS(0), opts) {
			if result.Err != nil {
				t.Fatalf("seed %d: %v\nreplay: %s", result.Seed, result.Err, result.Replay())
			}
			for what, n := range result.Counts {
				counts[what] += n
			}
		}
	}
	for _, what := range []string{"written", "loaded", "copied"} {
		if counts["faults as an image was "+what] == 0 {
			t.Errorf("no fault came as an image was %s", what)
		}
	}
}
