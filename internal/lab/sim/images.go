package sim

import (
	"bytes"
	"cmp"
	"hash/crc64"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// images are a machine's. None is ever deleted, since a backup of the journal stands for one of its images too.
// In place of that, checkImagesKept fails the run if the node would delete one that it needs.
type images struct {
	files map[uint64]*imageFile
	// writing says that the disk is busy with some of the node's writes, and finishing that one is a sync.
	writing, finishing bool
	// mostWritten is the most bytes that have waited for it.
	mostWritten int
	// loading counts the node's Loaders that have yet to end. LoadTakes, unless zero, is about how long each takes.
	loading   int
	loadTakes stamp.Time
	// stuck names one whose blocks do not come.
	stuck uint64
}

type imageFile struct {
	blocks [][]byte
	synced bool
}

var imageSums = crc64.MakeTable(crc64.ISO)

func (f *imageFile) sum() (sum uint64) {
	for _, block := range f.blocks {
		sum += crc64.Checksum(block, imageSums)
	}
	return sum
}

// writeImagesIfDue makes the node's writes after a while, as its host does. A crash meanwhile loses them.
func (m *machine) writeImagesIfDue() {
	w, d, boots := m.w, &m.disk, m.boots
	if d.images.writing || !m.node.ImageWritesDue() {
		return
	}
	writes := m.node.TakeImageWrites()
	d.images.writing = true
	size := 0
	for _, write := range writes {
		size, d.images.finishing = size+len(write.Block), d.images.finishing || write.Finish
	}
	d.images.mostWritten = max(d.images.mostWritten, size)
	w.after(m.syncTakes(), func() {
		m.whenRunning(func() {
			if m.boots != boots {
				return
			}
			d.images.writing, d.images.finishing = false, false
			m.enter()
			for i := range writes {
				write, sum := &writes[i], uint64(0)
				switch f := d.images.file(write.Name); {
				case write.Finish:
					w.count("images written")
					f.synced, sum = true, f.sum()
				case write.Abandon:
					w.count("images abandoned")
				default:
					w.checkConfined(m, write.Block)
					f.blocks = append(f.blocks, bytes.Clone(write.Block))
				}
				clear(write.Block) // shows up a node that keeps it
				m.node.ImageWritten(write, sum)
			}
			m.leave()
			m.atStepOfImage("written")
		})
	})
}

func (is *images) file(name uint64) *imageFile {
	if is.files == nil {
		is.files = map[uint64]*imageFile{}
	}
	if is.files[name] == nil {
		is.files[name] = new(imageFile)
	}
	return is.files[name]
}

// beginLoading follows a replay.
func (m *machine) beginLoading() []*node.Loader {
	for _, name := range m.node.Images() {
		if !m.disk.images.file(name).synced {
			m.w.failf("bad journal: %v names an image that was not synced", m)
		}
		m.w.count("images loaded")
	}
	return m.node.BeginLoading()
}

// imageLoad is a goroutine of the host. Next is its place in the file, which is nil between images.
type imageLoad struct {
	*node.Loader
	file  *imageFile
	shard keyspace.Shard
	next  int
	block []byte
}

// loadImages follows a Start. It takes no time, a little, or so long that the node's other replicas serve meanwhile.
func (m *machine) loadImages(loaders []*node.Loader) {
	w, boots := m.w, m.boots
	m.disk.images.loading = len(loaders)
	for _, loader := range loaders {
		l, takes := &imageLoad{Loader: loader}, cmp.Or(m.disk.images.loadTakes, pick(w.dice, 0, 10*ms, 400*ms))
		blocks := 1
		for _, name := range m.node.Images() {
			blocks += len(m.disk.images.files[name].blocks)
		}
		var step func()
		step = func() {
			m.whenRunning(func() {
				if m.boots != boots {
					return
				}
				m.enter()
				more, waits := m.loadStep(l)
				if m.leave(); waits {
					w.after(ms, step)
				} else if more {
					m.atStepOfImage("loaded")
					w.after(w.between(0, takes/stamp.Time(blocks)), step)
				}
			})
		}
		w.after(0, step)
	}
}

func (m *machine) loadStep(l *imageLoad) (more, waits bool) {
	w := m.w
	switch {
	case l.Pending():
		if l.LoadApart() {
			w.count("steps of images loaded apart")
			return true, false
		}
		return true, !l.Load()
	case l.file == nil:
		shard, name, ok := l.Next()
		if !ok {
			m.disk.images.loading--
			return false, false
		}
		l.file, l.shard, l.next = m.disk.images.files[name], shard, 0
	case l.file == m.disk.images.files[m.disk.images.stuck]:
		return true, true
	case l.next < len(l.file.blocks):
		clear(l.block) // shows up a node that keeps it
		l.block, l.next = bytes.Clone(l.file.blocks[l.next]), l.next+1
		if err := l.Decode(l.block); err != nil {
			w.failf("bad image: %v: %v", m, err)
		}
	default:
		if !l.End(l.file.sum()) {
			w.logf("%v finds an image of shard %d damaged", m, l.shard)
			if w.count("images found damaged"); !m.damaged {
				w.failf("needless doubt: %v has been ready since its image of shard %d was damaged", m, l.shard)
			}
		}
		l.file = nil
	}
	return true, false
}

// namedImages returns those that the journal names, and has not cleared since.
func (m *machine) namedImages() (names []uint64) {
	var reader wire.Reader
	var shards []int
	for _, frames := range m.disk.batches {
		for len(frames) > 0 {
			shard, message, rest, err := reader.Next(frames)
			if err != nil {
				m.w.failf("bad journal: %v: %v", m, err)
			}
			switch message := message.(type) {
			case *wire.Imaged:
				if !message.Damaged {
					names, shards = append(names, message.Name), append(shards, int(shard))
				}
			case *wire.Cleared:
				for i := slices.Index(shards, int(shard)); i >= 0; i = slices.Index(shards, int(shard)) {
					names, shards = slices.Delete(names, i, i+1), slices.Delete(shards, i, i+1)
				}
			}
			frames = rest
		}
	}
	return names
}

// checkImagesKept follows the end of a checkpoint, when a host deletes all but the node's Images.
func (m *machine) checkImagesKept() {
	if len(m.disk.images.files) == 0 {
		return
	}
	m.writeJournal()
	named, kept := m.namedImages(), m.node.Images()
	for _, name := range kept {
		if m.disk.images.file(name).synced && !slices.Contains(named, name) {
			m.w.failf("disk pinned: %v keeps an image that its journal does not name", m)
		}
	}
	for _, name := range named {
		if !slices.Contains(kept, name) {
			m.w.failf("bad journal: %v deletes an image that it names", m)
		}
	}
}

// damageImage takes some blocks of an image that a running node needs, and reports whether it had any.
// Those of the backup are spared, which has copies.
func (m *machine) damageImage(names []uint64) bool {
	w := m.w
	backup := &machine{w: w, disk: disk{batches: m.disk.backup}}
	named := m.namedImages()
	names = slices.DeleteFunc(names, func(name uint64) bool {
		return !slices.Contains(named, name) || slices.Contains(backup.namedImages(), name) || len(m.disk.images.file(name).blocks) == 0
	})
	if len(names) == 0 {
		return false
	}
	f := m.disk.images.file(pick(w.dice, names...))
	from := w.IntN(len(f.blocks))
	f.blocks = slices.Delete(f.blocks, from, pick(w.dice, from+1, len(f.blocks)))
	return true
}
