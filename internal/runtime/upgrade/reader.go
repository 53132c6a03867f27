package upgrade

import (
	"encoding/binary"
	"math"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// The sizes that formats 1 and 2 take for granted.
const (
	regions  = 8
	replicas = 3
)

// reader takes values from the body of one frame. After a fault it gives only zeros.
type reader struct {
	data []byte
	// last is the previous time in the frame, which the next is relative to.
	last stamp.Time
	bad  bool
	// spare has the entries of every frame, which has used so many.
	spare []*mvcc.Entry
	used  int
}

func (r *reader) require(ok bool) {
	if !ok {
		r.data, r.bad = nil, true
	}
}

// done reports whether all has been read, and was sound.
func (r *reader) done() bool { return !r.bad && len(r.data) == 0 }

func (r *reader) uint() uint64 {
	v, n := binary.Uvarint(r.data)
	if r.require(n > 0); r.bad {
		return 0
	}
	r.data = r.data[n:]
	return v
}

func (r *reader) below(limit uint64) uint64 {
	v := r.uint()
	if r.require(v < limit); r.bad {
		return 0
	}
	return v
}

// take returns so many bytes of the frame itself.
func (r *reader) take(n uint64) []byte {
	if r.require(n <= uint64(len(r.data))); r.bad {
		return nil
	}
	b := r.data[:n:n]
	r.data = r.data[n:]
	return b
}

func (r *reader) bytes(most int) []byte { return r.take(r.below(uint64(most) + 1)) }

func (r *reader) fixed() uint64 {
	if b := r.take(8); !r.bad {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

func (r *reader) flags(bits ...*bool) {
	packed := r.uint()
	for i, b := range bits {
		*b = packed&(1<<i) != 0
	}
}

// time reads 0 as zero, and any other number as a distance from the last time.
func (r *reader) time() stamp.Time {
	code := r.uint()
	if code == 0 {
		return 0
	}
	r.last += stamp.Time(int64((code-1)>>1) ^ -int64((code-1)&1))
	r.require(r.last > 0 && r.last <= stamp.Never)
	return r.last
}

// vector reads a bit for each time that is not zero, and then those times.
func (r *reader) vector() stamp.Vector { return r.vectorOf(r.uint()) }

func (r *reader) vectorOf(mask uint64) (v stamp.Vector) {
	for region := range regions {
		if mask&(1<<region) != 0 {
			v[region] = r.time()
		}
	}
	return v
}

func (r *reader) version() stamp.Version { return stamp.Version{Time: r.time(), Rand: r.fixed()} }

func (r *reader) interval() stamp.Interval { return stamp.Interval{From: r.time(), To: r.time()} }

func (r *reader) intervals() stamp.Intervals { return list(r, r.interval) }

func (r *reader) region() stamp.Region { return stamp.Region(r.below(regions)) }

func (r *reader) name() uint32 { return uint32(r.below(math.MaxUint32 + 1)) }

// list reads a count, and so many elements, each of a byte or more.
func list[T any](r *reader, element func() T) (all []T) {
	for n := r.below(uint64(max(len(r.data), 1))); n > 0 && !r.bad; n-- {
		all = append(all, element())
	}
	return all
}
