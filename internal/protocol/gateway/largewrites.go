package gateway

import "fmt"

// largeWrites is the budget for the large writes that a gateway has begun. Each is
// copied into links, logs and journals before any replica's memory shows it. So one that
// does not fit is held, like any write that cannot be admitted yet.
type largeWrites struct{ bytes int64 }

// charge is an Op's part of largeWrites.
type charge struct {
	bytes int64
	// admitted stays set, since the Op may have written something from then on.
	admitted bool
}

var errLargeWrites = fmt.Errorf("%w the node has too many large writes in hand; nothing was written", ErrBusy)

func (l *largeWrites) release(op *Op) {
	l.bytes -= op.charge.bytes
	op.charge.bytes = 0
}

func (g *Gateway) largeBudget() int64 { return max(g.memoryLimit*largeShare/100, minLargeBudget) }

// ifLarge returns the size of a value that counts against the budget, and zero for any other.
func ifLarge(bytes int) int64 {
	if bytes <= largeBytes {
		return 0
	}
	return int64(bytes)
}

func (l *largeWrites) add(op *Op, bytes int64) {
	op.charge = charge{bytes: bytes, admitted: true}
	l.bytes += bytes
}

// admitLarge reports whether a write may go on that counts so many bytes, and counts them.
func (g *Gateway) admitLarge(op *Op, bytes int64) bool {
	switch {
	case bytes == 0 || op.charge.admitted:
	case g.large.bytes >= g.largeBudget():
		return false
	default:
		g.large.add(op, bytes)
	}
	return true
}
