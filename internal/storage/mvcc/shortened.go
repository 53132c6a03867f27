package mvcc

import (
	"cmp"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Each copy of a bulk fill has its own probe, and so its own version, and a retiming holds for one
// version. So a retiming that shortens such a fill's life is the rival of every other whose window it
// falls in. A probe that had seen it would have refused that one.

// shortensTo reports whether an expiry is sooner than the bulk fill whose history is h was made with.
func (h *history) shortensTo(expires stamp.Time) bool {
	return h.miss.Opens != 0 && expires != 0 && expires < cmp.Or(h.ends, stamp.Never)
}

// undoes reports whether the fill whose history is h has a rival in a shortening with that stamp.
// One that has been retimed no longer has the deadline that it came with.
func (h *history) undoes(shortened stamp.Time) bool {
	return h.miss.Opens != 0 && h.retiming.id.Time == 0 && shortened >= max(h.miss.Opens, h.miss.Floor)
}
