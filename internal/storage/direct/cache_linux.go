package direct

import (
	"os"

	"golang.org/x/sys/unix"
)

// PassCacheBy is only advice, which some file systems refuse.
func PassCacheBy(f *os.File) { _, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT) }
