package server

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// runMixedReads answers any run of reads from one snapshot if it can, as runReads does GETs.
func (c *plainSession) runMixedReads() {
	h := &c.held
	if len(h.reads) == 1 {
		c.readAlone(h.reads[0], h.keys)
		return
	}
	maxValue, values := 1, slices.ContainsFunc(h.reads, heldRead.needsValues)
	if values {
		maxValue = 0
	}
	r, err := c.read(h.keys, maxValue)
	together := err == nil && (r.Withheld == 0 || !values)
	unanswered := unansweredBy(r, err)
	// If no one shard was to blame, asking again would only use each command's time twice.
	refused := unanswered != nil && !slices.Contains(unanswered, true)
	for i, read := range h.reads {
		switch first, end := h.span(i); {
		case together:
			c.answerRead(read, r.Results[first:end])
		case refused, unanswered != nil && slices.Contains(unanswered[first:end], true):
			c.fail(err.Error())
		default:
			c.readAlone(read, h.keys[first:end])
		}
	}
	if together {
		c.countLookups(r.Results)
		r.free()
	}
}

func (c *plainSession) answerRead(read heldRead, results []gateway.Result) {
	switch {
	case !read.needsValues():
		read.describe(results)
	case read.array:
		c.out = appendValues(resp.AppendArray(c.out, len(results)), c.version, results)
	default:
		c.out = appendValues(c.out, c.version, results)
	}
}

func (c *plainSession) readAlone(read heldRead, keys [][]byte) {
	switch {
	case !read.needsValues():
		if err := c.inspect(keys, read.describe); err != nil {
			c.fail(err.Error())
		}
	case read.array:
		c.runSnapshot(keys)
	default:
		c.runReads(keys)
	}
}

func (c *plainSession) runSnapshot(keys [][]byte) {
	r, err := c.read(keys, 0)
	if err == nil {
		err = c.replyWithValues(r, func(dst []byte, results []gateway.Result) []byte { return resp.AppendArray(dst, len(results)) })
	}
	if err != nil {
		c.fail(err.Error())
	}
}
