package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/disk"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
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
//   - Records are joined in any order. So a start loads its images after the whole journal.
type images struct {
	imagesUses
	// named are those that a replay of the journal would load. The first so many were named
	// before the latest checkpoint began, and are needless once that has ended.
	named            []wire.Imaged
	beforeCheckpoint int
	// damaged are those that the start found to lack some blocks, as they are now.
	damaged []wire.Imaged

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
	if i := slices.IndexFunc(s.named, func(old wire.Imaged) bool { return old.Name == m.Name }); i >= 0 {
		s.named[i] = *m
	} else if !m.Damaged {
		s.named = append(s.named, *m)
	}
}

// loaded takes the sum of the blocks that a start has found in an image, and reports whether those were all.
func (s *images) loaded(name, sum uint64) (whole bool) {
	s.env.Arenas[s.arena].Filled()
	m := &s.named[slices.IndexFunc(s.named, func(m wire.Imaged) bool { return m.Name == name })]
	if m.Sum == sum {
		return true
	}
	m.Sum, m.Damaged = sum, true
	s.damaged = append(s.damaged, *m)
	// It may have lost a tombstone, and kept a value that this beat. Others have that only until they purge further.
	s.stable, s.purged = min(s.stable, m.Purged), min(s.purged, m.Purged)
	return false
}

// noteDamage follows the journal's record that the replica vouches for nothing. Once it has
// copied what it lacks, a later start must not doubt it for the same damage.
func (s *images) noteDamage() {
	for i := range s.damaged {
		s.journal.promise(&s.damaged[i])
	}
	s.damaged = nil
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

// LoadsApart reports whether Load now touches nothing but the replica and its arena.
func (s *Replica) LoadsApart() bool { return s.replaying.putsOff() }

// Load takes some records of its Images, between Replay and Start.
func (s *Replica) Load(m *wire.Settled) { s.intake.putScanned(m.Records, m.Keys) }

// Loaded follows an image's last Load, with the sum of its sound blocks. It reports whether those were all.
func (s *Replica) Loaded(name, sum uint64) (whole bool) { return s.images.loaded(name, sum) }

// putScanned is putOrSpill for a run of records from a table of so many keys. It returns those that the store lacked, in their place.
func (s *intake) putScanned(records []wire.KeyRecord, keys int) (lacked []wire.KeyRecord) {
	var bytes int64
	for i := range records {
		bytes += int64(table.Footprint(records[i].Key, &records[i].Record))
	}
	roomy := s.env.PutsOff || s.env.Arenas.Bytes()+s.env.Incoming+2*bytes < s.env.ArenaBytes
	s.versions.leads.addSettled(s.env.Now)
	if roomy {
		s.env.Arenas[s.arena].Fill()
	}
	for i := range records {
		var lacks bool
		r := &records[i]
		if roomy {
			s.decisions.noteCrossing(r.Key, &r.Record, nil)
			s.tally.now = max(s.tally.now, mvcc.Reached(&r.Record))
			lacks = s.store.PutScanned(r.Key, &r.Record, keys)
		} else {
			lacks = s.store.Lacks(r.Key, &r.Record)
			s.putOrSpill(r)
		}
		if lacks {
			records[len(lacked)] = *r
			lacked = records[:len(lacked)+1]
		}
	}
	return lacked
}
