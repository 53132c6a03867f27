//go:build !amd64 && !arm64

package seqlock

import "sync/atomic"

func orderWrites() { new(atomic.Uint32).Add(1) }
func orderReads()  { new(atomic.Uint32).Add(1) }
