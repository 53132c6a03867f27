package client

import (
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// A direct client would send all the reads of a hot key to its three replicas, and so would every
// other. Its nearest server lets such reads share their requests. So they go there, while their key
// has over a quarter of the calls that are under way.

// readsUnderWay counts a direct client's reads by their keys. Keys that share a count only cost each other a hop.
type readsUnderWay [1024]atomic.Int32

// countRead counts a direct client's read until the batch is released, and reports whether its key is hot.
func (b *batch) countRead(key string) (hot bool) {
	counts := &b.client.reads
	count := &counts[keyspace.Hash(unsafe.Slice(unsafe.StringData(key), len(key)))%uint64(len(counts))] // only read
	b.counted = append(b.counted, count)
	n := count.Add(1)
	return n > minCallers && n > b.client.pace.callers.Load()/4
}

// routeOfRead returns the route for one command that reads some keys.
func (b *batch) routeOfRead(keys ...string) *route {
	switch {
	case b.routes.byKey && slices.ContainsFunc(keys, b.countRead):
		return b.routes.any
	case b.routes.byKey && len(keys) > 1:
		return b.routes.ofMost(keys)
	}
	return b.routes.of(keys[0])
}

func (b *batch) uncountReads() {
	for _, count := range b.counted {
		count.Add(-1)
	}
	b.counted = b.counted[:0]
}
