//go:build !linux

package slab

import "golang.org/x/sys/unix"

const releaseAdvice, releaseSharedAdvice = unix.MADV_FREE, unix.MADV_FREE

// forbidHugePages does nothing: only Linux hands them out unasked.
func forbidHugePages([]byte) {}
