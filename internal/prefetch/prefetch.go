// Package prefetch asks the processor to bring memory into its cache. Unlike a
// load, that holds up no later instruction, so many waits for memory overlap.
package prefetch

import "unsafe"

// Bytes fetches b.
func Bytes(b []byte) {
	if len(b) > 0 {
		lines(unsafe.Pointer(&b[0]), uintptr(len(b)))
	}
}

// Value fetches what p points to.
func Value[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }
