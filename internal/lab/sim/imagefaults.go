package sim

import "github.com/waypoint-cache/waypoint/internal/protocol/node"

// Faults seldom meet an image by chance. Options.Images makes them.

// planImages leaves no record in the journal, and has nodes run short of memory more often.
func (p *plan) planImages(seed uint64) {
	if p.tuning.InlineBytes = 0; p.scenario == Chaos && seed%5 == 0 {
		p.squeezes, p.memory, p.evict, p.tuning.CopyBytes = true, tightMemory, seed%2 == 0, node.DefaultTuning().CopyBytes
	}
}

// startImaging has each node make a checkpoint every so often, and some crash or lose their data just afterwards.
func (w *world) startImaging() {
	if !w.opts.Images {
		return
	}
	for _, m := range w.machines {
		var next func()
		next = func() {
			if w.healed {
				return
			}
			if m.checkpointBy(pick(w.dice, 200, 1<<20), ms); w.scenario == Chaos && !w.diesAlone() && w.percent(30) {
				w.after(w.between(0, 100*ms), func() { w.strikeWith([]fault{(*world).crash, (*world).crash, (*world).loseData}, m) })
			}
			w.after(w.between(w.length/8, w.length/2), next)
		}
		w.after(w.between(0, w.length/4), next)
	}
}

// atStepOfImage may strike a node that has just written or loaded some of one, or the node that it is copying from.
func (m *machine) atStepOfImage(what string) {
	w := m.w
	if !w.opts.Images || w.scenario != Chaos || w.healed || w.diesAlone() {
		return
	}
	victim := m
	if sources := m.node.Sources(); len(sources) > 0 && w.percent(30) {
		victim, what = pick(w.dice, m, w.machine(pick(w.dice, sources...))), "copied"
	} else if !w.percent(4) {
		return
	}
	w.count("faults as an image was " + what)
	w.after(0, func() {
		w.strikeWith([]fault{(*world).crash, (*world).pauseNode, (*world).isolate, (*world).breakLink, (*world).blackout}, victim)
	})
}
