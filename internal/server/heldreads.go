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
			c.answerRead(read, h.keys[first], r.Results[first:end])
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

func (c *plainSession) answerRead(read heldRead, key []byte, results []gateway.Result) {
	switch {
	case !read.needsValues():
		read.describe(results)
	case read.command != nil:
		c.out = outcomeOf(key, read.command, c.host.Now()).appendAll(c.out, c.version, results)
	case read.array:
		c.out = form{style: asMGet}.appendAll(resp.AppendArray(c.out, len(results)), c.version, results)
	default:
		c.out = form{style: asGet}.appendAll(c.out, c.version, results)
	}
}

func (c *plainSession) readAlone(read heldRead, keys [][]byte) {
	switch {
	case !read.needsValues():
		if err := c.inspect(keys, read.describe); err != nil {
			c.fail(err.Error())
		}
	case read.command != nil:
		if err := c.withValues(keys, func(r []gateway.Result) { c.answerRead(read, keys[0], r) }); err != nil {
			c.fail(err.Error())
		}
		if len(c.out) > smallBytes {
			c.submit()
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
