package client

import (
	"hash/maphash"
	"sync/atomic"
)

// largeReads remembers the reads whose last reply was large, so that the next travels on
// bulkLane and holds up no small one. It keeps their hashes, and a clash forgets the older.
type largeReads struct {
	table atomic.Pointer[[4096]atomic.Uint64] // nil until there has been one
}

// readHash tells reads apart by their first key and the shape of their reply.
func (c *Client) readHash(cmd *call) uint64 {
	return maphash.String(c.seed, cmd.key) + uint64(cmd.values)
}

// expect gives a read its first key, and the lane for the reply that it last had.
func (c *Client) expect(cmd *call, key string) {
	cmd.key = key
	if table := c.large.table.Load(); table != nil {
		if hash := c.readHash(cmd); table[hash%uint64(len(table))].Load() == hash {
			cmd.lane = bulkLane
		}
	}
}

// noteSize takes a read that has been answered.
func (c *Client) noteSize(cmd *call) {
	size := 0
	for i := range cmd.rest {
		size += len(cmd.rest[i].Text)
		for _, elem := range cmd.rest[i].Elems {
			size += len(elem.Text)
		}
	}
	large := size >= bulkBytes
	if large == (cmd.lane == bulkLane) {
		return
	}
	if c.large.table.Load() == nil {
		c.large.table.CompareAndSwap(nil, new([4096]atomic.Uint64))
	}
	table, hash := c.large.table.Load(), c.readHash(cmd)
	if entry := &table[hash%uint64(len(table))]; large {
		entry.Store(hash)
	} else {
		entry.CompareAndSwap(hash, 0)
	}
}
