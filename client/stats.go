package client

import (
	"maps"
	"sync"
	"sync/atomic"
)

// Stats counts what a Client has done since Dial.
type Stats struct {
	// Commands were issued by calls, and Flushes is how many socket writes
	// carried them. Their ratio is the depth of pipelining.
	Commands, Flushes uint64
	// Retries are commands sent again after a refusal or a broken connection.
	Retries uint64
	// Hedges are commands sent again while the first copy was outstanding.
	Hedges uint64
	// Failovers is how often a server was set aside as silent or unreachable.
	Failovers uint64
	// Fallbacks are rows that read-through calls gave from the database without caching them.
	Fallbacks uint64
	// LocalHits and LocalMisses count the keys of Options.Local that were read from copies, and from servers.
	LocalHits, LocalMisses uint64
	// Refusals counts error replies by prefix, including those that a retry cured.
	Refusals map[string]uint64
}

type counters struct {
	commands, flushes, retries, hedges, failovers atomic.Uint64

	fallbacks fallbackLog

	mu       sync.Mutex
	refusals map[string]uint64
}

func (n *counters) refused(prefix string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.refusals == nil {
		n.refusals = map[string]uint64{}
	}
	n.refusals[prefix]++
}

// Stats returns the counters as they stand.
func (c *Client) Stats() Stats {
	n := &c.counters
	n.mu.Lock()
	defer n.mu.Unlock()
	hits, misses := c.local.counts()
	return Stats{
		LocalHits: hits, LocalMisses: misses,
		Commands: n.commands.Load(), Flushes: n.flushes.Load(),
		Retries: n.retries.Load(), Hedges: n.hedges.Load(), Failovers: n.failovers.Load(),
		Fallbacks: n.fallbacks.count.Load(), Refusals: maps.Clone(n.refusals),
	}
}
