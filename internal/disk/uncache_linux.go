package disk

import "golang.org/x/sys/unix"

// uncache is only advice, so its failure changes nothing.
func uncache(fd uintptr, size int64) { _ = unix.Fadvise(int(fd), 0, size, unix.FADV_DONTNEED) }
