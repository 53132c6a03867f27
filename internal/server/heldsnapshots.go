package server

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// runSnapshots answers a run of MGETs from one snapshot if it can, as runReads does GETs.
func (c *conn) runSnapshots(keys [][]byte, ends []int) {
	if len(ends) == 1 {
		c.runSnapshot(keys)
		return
	}
	r, err := c.read(keys, 0)
	together := err == nil && r.Withheld == 0
	unanswered := unansweredBy(r, err)
	// If no one shard was to blame, asking again would only use each command's time twice.
	refused := unanswered != nil && !slices.Contains(unanswered, true)
	first := 0
	for _, end := range ends {
		switch {
		case together:
			c.out = appendValues(resp.AppendArray(c.out, end-first), c.version, r.Results[first:end])
		case refused, unanswered != nil && slices.Contains(unanswered[first:end], true):
			c.fail(err.Error())
		default:
			c.runSnapshot(keys[first:end])
		}
		first = end
	}
	if together {
		c.countLookups(r.Results)
		r.free()
	}
}

func (c *conn) runSnapshot(keys [][]byte) {
	r, err := c.read(keys, 0)
	if err == nil {
		err = c.replyWithValues(r, func(dst []byte, results []node.Result) []byte { return resp.AppendArray(dst, len(results)) })
	}
	if err != nil {
		c.fail(err.Error())
	}
}
