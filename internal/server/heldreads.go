package server

import (
	"cmp"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/usual"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// runMixedReads answers any run of reads from one snapshot if it can, as runReads does GETs.
func (c *plainSession) runMixedReads() {
	h := &c.held
	if len(h.reads) == 1 && !keycmd.Selects(h.reads[0].command) {
		c.readAlone(h.reads[0], h.keys)
		return
	}
	maxValue, values := 1, slices.ContainsFunc(h.reads, heldRead.needsValues)
	if values {
		maxValue = 0
	}
	r, err := c.read(h.keys, maxValue)
	if err == nil && values && r.lacksPages() && !c.selectsInPlace() {
		err = c.addPages(r, h.trials)
	}
	together := err == nil && (r.Withheld == 0 && !r.lacksPages() || !values)
	unanswered := unansweredBy(r, err)
	// If no one shard was to blame, asking again would only use each command's time twice.
	refused := unanswered != nil && !slices.Contains(unanswered, true)
	for i, read := range h.reads {
		c.out = append(c.out, read.after...)
		switch first, end := h.span(i); {
		case together && read.transaction != nil:
			if err := c.inRoom(func(room int) int { return c.answerQueued(read.transaction, r.Results[first:end], room) }); err != nil {
				c.fail(err.Error())
			}
		case together && read.command != nil:
			call := callOn(h.keys[first:end], r.Results[first:end], read.command, c.host.Now())
			if err := c.inRoom(func(room int) int { return c.answerOutcome(call, stateOf(&r.Results[first]), room) }); err != nil {
				c.fail(err.Error())
			}
		case together:
			c.answerRead(read, r.Results[first:end])
		case refused, unanswered != nil && slices.Contains(unanswered[first:end], true):
			c.fail(err.Error())
		case err == nil && keycmd.Selects(read.command) && c.readInPlace(h.keys[first:end], read.command):
		default:
			c.readAlone(read, h.keys[first:end])
		}
		if (read.command != nil || read.transaction != nil) && len(c.out) > smallBytes { // its reply may be far larger than the value
			c.makeRoom()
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
		c.out = form{style: asMGet}.appendAll(resp.AppendArray(c.out, len(results)), c.version, results)
	default:
		c.out = form{style: asGet}.appendAll(c.out, c.version, results)
	}
}

// readInPlace answers from this node's replica, if it can, without a copy of the value.
// The session must have just made a plain read of the key, so that it covers all that one would see.
func (c *plainSession) readInPlace(keys [][]byte, command []byte) (answered bool) {
	spot, held := c.host.Spot(keys[0])
	if !held {
		return false
	}
	read, now := usual.LocalRead{Keys: keys, Spots: []usual.Spot{spot}, Token: new(c.session)}, c.host.Now()
	c.host.LocalRead(func(reader *usual.Reader) bool {
		answered = reader.Read(&read) && c.answerOutcome(keycmd.Call{Command: command, Now: now, Page: reader.Page}, stateInPlace(&read.Values[0]), smallBytes) == 0
		return false
	})
	if answered {
		c.session.Merge(read.Token)
		c.order.reading, c.order.beats = true, 0
	}
	return answered
}

func (c *plainSession) readAlone(read heldRead, keys [][]byte) {
	switch {
	case !read.needsValues():
		if err := c.inspect(keys, read.describe); err != nil {
			c.fail(err.Error())
		}
	case read.transaction != nil:
		trials := func() []byte { return trialsOf(read.transaction) }
		if err := c.withValuesInRoom(keys, trials, func(r []gateway.Result, room int) int { return c.answerQueued(read.transaction, r, room) }); err != nil {
			c.fail(err.Error())
		}
	case read.command != nil:
		var now stamp.Time
		trials := func() []byte { return keycmd.AppendTrial(nil, keys[0], read.command) }
		err := c.withValuesInRoom(keys, trials, func(r []gateway.Result, room int) int {
			now = cmp.Or(now, c.host.Now()) // a script must reply alike when it runs again
			return c.answerOutcome(callOn(keys, r, read.command, now), stateOf(&r[0]), room)
		})
		if err != nil {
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
