package heap

import (
	"bytes"
	"runtime"
	"testing"
)

func TestGatheringPagesChangesNoMemory(t *testing.T) {
	before := bytes.Repeat([]byte("fare"), 1<<18)
	ballast := Ballast(8<<20, 0)
	after := bytes.Clone(before)
	GatherPages(ballast)
	runtime.GC()
	if !bytes.Equal(before, after) || bytes.Count(after, []byte("fare")) != 1<<18 || bytes.Count(ballast, []byte{0}) != len(ballast) {
		t.Error("some memory has changed")
	}
}
