package image

import (
	"os"

	"golang.org/x/sys/unix"
)

// passCacheBy is only advice, which some file systems refuse.
func passCacheBy(f *os.File) { _, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT) }
