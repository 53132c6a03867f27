package table

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/waypoint-cache/waypoint/internal/storage/seqlock"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// Root leads readers in other processes to a table, and tells them whether it changed as they read.
// It must lie in a root of the table's arena.
//
// A lookup watches two counters. The writer moves one of them before it overwrites or frees
// anything that the lookup could have reached. So a writer that stops within a change hides
// one stripe of the keys, or one segment's, and no others.
type Root struct {
	// directory has its address and its depth. It is zero in an empty table.
	directory entry
	// shapes guard the slots, by the top bits of their tags, and records the records, by the low bits.
	shapes  [1 << shapeBits]seqlock.Counter
	records [256]seqlock.Counter
}

const (
	shapeBits = 4
	// A shared directory is a block, which starts as a segment does but with this mark.
	directoryMark        = segmentMark - 1
	directoryHeaderBytes = 8
)

// Share publishes an empty table, and every change to it from now on.
func (t *Table) Share(root *Root) { t.root = root }

// step is Begin, End or Bump.
type step func(*seqlock.Counter)

var begin, end, bump step = (*seqlock.Counter).Begin, (*seqlock.Counter).End, (*seqlock.Counter).Bump

func (root *Root) record(t tag) *seqlock.Counter { return &root.records[int(t)%len(root.records)] }

func shapeOf(t tag) tag { return t >> (tagBits - shapeBits) }

// changeRecord takes a step for the record of a tag. Like changeShape, it does nothing if root is nil.
func (root *Root) changeRecord(take step, t tag) {
	if root != nil {
		take(root.record(t))
	}
}

// changeShape takes a step for the slots of a segment.
func (root *Root) changeShape(take step, first tag, depth uint8) {
	if root == nil {
		return
	}
	for i := range max(len(root.shapes)>>depth, 1) {
		take(&root.shapes[int(shapeOf(first))+i])
	}
}

// shareDirectory is setDirectory for a table that is shared, or was until it was cleared.
func (x *index) shareDirectory(d []entry) {
	old, oldBytes := x.directoryAt, directoryBytes(x.directory)
	x.directory, x.directoryAt = d, 0
	if d != nil {
		at := x.arena.Alloc(x.owner, directoryBytes(d))
		binary.LittleEndian.PutUint16(x.arena.Block(at)[markOffset:], directoryMark)
		copy(slab.Words[entry](x.arena.Block(at), directoryHeaderBytes, len(d)), d)
		x.directoryMoved(at)
	}
	if old != 0 {
		x.arena.Free(old, oldBytes)
	}
}

func directoryBytes(d []entry) int { return directoryHeaderBytes + 8*len(d) }

func (x *index) directoryMoved(to slab.Ref) {
	x.directory, x.directoryAt = slab.Words[entry](x.arena.Block(to), directoryHeaderBytes, len(x.directory)), to
	x.root.point(entry(bits.Len(uint(len(x.directory)-1)))<<slab.RefBits | entry(to))
}

func (root *Root) point(directory entry) {
	if root != nil {
		seqlock.Store(&root.directory, directory)
		root.changeShape(bump, 0, 0)
	}
}

// lookup is a reader's. It follows no address that it has not proved current.
type lookup struct{ shape, record seqlock.Watch }

func (l lookup) holds() bool { return l.shape.Holds() && l.record.Holds() }

// Read appends to dst the stored form of key's record, if it has one; see First. It never waits,
// and reports false if the writer got in the way, or the key may be displaced.
func (root *Root) Read(m *slab.Mapping, dst []byte, hash uint64, key []byte) (_ []byte, sure bool) {
	t := tagOf(hash)
	l := lookup{root.shapes[shapeOf(t)].Watch(), root.record(t).Watch()}
	directory := seqlock.Load(&root.directory)
	if directory == 0 {
		return dst, true
	}
	entries := slab.Words[entry](m.Block(directory.ref()), directoryHeaderBytes, 1<<directory.depth())
	e := seqlock.Load(&entries[t>>(tagBits-directory.depth())])
	if !l.holds() || e == 0 || e.depth() == maxDepth || segmentBytes(int(e>>slotsShift)) > slab.MaxSharedBytes {
		return dst, false
	}
	s := segment{slots: slab.Words[slot](m.Block(e.ref()), segmentHeaderBytes, int(e>>slotsShift)), depth: e.depth()}
	for i := s.seek(t); s.holds(i, t); i++ {
		ref := seqlock.Load(&s.slots[i]).ref()
		if !l.holds() {
			return dst, false
		}
		b := block(m.Block(ref))
		size, same := b.size(), bytes.Equal(b.key(), key)
		if same && l.holds() {
			dst = append(dst, b[:size]...)
			break
		}
	}
	return dst, l.holds()
}
