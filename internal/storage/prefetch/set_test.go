package prefetch

import (
	"testing"
	"unsafe"
)

func TestASetHasEachLineOnceAndNothingBeyond(t *testing.T) {
	memory := make([]byte, 512)
	for from := range 130 {
		for size := range 200 {
			var s Set
			AddSlice(&s, memory[from:from+size])
			start, want := uintptr(unsafe.Pointer(&memory[from])), 0
			if size > 0 {
				want = int((start+uintptr(size)-1)/lineBytes-start/lineBytes) + 1
			}
			if len(s) != want || size > 0 && uintptr(unsafe.Pointer(s[want-1])) >= start+uintptr(size) {
				t.Fatalf("%d bytes from %d gave %d lines, and not %d", size, from, len(s), want)
			}
		}
	}
}
