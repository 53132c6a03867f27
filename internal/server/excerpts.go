package server

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// A read finds only the head of a large collection. Unless its command can run on this node's own replica,
// the read must take that command along, and then brings the pages that it needs; see keycmd/excerpt.go.
// A WP.READ always does. A plain read is made again if it has to.

// try has a read of one key take its command along.
func (r *request) try(key, command []byte) {
	r.trials = keycmd.AppendTrial(nil, key, command)
	r.Excerpts, r.Value = true, r.trials
}

// lacksPages reports whether a read has found such a head, and was not made for its commands.
func (r *request) lacksPages() bool {
	return r.trials == nil && slices.ContainsFunc(r.Results, func(found gateway.Result) bool { return new(stateOf(&found)).Paged() })
}

// readExcerpts replaces r's outcome by that of a read with some trials.
func (c *pipeline) readExcerpts(r *request, trials []byte) error {
	if r.trials = trials; len(trials) > keyspace.MaxValueBytes {
		return keycmd.ErrLargeCommand
	}
	if err := c.readAgain(r, r.MaxValue, 0); err != nil {
		return err
	}
	r.Withheld = r.reread.Withheld
	return nil
}

// addPages does that for a plain read, if it lacks them.
func (c *plainSession) addPages(r *request, trials func() []byte) error {
	if !r.lacksPages() {
		return nil
	}
	if err := c.readExcerpts(r, trials()); err != nil {
		return c.largeReadFailure(r, err)
	}
	c.session.Merge(&r.Token)
	return nil
}

// trials returns those of a run of reads.
func (h *held) trials() (trials []byte) {
	for i, read := range h.reads {
		if first, _ := h.span(i); read.command != nil {
			trials = keycmd.AppendTrial(trials, h.keys[first], read.command)
		}
		trials = append(trials, trialsOf(read.transaction)...)
	}
	return trials
}

// selectsInPlace reports whether each of those can run on this node's replicas.
func (c *plainSession) selectsInPlace() bool {
	h := &c.held
	return !slices.ContainsFunc(h.reads, func(read heldRead) bool { return !keycmd.Selects(read.command) }) &&
		!slices.ContainsFunc(h.keys, func(key []byte) bool { _, held := c.host.Spot(key); return !held })
}

// trialsOf returns those of a transaction that only reads.
func trialsOf(queue []queued) (trials []byte) {
	for _, q := range queue {
		if q.verb == readVerb {
			trials = keycmd.AppendTrial(trials, q.changes[0].Key, q.changes[0].Value)
		}
	}
	return trials
}
