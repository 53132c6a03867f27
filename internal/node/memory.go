package node

import "math"

// memory keeps the node within its limit.
//
// Writes are refused, in every region, from 80% of the limit at any replica.
// The rest is for writes that other seats have already taken, and for logs.
type memory struct {
	limit, used, logBytes int64
	// recent has a bit for each hash that was read lately, if eviction is on.
	recent []uint64
}

const (
	// The shares of the limit, in percent.
	fullShare      = 80
	evictShare     = 70
	logShare       = 10
	heapOverhead   = 2 // the collector lets garbage grow as large as what is live
	maxRecentWords = 1 << 17
)

func (n *Node) setLimit(limit int64, evict bool) {
	if n.limit = limit; limit <= 0 {
		n.limit = math.MaxInt64 / 100
	}
	n.shareLogBytes()
	if evict {
		n.recent = make([]uint64, min(n.limit/4096+1, maxRecentWords))
		n.env.Touched, n.env.Evict = n.touch, n.cold
	}
}

func (n *Node) shareLogBytes() {
	n.env.LogBytes = min(n.env.Tuning.LogBytes, n.limit*logShare/100/heapOverhead) / int64(max(len(n.seats), 1))
}

func (n *Node) measureMemory() {
	var heap int64
	n.logBytes = 0
	for _, s := range n.seats {
		logs, unsettled := s.HeapBytes()
		n.logBytes += logs
		heap += max(logs, unsettled)
	}
	n.used = n.env.Arena.Bytes() + heapOverhead*heap
	n.env.Full = n.used > n.limit*fullShare/100
	if n.recent != nil {
		n.env.EvictBytes = int(max(n.used-n.limit*evictShare/100, 0)) / max(len(n.seats), 1) / 2
	}
}

func (n *Node) recentBit(hash uint64) (*uint64, uint64) {
	return &n.recent[hash/64%uint64(len(n.recent))], 1 << (hash % 64)
}

func (n *Node) touch(hash uint64) {
	word, bit := n.recentBit(hash)
	*word |= bit
}

// cold gives a key that was read since the sweep last passed a second chance.
func (n *Node) cold(hash uint64) bool {
	word, bit := n.recentBit(hash)
	read := *word&bit != 0
	*word &^= bit
	return !read
}
