package heap

import (
	"os"
	"unsafe"

	"github.com/prometheus/procfs"

	"github.com/waypoint-cache/waypoint/internal/shared/sysio"
)

// GatherPages moves to huge pages what Ballast came too late for: the program's code and
// constants, and the heap below the ballast, whose half-used spans go on taking small
// objects. A process that sleeps between short bursts looks up each of their pages anew.
//
// It makes about 15 MB more resident, much of it shared with other processes of the
// program, and can take 100 ms. A system that cannot do it is left as it is. See
// journal/decisions/speed/cheaper-operations.md.
func GatherPages(ballast []byte) {
	program, _ := os.Executable()
	self, err := procfs.Self()
	if err != nil {
		return
	}
	mappings, _ := self.ProcMaps()
	top := uintptr(unsafe.Pointer(unsafe.SliceData(ballast)))
	for _, m := range mappings {
		switch {
		case m.Pathname == program && !m.Perms.Write:
			collapse(m.StartAddr, m.EndAddr)
		case m.StartAddr <= top && top < m.EndAddr:
			collapse(m.StartAddr, top+hugePageBytes-1)
		}
	}
	// The ballast shares its last page with what is allocated next.
	last := ballast[max(len(ballast)-hugePageBytes, 0):]
	sysio.PreferHugePages(last)
	end := top + uintptr(len(ballast))
	sysio.CollapseAt(end&^(hugePageBytes-1), hugePageBytes)
}

// collapse takes the huge pages that lie wholly between two addresses.
func collapse(start, end uintptr) {
	for at := (start + hugePageBytes - 1) &^ (hugePageBytes - 1); at+hugePageBytes <= end; at += hugePageBytes {
		sysio.CollapseAt(at, hugePageBytes)
	}
}
