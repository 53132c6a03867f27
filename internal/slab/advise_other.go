//go:build !linux

package slab

import "golang.org/x/sys/unix"

const releaseAdvice = unix.MADV_FREE

// adviseHuge does nothing: only Linux takes advice on huge pages.
func adviseHuge([]byte, bool) {}
