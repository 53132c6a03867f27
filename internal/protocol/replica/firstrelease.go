package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

// Journals of the first release show less than later ones.
//
// They have a watermark only with each ceiling, so even a whole one lacks the last times that it
// gave to readers. And once that release was killed, only its shared memory shows that a journal
// is whole. Without that, as in a new container, a kill looks like a loss of power. The group
// then gives up no value until an operator says which it was.

// ofFirstRelease reports whether logs were last served by the first release, which named no branches.
func ofFirstRelease(all wire.Lineages) bool {
	return !slices.ContainsFunc(slices.Concat(all[:]...), func(b wire.Branch) bool { return b.Name != wire.Unnamed })
}

// servedByRelease reports whether the group has all its disks, and last served under the first release.
func (s *inquiry) servedByRelease(a, b *answer) bool {
	return s.keptDisks(a, b) && s.watermark[s.home] != 0 &&
		ofFirstRelease(s.local().lineages()) && ofFirstRelease(a.Lineages) && ofFirstRelease(b.Lineages)
}

// onlyKilled reports whether an operator has said that such a group lost nothing, and no disk says
// otherwise. One that may have lost power counts as a copy.
func (s *inquiry) onlyKilled(a, b *answer) bool {
	copied := s.gate.Doubts.Copied || a.Doubts.Copied || b.Doubts.Copied
	return s.env.OnlyKilled && !copied && s.servedByRelease(a, b)
}
