// Package prefetch asks the processor to bring memory into its cache. Unlike a
// load, that holds up no later instruction, so many waits for memory overlap.
package prefetch

import "unsafe"

// Slice fetches the elements of s.
func Slice[T any](s []T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// Value fetches what p points to.
func Value[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }
