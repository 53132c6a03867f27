package mvcc

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// A result that overrules a delete also overrules the deletes that this has replaced, but no other write.
// So a key's history keeps its highest ordinary write that is no delete, for as long as a lower result can arrive.
// The rest of the history nearly always implies that.

// A byte follows an itemValued, and says what the version is.
const (
	valuedIsZero = iota
	valuedIsOwn
	valuedIsPrior
	valuedFollows
)

// impliedValued returns what holds if r, whose history h is, has no itemValued.
func (h *history) impliedValued(r *Record) stamp.Version {
	if r.Flags == Dead && !h.ofMessage && h.evicted == 0 && !Decided(r) {
		return h.prior
	}
	return h.ordinary
}

func (h *history) appendValued(dst []byte) []byte {
	switch h.valued {
	case stamp.Version{}:
		return append(dst, itemValued, valuedIsZero)
	case h.version:
		return append(dst, itemValued, valuedIsOwn)
	case h.prior:
		return append(dst, itemValued, valuedIsPrior)
	}
	return appendVersion(append(dst, itemValued, valuedFollows), h.valued)
}

// readValued takes what follows an itemValued, and returns the rest of data.
func (h *history) readValued(data []byte) []byte {
	switch {
	case len(data) == 0, data[0] == valuedFollows && len(data) <= versionBytes:
		return nil
	case data[0] == valuedIsOwn:
		h.valued = h.version
	case data[0] == valuedIsPrior:
		h.valued = h.prior
	case data[0] == valuedFollows:
		h.valued, data = readVersion(data[1:]), data[versionBytes:]
	}
	return data[1:]
}

// endsWithValued reports whether data has only what follows an itemValued.
func endsWithValued(data []byte) bool {
	return len(data) == 1 || len(data) == 1+versionBytes && data[0] == valuedFollows
}

// ordinaryLoggedAt returns about when the highest ordinary write was first logged. Its version stands in for dots that are gone.
func (h *history) ordinaryLoggedAt() stamp.Time {
	var dots stamp.Dots
	switch h.ordinary {
	case h.write:
		dots = h.own
	case h.prior:
		dots = h.priorDots
	}
	if dots.Empty() {
		return h.ordinary.Time
	}
	first := stamp.Never
	for _, at := range dots.All() {
		first = min(first, at)
	}
	return first
}
