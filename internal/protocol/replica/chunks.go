package replica

import (
	"math/bits"
	"slices"
	"strings"
	"unsafe"

	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/prefetch"
)

// A log holds the bytes that messages and the journal do. Those of one origin's three logs come
// together and are dropped together, so they lie side by side in chunks.
//
// Invariant: a committed entry never changes, and no chunk is used twice. The store points into
// the chunks too, and the collector frees one when neither needs it.

// roomFor returns an empty slice that takes so many bytes. A large entry gets memory of its
// own, which no small one keeps alive.
func (o *origin) roomFor(bytes int) *[]byte {
	if bytes > maxChunkedBytes {
		return new(make([]byte, 0, bytes))
	}
	if cap(o.room) < bytes {
		o.room = newChunk(max(bytes, 1<<bits.Len64(uint64(min(o.logBytes(), maxChunkBytes-1)))))
	}
	return &o.room
}

// newChunk returns an empty slice with room for so many bytes. A Builder's is the only memory that Go does not zero first.
func newChunk(bytes int) []byte {
	var b strings.Builder
	b.Grow(bytes)
	b.WriteByte(0)
	return unsafe.Slice(unsafe.StringData(b.String()), bytes)[:0]
}

// expectBytes fetches where the next entries will lie.
func (o *origin) expectBytes(n int) { prefetch.Slice(o.room[:min(n, cap(o.room), maxChunkedBytes)]) }

// fill takes an entry that was appended to room.
func fill(room *[]byte, e []byte) mvcc.Raw {
	*room = e[len(e):]
	return slices.Clip(e)
}

// clone returns a copy of e, for a log.
func (o *origin) clone(e mvcc.Raw) mvcc.Raw {
	room := o.roomFor(len(e))
	return fill(room, append(*room, e...))
}

// encode returns the bytes of e, for a log.
func (o *origin) encode(e *mvcc.Entry) mvcc.Raw {
	room := o.roomFor(mvcc.RawBytes(e))
	return fill(room, mvcc.AppendRaw(*room, e))
}

// releaseIfEmpty gives back the memory of logs that have fallen idle.
func (o *origin) releaseIfEmpty() {
	if o.room == nil || o.logBytes() > 0 {
		return
	}
	o.room = nil
	for j := range o.logs {
		o.logs[j].entries, o.logs[j].list = nil, nil
	}
}

// detached returns e, or a copy of it, in no chunk. Only such a copy has spare capacity.
func detached(e mvcc.Raw) mvcc.Raw {
	if len(e) > maxChunkedBytes || cap(e) > len(e) {
		return e
	}
	return append(make(mvcc.Raw, 0, len(e)+1), e...)
}
