package slab

import "golang.org/x/sys/unix"

const releaseAdvice = unix.MADV_DONTNEED

// adviseHuge asks for huge pages or forbids them. A kernel without them
// refuses both, which does no harm.
func adviseHuge(mem []byte, huge bool) {
	advice := unix.MADV_NOHUGEPAGE
	if huge {
		advice = unix.MADV_HUGEPAGE
	}
	_ = unix.Madvise(mem, advice)
}
