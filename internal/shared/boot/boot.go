// Package boot tells one run of the machine's kernel from another, and how long it
// has lasted.
package boot

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// ID returns a number that changes when the machine starts again.
func ID() (uint64, error) {
	id, err := kernelID()
	if err != nil {
		return 0, fmt.Errorf("read the boot ID: %w", err)
	}
	return xxhash.Sum64String(id), nil
}

// Clock returns the time since the machine started, sleep included. Setting the wall
// clock does not change it.
func Clock() (time.Duration, error) {
	var now unix.Timespec
	if err := unix.ClockGettime(clockID, &now); err != nil {
		return 0, fmt.Errorf("read the boot clock: %w", err)
	}
	return time.Duration(now.Nano()), nil
}
