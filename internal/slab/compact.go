package slab

import "encoding/binary"

const (
	// Tidy acts once reclaimable memory passes this share of the live bytes
	// plus a floor. Below that, holes are left for new blocks to fill.
	wasteShare      = 256
	wasteFloorBytes = 512 << 10
	// releaseBytes is the most that one system call returns.
	releaseBytes = 256 << 10
	// Returning pages is charged to a budget at this fraction of their size.
	releaseDiscount = 16
)

// Garbage frees a few blocks that nothing uses any more, and reports their
// bytes and whether they were the last.
type Garbage func() (freedBytes int, done bool)

// Discard has Compact and Tidy call g until it is done.
func (a *Arena) Discard(g Garbage) { a.garbage = append(a.garbage, g) }

// Compact reclaims memory until it has moved or freed about budgetBytes, or
// there is nothing left to reclaim.
func (a *Arena) Compact(budgetBytes int) {
	a.pack(a.collect(budgetBytes))
	a.churn = 0
}

// Packed reports whether Compact has nothing to do.
func (a *Arena) Packed() bool { return len(a.garbage) == 0 && len(a.untidy) == 0 }

// Tidy keeps waste bounded however seldom Compact runs. Call it after each
// change, once blocks may move. Its work is in proportion to that change.
func (a *Arena) Tidy() {
	a.collect(a.churn)
	if a.holes+a.slack > a.live/wasteShare+wasteFloorBytes {
		a.pack(2 * a.churn)
	}
	a.churn = 0
}

// collect frees discarded blocks, and returns what is left of the budget.
func (a *Arena) collect(budget int) int {
	for budget > 0 && len(a.garbage) > 0 {
		freed, done := a.garbage[0]()
		budget -= freed
		if done {
			a.garbage[0] = nil
			a.garbage = a.garbage[1:]
		}
	}
	return budget
}

// pack works on the classes in turn, staying with one until it has returned
// some pages.
func (a *Arena) pack(budget int) {
	for budget > 0 && len(a.untidy) > 0 {
		c := a.untidy[0]
		last := &a.chunks.items[c.chunks[len(c.chunks)-1]]
		if c.firstHole != 0 && last.top > 0 && last.spare() < releaseBytes {
			a.closeHole(c)
			budget -= c.size
			continue
		}
		released := a.trim(c, last)
		budget -= released / releaseDiscount
		a.untidy = a.untidy[1:]
		if c.queued = released > 0 && len(c.chunks) > 0; c.queued {
			a.untidy = append(a.untidy, c)
		}
	}
}

// closeHole lowers the stack of c by one block.
func (a *Arena) closeHole(c *class) {
	from := a.top(c)
	block := a.Block(from)[:c.size]
	if owner := binary.LittleEndian.Uint16(block); owner == 0 {
		a.fillHole(c, from)
	} else {
		to := c.firstHole
		a.fillHole(c, to)
		copy(a.Block(to), block)
		a.owners.items[owner](from, to)
	}
	a.pop(c)
}

// trim returns some spare pages of the last chunk of c, and the chunk itself
// once none is left. It reports how many bytes.
func (a *Arena) trim(c *class, last *chunk) int {
	n := min(last.spare(), releaseBytes)
	if n == 0 {
		return 0
	}
	last.release(last.resident-n, last.resident)
	a.resize(last, last.top, last.resident-n)
	if last.resident == 0 {
		last.unmap()
		a.chunks.remove(c.chunks[len(c.chunks)-1])
		c.chunks = c.chunks[:len(c.chunks)-1]
	}
	return n
}
