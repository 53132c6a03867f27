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

// logBytes returns how much a large write adds to logs, and zero for any other.
func (op *Op) logBytes() int64 {
	bytes := len(op.Value)
	if op.atomic != nil {
		bytes = len(op.atomic.commit)
	} else if op.Kind == Expire {
		bytes = op.Transfer
	}
	switch {
	case bytes <= largeBytes:
		return 0
	case op.Kind == Atomic:
		return 2 * int64(bytes) // in the commit record, and then under each key
	}
	return int64(bytes)
}

func (l *largeWrites) add(op *Op) {
	op.charge = charge{bytes: op.logBytes(), admitted: true}
	l.bytes += op.charge.bytes
}

func (l *largeWrites) release(op *Op) {
	if op.Kind != Get {
		l.bytes -= op.charge.bytes
		op.charge.bytes = 0
	}
}

func (g *Gateway) largeBudget() int64 { return max(g.memoryLimit*largeShare/100, minLargeBudget) }

// admitLarge reports whether a write may go on, and counts it if it is large.
func (g *Gateway) admitLarge(op *Op) bool {
	switch {
	case op.logBytes() == 0 || op.charge.admitted:
	case g.large.bytes >= g.largeBudget():
		return false
	default:
		g.large.add(op)
	}
	return true
}
