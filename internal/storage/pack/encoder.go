package pack

import (
	"encoding/binary"
	"iter"
	"runtime"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
)

// encoder packs on a stack of its own. The library keeps a table of 64 KiB there, which
// would otherwise grow the stack of each of a node's thousands of connections.
type encoder struct {
	job  *job
	next func() ([]byte, bool)
}

type job struct {
	with  *dictionary
	value []byte
}

var encoders = sync.Pool{New: func() any {
	j := new(job)
	next, stop := iter.Pull(func(yield func([]byte) bool) {
		for buf := j.run(nil); yield(buf); buf = j.run(buf) {
		}
	})
	e := &encoder{j, next}
	runtime.AddCleanup(e, func(stop func()) { stop() }, stop)
	return e
}}

// pack shows the packed form of a value to use, which must not keep it.
func (d *dictionary) pack(value []byte, use func(packed []byte)) {
	e := encoders.Get().(*encoder)
	*e.job = job{d, value}
	packed, _ := e.next()
	*e.job = job{}
	use(packed)
	encoders.Put(e)
}

func (j *job) run(buf []byte) []byte {
	buf = binary.LittleEndian.AppendUint64(buf[:0], uint64(j.with.id))[:idBytes]
	if j.with.inTrial() {
		return j.with.trialPack(buf, j.value)
	}
	buf = slices.Grow(buf, s2.MaxEncodedLen(len(j.value)))
	encode := s2.Encode
	if j.with.id != 0 {
		encode = j.with.s2.Encode
	}
	return buf[:idBytes+len(encode(buf[idBytes:cap(buf)], j.value))]
}
