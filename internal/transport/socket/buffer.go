package socket

import "sync"

const (
	smallBytes     = 4 << 10
	bufferBytes    = 64 << 10
	maxPooledBytes = 8 << 20
)

// Buffer is a pooled run of bytes. Connections hold one only while it has
// contents, so an idle connection costs almost no memory.
type Buffer struct{ B []byte }

var (
	buffers = sync.Pool{New: func() any { return &Buffer{B: make([]byte, 0, bufferBytes)} }}
	// smallBuffers take the input of connections that send little, of which
	// thousands may be in the middle of a command at once.
	smallBuffers = sync.Pool{New: func() any { return &Buffer{B: make([]byte, 0, smallBytes)} }}
)

// NewBuffer returns an empty Buffer.
func NewBuffer() *Buffer { return buffers.Get().(*Buffer) }

// NewBufferFor returns an empty Buffer with room for a message of so many bytes, or a usual one.
func NewBufferFor(bytes int) *Buffer {
	if bytes <= smallBytes {
		return smallBuffers.Get().(*Buffer)
	}
	return NewBuffer()
}

// Free gives the Buffer back.
func (b *Buffer) Free() {
	b.B = b.B[:0]
	if cap(b.B) < bufferBytes {
		smallBuffers.Put(b)
	} else if cap(b.B) <= maxPooledBytes {
		buffers.Put(b)
	}
}
