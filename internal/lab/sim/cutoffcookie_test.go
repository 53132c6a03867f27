package sim

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

func TestANodeThatIsCutOffItselfSkipsNoCookiesMark(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		w.runFor(second)
		cookie, m := w.openStream(w.regions[1][0]), w.regions[0][0]
		cookie.mark.Cookie = true
		mend := w.cutBetween([]*machine{m}, slices.DeleteFunc(slices.Clone(w.machines), func(other *machine) bool { return other == m }))
		w.runFor(62 * second)
		w.expect(gateway.ErrTryAgain, w.ask(w.sync(m, newSession(), cookie)))
		mend()
	})
}
