package mvcc

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Of two loads that overlap, nothing tells which read the database later. A session that
// was given one row must not then be shown the other, so a fill with another value is a
// rival too, unless the miss saw it. Fills of the same value leave each other alone.

// digest stands for a fill's value: it is the first 96 bits of the SHA-256. Earlier releases stored
// only a tail, of another hash. Such a digest equals none that is made now, which costs a load at worst.
type digest struct {
	head uint64
	tail uint32
}

const digestTailBytes = 4

// A fill with noDigest is nobody's rival, and has no fill for one.
var noDigest digest

func digestOf(value []byte) digest {
	sum := sha256.Sum256(value)
	return digest{binary.LittleEndian.Uint64(sum[:]), binary.LittleEndian.Uint32(sum[8:])}
}

// row is the dot of a fill, with the digest of its value.
type row struct {
	log    stamp.Log
	at     stamp.Time
	digest digest
}

// rows has each log's latest fill, and its latest with another digest. Whatever the
// digest, the latest that differs from it is one of those two. It is sorted.
type rows []row

func compareRows(a, b row) int {
	return cmp.Or(cmp.Compare(a.log, b.log), cmp.Compare(b.at, a.at), cmp.Compare(a.digest.head, b.digest.head), cmp.Compare(a.digest.tail, b.digest.tail))
}

// with returns the rows that also cover r. It may change the elements of rs.
func (rs rows) with(r row) rows {
	at, _ := slices.BinarySearchFunc(rs, r, compareRows)
	rs = slices.Insert(rs, at, r)
	kept, ofLog := rs[:1], 1
	for _, next := range rs[1:] {
		switch last := kept[len(kept)-1]; {
		case next.log != last.log:
			kept, ofLog = append(kept, next), 1
		case ofLog == 1 && next.digest != last.digest:
			kept, ofLog = append(kept, next), 2
		}
	}
	return kept
}

func (rs rows) union(others rows) rows {
	for _, r := range others {
		rs = rs.with(r)
	}
	return rs
}

// outdo reports whether rs would be the same without any of others.
func (rs rows) outdo(others rows) bool {
	return !slices.ContainsFunc(others, func(o row) bool { return slices.Contains(slices.Clone(rs).with(o), o) })
}

// raise makes dots cover the rows.
func (rs rows) raise(dots *stamp.Dots) {
	for _, r := range rs {
		dots.Raise(r.log, r.at)
	}
}

// without drops the rows from before t.
func (rs rows) without(t stamp.Time) rows {
	return slices.DeleteFunc(rs, func(r row) bool { return r.at < t })
}

// clashesWith reports whether the fill whose history is h has a rival among rs.
func (h *history) clashesWith(rs rows) bool {
	return h.digest != noDigest && slices.ContainsFunc(rs, func(r row) bool { return r.digest != h.digest && r.at > h.miss.saw(r.log) })
}

// SetInterchangeable says of a new fill that any other of its key would do as well.
func SetInterchangeable(fill *Record) {
	h := historyOf(fill)
	h.digest = noDigest
	fill.History = h.appendTo(nil, fill)
}

// Clash describes a key whose fills have cancelled each other. It is zero for any other.
type Clash struct {
	// Filled has the time of each region's last fill.
	Filled stamp.Vector
	// Took is about how long a load of the key takes.
	Took stamp.Time
}

// ClashOf returns the clash, if that is why the view shows no value of key.
func (s *Store) ClashOf(hash uint64, key []byte, view *View) (clash Clash) {
	shown, _ := s.FindInMemory(hash, key, view)
	if shown.Flags != Dead|Filled {
		return clash
	}
	_, fills := s.describe(hash, key, view, 0)
	if !historyOf(&shown).clashesWith(fills) {
		return clash
	}
	for _, r := range fills {
		clash.Filled.Raise(stamp.Region(r.log/stamp.LogsPerRegion), r.at)
	}
	clash.Took = clash.Filled.Max() - CurrentAt(&shown)
	return clash
}
