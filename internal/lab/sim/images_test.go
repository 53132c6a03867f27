package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// These stories have so many keys, which take a dozen steps to copy.
const imagedKeys, imagedKeyBytes = 300, 100

func withImages(p *plan) {
	shortGrace(p)
	p.tuning.InlineBytes, p.tuning.CopyBytes, p.syncTime = 2000, 4000, 4*ms
}

// writeImagedKeys waits until no log has them, and no copy of changes would bring them.
func (w *world) writeImagedKeys() {
	w.runFor(second)
	_, _ = w.setMany(w.machines[0], imagedKeys, imagedKeyBytes, 0, 10)
	w.runFor(4 * second)
}

func imagedKey(i int) string { return fmt.Sprintf("%0*d", imagedKeyBytes, i) }

// imageAll has m make a whole checkpoint.
func (m *machine) imageAll() {
	m.checkpoint()
	if !m.w.runUntil(m.w.now+30*second, func() bool { return !m.disk.checkpointing }) || len(m.node.Images()) != 1 {
		m.w.failf("%v has %d images after a checkpoint", m, len(m.node.Images()))
	}
}

func (m *machine) startEmpty() {
	m.stop(ms)
	m.disk.batches, m.disk.whole, m.damaged = nil, false, true
	m.start()
}

// startAndLoad returns in the moment that the last image has been loaded, before any peer can have helped.
func (m *machine) startAndLoad() {
	m.start()
	m.w.runUntilStep("its images are loaded", func() bool { return m.disk.images.loading == 0 })
}

// expectWholeDisk has the first machine replay its disk, which must give all the keys with no peer's help.
func (w *world) expectWholeDisk(keys int) {
	m := w.machines[0]
	m.stop(ms)
	m.startAndLoad()
	status := m.node.Status().Replicas[0]
	if status.Keys+status.Unsettled < keys {
		w.failf("%v has %d of %d keys on its disk", m, status.Keys+status.Unsettled, keys)
	}
	w.awaitReady()
}

// runUntilStep is runUntil for states that last less than a tick.
func (w *world) runUntilStep(what string, done func() bool) {
	for deadline := w.now + 30*second; !done(); w.runFor(50) {
		if w.now > deadline {
			w.failf("stuck: it never happened that %s", what)
		}
	}
}

// imageStages are those of the first image that a machine makes after it had so many.
func imageStages(m *machine) map[string]func() bool {
	before := len(m.disk.images.files)
	blocks := func(least int) func() bool {
		return func() bool {
			return len(m.disk.images.files) > before && slices.ContainsFunc(m.node.Images(), func(name uint64) bool {
				f := m.disk.images.files[name]
				return f != nil && !f.synced && len(slices.Concat(f.blocks...)) >= least
			})
		}
	}
	return map[string]func() bool{
		"begun":    blocks(1),
		"half way": blocks(imagedKeys * imagedKeyBytes / 2),
		"being synced": func() bool {
			return m.disk.images.finishing
		},
		"named": func() bool {
			return slices.ContainsFunc(m.node.Images(), func(name uint64) bool { f := m.disk.images.files[name]; return f != nil && f.synced })
		},
	}
}

var stageNames = []string{"begun", "half way", "being synced", "named"}

func TestImagesOfARebuildSurviveAFaultAtEveryStage(t *testing.T) {
	faults := map[string]func(w *world, m *machine){
		"none":              func(*world, *machine) {},
		"copier killed":     func(_ *world, m *machine) { m.stop(ms); m.start() },
		"copier lost power": func(_ *world, m *machine) { m.cutPower(0); m.start() },
		"copier restarted":  func(_ *world, m *machine) { m.stopAsPlanned(); m.start() },
		"copier paused":     func(w *world, m *machine) { m.pause(); w.runFor(3 * second); m.resume() },
		"copier compacts":   func(_ *world, m *machine) { m.checkpoint() },
		"sources killed":    func(w *world, _ *machine) { stopAll(w.machines[1:]); startAll(w.machines[1:]) },
		"source paused":     func(w *world, _ *machine) { w.machines[1].pause(); w.runFor(3 * second); w.machines[1].resume() },
		"links broken": func(_ *world, m *machine) {
			for _, p := range m.links() {
				p.sever(ms)
			}
		},
	}
	for name, strike := range faults {
		for _, stage := range stageNames {
			t.Run(name+" when "+stage, func(t *testing.T) {
				direct(t, Chaos, []int{3}, func(p *plan) { withImages(p); p.syncAlways = name == "copier lost power" }, func(w *world) {
					m := w.machines[0]
					w.writeImagedKeys()
					w.load(w.machines[2], 5, 5*ms)
					m.startEmpty()
					w.runUntilStep("the image is "+stage, imageStages(m)[stage])
					strike(w, m)
					w.runUntilStep("it is ready", func() bool { return m.node.Status().Ready })
					w.expectWholeDisk(imagedKeys)
				})
			})
		}
	}
}

func TestImagesOfACheckpointSurviveAFaultAtEveryStage(t *testing.T) {
	faults := map[string]func(m *machine){
		"killed":     func(m *machine) { m.stop(ms) },
		"lost power": func(m *machine) { m.cutPower(0) },
		"restarted":  (*machine).stopAsPlanned,
	}
	for name, strike := range faults {
		for _, stage := range stageNames {
			t.Run(name+" when "+stage, func(t *testing.T) {
				direct(t, Chaos, []int{3}, func(p *plan) { withImages(p); p.syncAlways = name == "lost power" }, func(w *world) {
					m := w.machines[0]
					w.writeImagedKeys()
					m.imageAll()
					old := m.node.Images()[0]
					m.disk.images.files[old].synced = false // or the stages would take it for the new one
					m.checkpointBy(4000, 5*ms)
					w.runUntilStep("the image is "+stage, imageStages(m)[stage])
					m.disk.images.files[old].synced = true
					strike(m)
					m.start()
					w.runUntilStep("the checkpoint ends", func() bool { return !m.disk.checkpointing })
					if images := m.node.Images(); len(images) != 1 {
						w.failf("disk pinned: it keeps %d images", len(images))
					}
					w.expectWholeDisk(imagedKeys)
					w.expectWholeDisk(imagedKeys)
				})
			})
		}
	}
}

func TestImagesThatAreDamagedAreCopiedAgain(t *testing.T) {
	direct(t, Chaos, []int{3}, withImages, func(w *world) {
		m := w.machines[0]
		w.writeImagedKeys()
		m.imageAll()
		images := m.node.Images()
		m.stop(ms)
		m.damaged = m.damageImage(images)
		m.start()
		w.awaitReady()
		w.runFor(second)
		w.expectWholeDisk(imagedKeys)
		if found := w.result.Counts["images found damaged"]; found != 1 {
			w.failf("the damage was found %d times", found)
		}
	})
}

// The checkpoint's image has the value, and that of a later copy its tombstone, which the peers then purge.
func TestImagesThatLoseATombstoneBringNoValueBack(t *testing.T) {
	direct(t, Chaos, []int{3}, func(p *plan) { withImages(p); p.tuning.InlineBytes, p.tuning.LogBytes = 0, 1 }, func(w *world) {
		m := w.machines[0]
		w.writeImagedKeys()
		m.imageAll()
		m.stop(ms)
		for i := range 10 {
			w.must(w.machines[1], imagedKey(i), gateway.Op{Kind: gateway.Del, Plain: true})
		}
		w.runFor(2 * second)
		m.start()
		w.awaitReady()
		w.runFor(5 * second)
		images := m.node.Images()
		if len(images) != 2 {
			w.failf("it has %d images", len(images))
		}
		m.stop(ms)
		m.disk.images.files[images[1]].blocks, m.damaged = nil, true
		m.start()
		w.awaitReady()
		if w.must(m, imagedKey(0), gateway.Op{Kind: gateway.Get, Plain: true}).Results[0].Found {
			w.failf("a deleted key has come back")
		}
	})
}

// The replica has been away for so long that it drops its data, while a checkpoint is writing them.
func TestImagesBringBackNothingThatWasCleared(t *testing.T) {
	direct(t, Chaos, []int{3}, func(p *plan) { withImages(p); p.tuning.LogBytes = 1 }, func(w *world) {
		m := w.machines[0]
		w.writeImagedKeys()
		m.stop(ms)
		old := slices.Clip(m.disk.batches)
		m.start()
		w.awaitReady()
		for i := range imagedKeys / 2 {
			w.must(w.machines[1], imagedKey(i), gateway.Op{Kind: gateway.Del, Plain: true})
		}
		w.runFor(5 * second)
		m.stop(ms)
		m.disk.batches, m.disk.whole, m.damaged = old, false, true
		m.start()
		m.checkpointBy(4000, 500*ms)
		m.node.ContinueCheckpoint(imagedKeys * imagedKeyBytes / 2)
		w.awaitReady()
		w.runUntilStep("the checkpoint ends", func() bool { return !m.disk.checkpointing })
		w.expectWholeDisk(imagedKeys / 2)
		if keys := m.node.Status().Replicas[0].Keys; keys != imagedKeys/2 {
			w.failf("it has %d keys, of which half were deleted", keys)
		}
	})
}

func TestImagesOfASlowDiskHoldACopyBack(t *testing.T) {
	const limit, keys, keyBytes = 16 << 20, 2000, 2000
	direct(t, Chaos, []int{3}, func(p *plan) { p.memory = limit }, func(w *world) {
		m := w.machines[0]
		w.runFor(second)
		_, _ = w.setMany(m, keys, keyBytes, 0, 10)
		w.runFor(second)
		m.disk.slowTill, m.disk.slowSync = w.now+20*second, 500*ms
		m.startEmpty()
		w.runUntilStep("it is ready", func() bool { return m.node.Status().Ready })
		if most := m.disk.images.mostWritten; most == 0 || most > limit/16 {
			w.failf("out of memory: %d bytes waited for the disk", most)
		}
		m.disk.slowTill = 0
	})
}

// Only the image has values of that dictionary, and the checkpoint drops the journal that had it.
func TestImagesBringTheirDictionaries(t *testing.T) {
	direct(t, Chaos, []int{3}, func(p *plan) { withImages(p); p.packs, p.tuning.InlineBytes = true, 0 }, func(w *world) {
		m, s := w.machines[0], newSession()
		for range writesPerForm {
			for key := range w.keys {
				s = w.set(m, key, s)
			}
		}
		w.runFor(second)
		m.imageAll()
		m.stop(ms)
		m.startAndLoad()
		if len(slices.Collect(m.packer.Dictionaries())) == 0 {
			w.failf("%v has started with no dictionary", m)
		}
		w.awaitReady()
		for key := range w.keys {
			if c := w.get(m, key, s); c.op.Err != nil {
				w.failf("refused: %v: %v", c, c.op.Err)
			}
		}
	})
}
