package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/disk"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// images keeps the bulk of a replica's settled records out of its journal, in files that the
// node writes without its lock and a start loads on every core. A checkpoint makes one, and so
// does the copy of a replica that is not active. See journal/decisions/storage/images.md.
//
// Invariants:
//
//   - The journal names an image only once that is synced, and after all that must precede
//     its records: their horizon, mixed prefixes, strays and losses. So any prefix of the
//     journal, with the images that it names, is one that holds the records themselves.
//   - The store may have records of a copy's image that is not named yet. Until it is,
//     no copy ends and the replica does not become active, so it vouches for none of them.
//   - Records are joined in any order. So a start loads its images after the whole journal; see loading.go.
type images struct {
	imagesUses
	// named are those that a replay of the journal would load. The first so many were named
	// before the latest checkpoint began, and are needless once that has ended.
	named            []wire.Imaged
	beforeCheckpoint int

	ofCopy, ofCheckpoint draft
}

// draft is where the records of a copy or a checkpoint go. The first Tuning.InlineBytes stay in
// the journal, since a small shard is not worth a file.
type draft struct {
	inline int64
	// name is zero until the image begins. Finishing says that it is being synced.
	name      uint64
	finishing bool
	frames    wire.Writer
	// purged is for wire.Imaged.
	purged stamp.Time
}

func (d *draft) open() bool { return d.name != 0 }

// begin is for a draft that is not open.
func (d *draft) begin(purged stamp.Time) { *d = draft{purged: purged} }

// takes counts some records, and reports whether they belong in the image.
func (d *draft) takes(records []wire.KeyRecord, inlineBytes int64) bool {
	for i := 0; i < len(records) && d.inline <= inlineBytes; i++ {
		d.inline += int64(wireBytes(records[i].Key, records[i].Value))
	}
	return d.inline > inlineBytes
}

// add writes records to a draft's image. They come from a table of about so many keys.
func (s *images) add(d *draft, records []wire.KeyRecord, keys int) {
	if len(records) == 0 {
		return
	}
	if !d.open() {
		d.name = s.env.Rand.Uint64() | 1
		d.frames.Begin(s.env.Packer)
	}
	d.frames.Put(s.shard, &wire.Settled{Keys: keys, Records: records})
	s.env.Images.Add(disk.ImageWrite{Name: d.name, Block: d.frames.Swap(s.env.Images.Buffer())})
}

// finish has a draft's image synced and named, and reports whether it has none that waits for that.
func (s *images) finish(d *draft) (named bool) {
	if d.open() && !d.finishing {
		d.finishing = true
		s.env.Arenas[s.arena].Filled()
		s.env.Images.Add(disk.ImageWrite{Name: d.name, Finish: true})
	}
	return !d.open()
}

// name journals a draft's image, which has been synced.
func (s *images) name(d *draft, sum uint64) {
	s.named = append(s.named, wire.Imaged{Name: d.name, Sum: sum, Horizon: s.store.Horizon, Purged: d.purged})
	s.journal.promise(&s.named[len(s.named)-1])
	d.begin(d.purged)
}

// abandon leaves a draft with no image. The node deletes one that is being synced, once it finds that nobody's.
func (s *images) abandon(d *draft) {
	if d.open() && !d.finishing {
		s.env.Images.Add(disk.ImageWrite{Name: d.name, Abandon: true})
	}
	d.begin(0)
}

func (s *images) checkpointBegan() { s.beforeCheckpoint = len(s.named) }

func (s *images) checkpointEnded() {
	s.named, s.beforeCheckpoint = slices.Delete(s.named, 0, s.beforeCheckpoint), 0
}

// forget gives up the drafts too, whose records the replica no longer has.
func (s *images) forget() {
	s.abandon(&s.ofCopy)
	s.abandon(&s.ofCheckpoint)
	*s = images{imagesUses: s.imagesUses}
}

func (s *images) replay(m *wire.Imaged) {
	s.store.Leap(&m.Horizon)
	if i := s.indexOf(m.Name); i >= 0 {
		s.named[i] = *m
	} else if !m.Damaged {
		s.named = append(s.named, *m)
	}
}

// Images returns the names of those that the replica needs. The first are the journal's, in its order.
func (s *Replica) Images() (names []uint64) {
	for i := range s.images.named {
		names = append(names, s.images.named[i].Name)
	}
	for _, d := range [...]*draft{&s.images.ofCopy, &s.images.ofCheckpoint} {
		if d.open() {
			names = append(names, d.name)
		}
	}
	return names
}

// ImageFinished says that an image has been synced, and reports whether it was this replica's.
func (s *Replica) ImageFinished(name, sum uint64) bool {
	switch images := &s.images; name {
	case images.ofCopy.name:
		images.name(&images.ofCopy, sum)
		s.copying.tick()
	case images.ofCheckpoint.name:
		images.name(&images.ofCheckpoint, sum)
		s.checkpoint.end(new(wire.State))
	default:
		return false
	}
	return true
}
