package slab

import "golang.org/x/sys/unix"

const releaseAdvice, releaseSharedAdvice = unix.MADV_DONTNEED, unix.MADV_REMOVE

// forbidHugePages keeps mem on small pages. The first touch of a huge page can
// stall for milliseconds, and every class would hold a partly used one. A
// kernel without huge pages refuses the advice, which does no harm.
func forbidHugePages(mem []byte) { _ = unix.Madvise(mem, unix.MADV_NOHUGEPAGE) }
