package seqlock

// The processor keeps writes in order, and reads too. A call keeps the compiler from moving any.

//go:noinline
func orderWrites() {}

//go:noinline
func orderReads() {}
