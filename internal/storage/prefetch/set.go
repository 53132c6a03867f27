package prefetch

import "unsafe"

// Set is scattered memory on Go's heap that is fetched together, again and again. It keeps that memory alive.
type Set []*byte

const lineBytes = 64

// Add adds what p points to.
func Add[T any](s *Set, p *T) { s.add(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// AddHead adds what p points to, up to one of its fields.
func AddHead[T, F any](s *Set, p *T, field *F) {
	s.add(unsafe.Pointer(p), uintptr(unsafe.Pointer(field))-uintptr(unsafe.Pointer(p)))
}

// AddSlice adds the elements of a slice.
func AddSlice[T any](s *Set, slice []T) {
	s.add(unsafe.Pointer(unsafe.SliceData(slice)), uintptr(len(slice))*unsafe.Sizeof(slice[0]))
}

func (s *Set) add(p unsafe.Pointer, size uintptr) {
	for at := uintptr(0); at < size; at += lineBytes - (uintptr(p)+at)%lineBytes {
		*s = append(*s, (*byte)(unsafe.Add(p, at)))
	}
}

// Fetch waits for all of it. It uses loads, since the processor would drop most of so many
// prefetches. Others may write the memory meanwhile: what it returns means nothing.
//
//go:norace
//go:noinline
func (s Set) Fetch() (sum byte) {
	for _, p := range s {
		sum += *p
	}
	return sum
}
