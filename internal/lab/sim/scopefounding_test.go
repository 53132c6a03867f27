package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Each loss comes at some moment between the proposal of a scope and its first write.
func TestAScopeIsFoundedThroughALoss(t *testing.T) {
	losses := map[string]func(*world){
		"a disk": func(w *world) {
			w.regions[1][0].damage()
			w.regions[1][0].disk.batches = nil
			w.restartAfter(w.regions[1][0], 50*ms)
		},
		"every process of a region": func(w *world) {
			for _, m := range w.regions[1] {
				w.crashFor(m, 50*ms)
			}
		},
		"a region": func(w *world) {
			w.lostRegion = 1 << 2
			w.retire()
		},
	}
	for name, lose := range losses {
		for _, fenced := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", fenced ", fenced), func(t *testing.T) {
				direct(t, Chaos, []int{3, 3, 3}, asItIs, func(w *world) {
					w.runFor(second)
					resident := w.set(w.regions[1][1], 1, newSession())
					kept := w.lastWrite()
					w.propose(0, 1<<1|1<<2)
					w.runUntil(w.now+second, func() bool { return w.scopes().Fenced == fenced })
					w.runFor(w.between(0, 120*ms))
					lose(w)
					w.runFor(second)
					w.awaitScopes()
					w.runFor(second)
					resident = w.set(w.regions[0][0], 0, resident)
					w.shows(w.ask(&call{m: w.regions[1][0], keys: []int{0, 1}, session: resident}), w.lastWrite(), kept)
				})
			})
		}
	}
}

// A peer has been told of the first founding, which the founder then forgets and does again.
func TestAScopeIsFoundedTwice(t *testing.T) {
	for at := second; at < second+20*ms; at += 3 * ms {
		t.Run(at.Duration().String(), func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, func(p *plan) { p.tuning.Heartbeat = 10 * ms }, func(w *world) { w.foundTwice(at) })
		})
	}
}

func (w *world) foundTwice(at stamp.Time) {
	founder, peer := w.machines[0], w.machines[1]
	w.runFor(at)
	w.load(peer, 8, 2*ms) // so it tries to copy more often than it asks
	w.propose(0, 1)
	awaitSent[*wire.Probe](founder, peer)
	unfounded := len(founder.disk.batches)
	awaitSent[*wire.Sync](founder, peer)
	mendThird := w.machines[2].pipes[founder.index].cut()
	awaitSent[*wire.Answer](founder, peer)
	mend := peer.pipes[founder.index].cut()
	w.runFor(ms)
	founder.cutPower(0)
	founder.disk.batches = founder.disk.batches[:min(unfounded, len(founder.disk.batches))]
	mend()
	mendThird()
	w.runFor(50 * ms)
	awaitSent[*wire.Probe](peer, w.machines[2])
	w.after(ms, founder.start)
	awaitSent[*wire.Answer](peer, founder)
	w.runFor(ms)
	awaitSent[*wire.Copy](peer, founder)
	mend = peer.pipes[founder.index].cut()
	peer.pause()
	awaitSent[*wire.Sync](founder, peer)
	mend()
	w.runFor(2 * ms)
	peer.resume()
	w.awaitScopes()
	w.runFor(second)
	w.shows(w.get(peer, 0, w.set(founder, 0, newSession())), w.lastWrite())
}

// awaitSent runs until one machine sends another such a message, for any but the first shard.
// In some timings none is sent.
func awaitSent[M wire.Message](from, to *machine) {
	w, sent := from.w, false
	w.tap = func(p *pipe, batch []byte) {
		var reader wire.Reader
		for p.from == from && p.to == to && len(batch) > 0 {
			shard, m, rest, _ := reader.Next(batch)
			_, such := m.(M)
			sent, batch = sent || shard != 0 && such, rest
		}
	}
	for end := w.now + 200*ms; !sent && w.now < end; {
		w.runFor(20)
	}
	w.tap = nil
}

// The write reaches the first region after that has looked for keys behind the fence. The
// third would report it, and is retired before it has been asked.
func TestAKeyOfARegionThatIsRetiredMeanwhileKeepsItsScope(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, asItIs, func(w *world) {
		w.runFor(second)
		w.propose(0, 1)
		w.publishScopes(w.advanceScopes())
		for _, m := range w.regions[2] {
			m.mapsFrom = w.now + 50*ms
		}
		w.pauseFor(w.regions[2][2], hour)
		writer := w.set(w.regions[2][0], 0, newSession())
		for _, m := range w.regions[2][:2] {
			w.after(20*ms, func() { w.pauseFor(m, hour) })
		}
		w.runFor(second)
		w.shows(w.get(w.machines[0], 1, writer), -1)
		w.outliveLastRegion(nil)
		w.awaitScopes()
		w.shows(w.get(w.machines[0], 0, writer), w.lastWrite())
	})
}
