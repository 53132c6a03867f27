package sim

import (
	"slices"
	"sync"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// fault does something to or around a machine.
type fault func(w *world, m *machine)

// harmless faults lose no data, and so may strike in any number.
var harmless = []fault{
	(*world).breakLink, (*world).cutLink, (*world).lagLink, (*world).jamLink, (*world).flapLink,
	(*world).isolate, (*world).storm, (*world).storm, (*world).cutRegions, (*world).pauseNode, (*world).crash, (*world).crashMany,
	(*world).blackout, (*world).slowDisk, (*world).starveNode,
	(*world).stepClock, func(_ *world, m *machine) { m.checkpoint() },
}

// budgeted faults put a replica out, and strike only where the other two are sound.
var budgeted = []fault{(*world).loseData, (*world).loseData, (*world).move, (*world).replace, (*world).ambush}

func (w *world) startFaults() {
	w.plansRestarts = true
	switch w.scenario {
	case Outage:
		w.after(w.between(0, 200*ms), w.outage)
		return
	case Partition:
		w.after(w.between(0, 200*ms), w.partition)
		return
	case Disaster:
		for _, m := range w.machines {
			m.disk.unfounded = len(m.disk.batches)
		}
		w.mild = w.some(harmless, 20)
		w.faults = w.mild
		switch {
		case w.reckless:
			w.faults = slices.Concat(w.mild, budgeted)
		case w.rollsBack:
			w.after(w.between(0, w.length/8), w.rollBack)
		default:
			w.after(w.between(0, w.length/2), w.disaster)
		}
	case Chaos:
		w.mild = w.some(harmless, 30)
		w.faults = slices.Concat(w.mild, w.some(budgeted, 60))
		if w.exodus {
			w.faults = slices.Concat(w.mild, []fault{(*world).loseData})
			w.moveInTurn(0)
		}
	}
	if w.syncAlways && w.scenario == Chaos {
		w.faults = slices.Concat(w.faults, []fault{(*world).blackout})
	}
	if w.squeezes {
		w.faults = slices.Concat(w.faults, []fault{(*world).squeeze, (*world).squeeze})
	}
	if w.diesAlone() || w.gone && w.outlastsAWait {
		w.faults = []fault{(*world).cutFromLastRegion}
	}
	if w.gone && w.outlastsAWait {
		w.after(w.between(0, w.length-longOutage), w.loseRegionInAnOutage)
	} else if w.gone {
		w.after(w.between(0, w.length), w.loseRegion)
	}
	for _, m := range w.machines {
		w.after(w.between(0, w.length/2), func() {
			if !w.rollsBack {
				m.disk.backup = slices.Clip(m.disk.batches)
			}
		})
	}
	// Most faults strike one region, where they can meet.
	focus := pick(w.dice, w.regions...)
	var next func()
	next = func() {
		if !w.healed {
			w.hit(pick(w.dice, pick(w.dice, w.machines, focus, focus)...))
			// Faults come in bursts, so that one meets the recovery from another.
			w.after(pick(w.dice, w.spread(100, 20*ms), w.between(0, 3*w.faultGap)), next)
		}
	}
	w.after(w.between(0, w.faultGap), next)
}

func (w *world) some(faults []fault, percent int) []fault {
	return slices.DeleteFunc(slices.Clone(faults), func(fault) bool { return !w.percent(percent) })
}

// hit strikes m with one of the run's faults.
func (w *world) hit(m *machine) { w.strikeWith(w.faults, m) }

func (w *world) strikeWith(faults []fault, m *machine) {
	if len(faults) > 0 && !w.healed && m.view != nil {
		pick(w.dice, faults...)(w, m)
	}
}

func (w *world) strike(what string, where ...any) {
	w.count("fault: " + what)
	w.logf("FAULT %s %v", what, where)
}

// undoAfter ends a fault after d, or when the run heals if that is sooner.
func (w *world) undoAfter(d stamp.Time, undo func()) {
	undo = sync.OnceFunc(undo)
	w.undo = append(w.undo, undo)
	w.after(d, undo)
}

func (w *world) faultSpan() stamp.Time { return w.spread(2*ms, w.length) }

// somePipe returns a pipe to or from m, in use if it can find one.
func (w *world) somePipe(m *machine) *pipe {
	pipes := m.links()
	p := pick(w.dice, pipes...)
	for tries := 0; !p.link.up && tries < 4; tries++ {
		p = pick(w.dice, pipes...)
	}
	return pick(w.dice, p, p.back)
}

func (w *world) breakLink(m *machine) {
	p := w.somePipe(m)
	w.strike("broken link", p.from, p.to)
	p.sever(50 * ms)
}

func (w *world) cutPipes(d stamp.Time, pipes ...*pipe) {
	for _, p := range pipes {
		w.undoAfter(d, p.cut())
	}
}

func (w *world) cutLink(m *machine) {
	p, d := w.somePipe(m), w.faultSpan()
	if w.percent(50) {
		w.strike("one-way cut", p.from, p.to, d.Duration())
		w.cutPipes(d, p)
	} else {
		w.strike("cut", p.from, p.to, d.Duration())
		w.cutPipes(d, p, p.back)
	}
}

func (w *world) flapLink(m *machine) {
	p, period := w.somePipe(m), w.spread(2*ms, 60*ms)
	w.strike("flapping link", p.from, p.to, period.Duration())
	for i := range stamp.Time(6) {
		w.after(i*period, func() {
			if !w.healed {
				w.cutPipes(w.between(0, period), p)
				if w.percent(50) {
					p.sever(period)
				}
			}
		})
	}
}

// storm cuts or slows many of a region's pipes, each for a time of its own.
func (w *world) storm(m *machine) {
	region := w.regions[m.region]
	share := pick(w.dice, 20, 40)
	for _, p := range pipesBetween(region, region) {
		switch d := w.between(ms, 300*ms); {
		case !w.percent(share) && (p.from != m || w.percent(30)):
		case w.percent(70):
			w.strike("one-way cut", p.from, p.to, d.Duration())
			w.cutPipes(d, p)
		default:
			w.lagPipe(p, d)
		}
	}
}

func (w *world) lagLink(m *machine) { w.lagPipe(w.somePipe(m), w.faultSpan()) }

func (w *world) lagPipe(p *pipe, d stamp.Time) {
	lag := w.spread(2*ms, 150*ms)
	w.strike("slow link", p.from, p.to, lag.Duration(), d.Duration())
	p.lag += lag
	w.undoAfter(d, func() { p.lag -= lag })
}

func (w *world) jamLink(m *machine) {
	w.jamPipe(w.somePipe(m), w.faultSpan())
}

func (w *world) jamPipe(p *pipe, d stamp.Time) {
	w.strike("full link", p.from, p.to, d.Duration())
	p.jams++
	w.undoAfter(d, func() {
		p.jams--
		p.wake()
	})
}

// pipesBetween returns the pipes from each of one set of machines to each of another.
func pipesBetween(from, to []*machine) (pipes []*pipe) {
	for _, a := range from {
		for _, b := range to {
			if a != b {
				pipes = append(pipes, a.pipes[b.index])
			}
		}
	}
	return pipes
}

// separate cuts a from b, b from a, or most often both.
func (w *world) separate(what string, a, b []*machine, d stamp.Time) {
	way := pick(w.dice, "out", "in", "both ways", "both ways")
	w.strike(what, a, b, way, d.Duration())
	if way != "in" {
		w.cutPipes(d, pipesBetween(a, b)...)
	}
	if way != "out" {
		w.cutPipes(d, pipesBetween(b, a)...)
	}
}

func (w *world) isolate(m *machine) {
	w.separate("node cut off", []*machine{m}, pick(w.dice, w.machines, w.regions[m.region]), w.faultSpan())
}

func (w *world) cutRegions(m *machine) {
	if other := w.IntN(len(w.regions)); other != m.region {
		w.separate("regions cut", w.regions[m.region], w.regions[other], w.faultSpan())
	}
}

func (w *world) pauseNode(m *machine) { w.pauseFor(m, w.faultSpan()) }

func (w *world) pauseFor(m *machine, d stamp.Time) {
	if m.running() {
		w.strike("pause", m, d.Duration())
		m.pause()
		w.undoAfter(d, m.resume)
	}
}

func (w *world) crash(m *machine) {
	d := w.faultSpan()
	w.crashFor(m, d)
	w.planRestart(d, m)
}

func (w *world) crashFor(m *machine, d stamp.Time) {
	if m.node != nil || m.kept != nil {
		w.strike("crash", m)
		m.kept = nil // a planned restart may be killed too
		m.stop(20 * ms)
		w.restartAfter(m, d)
	}
}

func (w *world) restartAfter(m *machine, d stamp.Time) {
	w.undoAfter(d, func() {
		if m.node == nil && w.percent(50) {
			m.view = w.control.current
		}
		m.start()
	})
}

func (w *world) crashMany(m *machine) {
	victims := pick(w.dice, w.machines, w.regions[m.region])
	w.strike("crash of a region or of all", victims)
	d := w.faultSpan()
	for _, m := range victims {
		w.crashFor(m, w.between(0, d))
	}
	w.planRestart(d, victims...)
}

func (w *world) stepClock(m *machine) {
	m.skew = pick(w.dice, -1, stamp.Time(1)) * pick(w.dice, 50*ms, 5*second, 8*3600*second)
	w.strike("clock step", m, m.skew.Duration())
}

func (w *world) loseData(m *machine) {
	if !w.expendable(m) {
		if !w.reckless {
			return
		}
		w.strike("loss beyond the budget", m)
		w.rebuiltFrom = min(w.rebuiltFrom, w.now)
		for _, g := range w.groups(m.region) {
			if _, _, ok := g.Find(m.id); ok {
				w.destroyed(m.region, g)
			}
		}
	}
	m.damage()
	w.restartAfter(m, w.spread(200, w.length/2))
}

// move may keep the news from the old holder, which then lives on as a zombie.
func (w *world) move(m *machine) {
	if w.percent(50) {
		m.mapsFrom = w.now + w.faultSpan()
	}
	if other := pick(w.dice, w.machines...); w.percent(30) {
		other.mapsFrom = w.now + w.faultSpan()
	}
	if w.percent(40) {
		w.drain(m)
	} else {
		w.moveReplicas(m)
	}
	// A takeover is over in a moment, so other faults must be aimed at it.
	for range w.IntN(3) {
		w.after(w.spread(100, 50*ms), func() { w.strikeWith(w.mild, pick(w.dice, w.regions[m.region]...)) })
	}
}

// replace moves the replicas of a node that has gone silent.
func (w *world) replace(m *machine) {
	pick(w.dice, (*world).crash, (*world).pauseNode, (*world).isolate)(w, m)
	w.move(m)
}
