//go:build unix && !(linux && (amd64 || arm64))

package sysio

import "time"

// Arrival knows nothing here.
type Arrival struct{}

// Read is read(2).
func (*Arrival) Read(fd uintptr, p []byte) (int, error) { return Read(fd, p) }

// Age is zero.
func (*Arrival) Age() time.Duration { return 0 }
