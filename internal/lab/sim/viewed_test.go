package sim

import "testing"

// A visitor's write depends on a time that the scope lacks, and a plain read has shown it.
func TestAPlainReaderOutlivesTheRegionOfAVisitor(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		outsider, dying := w.regions[0][0], w.regions[2][0]
		w.scopeBeyondOutsider()
		w.cutBetween(w.regions[2], w.regions[1])
		visitor := w.set(dying, 1, w.set(dying, 0, newSession()))
		w.set(outsider, 2, visitor)
		w.runFor(50 * ms)
		w.cutBetween(w.regions[2], w.regions[0])
		read := &call{m: outsider, keys: []int{2}, session: newSession()}
		read.op.Plain = true
		w.shows(w.ask(read), w.lastWrite())
		resident := w.set(outsider, 3, read.session)
		w.lostRegion = 1 << 2
		w.retire()
		w.runFor(sealWithin)
		w.shows(w.get(outsider, 3, resident), w.lastWrite())
	})
}
