package socket

import "sync"

const (
	bufferBytes    = 64 << 10
	maxPooledBytes = 8 << 20
)

// Buffer is a pooled run of bytes. Connections hold one only while it has
// contents, so an idle connection costs almost no memory.
type Buffer struct{ B []byte }

var buffers = sync.Pool{New: func() any { return &Buffer{B: make([]byte, 0, bufferBytes)} }}

// NewBuffer returns an empty Buffer.
func NewBuffer() *Buffer { return buffers.Get().(*Buffer) }

// Free gives the Buffer back.
func (b *Buffer) Free() {
	if cap(b.B) <= maxPooledBytes {
		b.B = b.B[:0]
		buffers.Put(b)
	}
}
