package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

// A replica starts before its images are loaded, so that its node's others need not wait for those.
// Start journals all that the journal proves or has lost, of every replica together.
//
// Invariants:
//
//   - Until its arena is loaded, a replica takes no message and sends none. To its peers it is still
//     down. So it vouches for nothing, and its store purges nothing.
//   - If an image proves damaged, the replica starts again as one whose journal is not whole. Nobody has heard of its first start.

// Loading reports whether the replica's arena has images yet to be loaded.
func (s *holdings) Loading() bool { return s.arena < len(s.env.Loading) && s.env.Loading[s.arena] }

// NeedsImage reports whether the journal still names one. It names none once the replica has been closed.
func (s *Replica) NeedsImage(name uint64) bool { return s.images.indexOf(name) >= 0 }

func (s *images) indexOf(name uint64) int {
	return slices.IndexFunc(s.named, func(m wire.Imaged) bool { return m.Name == name })
}

// Load takes some records of an image, which came from a table of so many keys.
func (s *Replica) Load(records []wire.KeyRecord, keys int) { s.intake.putScanned(records, keys) }

// LoadApart is Load for records that surely fit. It changes nothing but the replica and its
// arena, and reports false, having done nothing, if these could need more.
func (s *Replica) LoadApart(records []wire.KeyRecord, keys int) bool {
	if s.store.ArchivedBytes() > 0 { // all archives share one file
		return false
	}
	for i := 0; i < len(records) && !s.decisions.loadsNoted(); i++ {
		if s.crossings.Concern(&records[i].Record) {
			return false
		}
	}
	s.intake.putInRoom(records, keys)
	return true
}

// loadsNoted reports whether images are being loaded whose crossings the journal has notes of.
// It has none for the entries that Start has recovered, which may cross a result in an image.
func (s *decisions) loadsNoted() bool { return s.Loading() && !s.journal.history.restamped }

// Loaded follows an image's last Load, with the sum of its sound blocks. It reports whether those were all.
func (s *Replica) Loaded(name, sum uint64) (whole bool) {
	s.env.Arenas[s.arena].Filled()
	m := &s.images.named[s.images.indexOf(name)]
	if m.Sum == sum {
		return true
	}
	m.Sum, m.Damaged = sum, true
	// It may have lost a tombstone, and kept a value that this beat. Others have that only until they purge further.
	s.stable, s.purged = min(s.stable, m.Purged), min(s.purged, m.Purged)
	s.images.ofCheckpoint.purged = min(s.images.ofCheckpoint.purged, m.Purged)
	s.replaying.distrust()
	s.joining.standUp(false)
	// Once it has copied what it lacks, a later start must not doubt it for the same damage.
	s.journal.promise(m)
	return false
}

// EndLoading is for when Loading has become false. The replica's peers have yet to be asked anything.
func (s *Replica) EndLoading() { s.joining.since = s.env.Mono }
