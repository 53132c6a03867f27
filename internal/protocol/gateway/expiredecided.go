package gateway

import (
	"errors"
	"strconv"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// Only a key's home may change the TTL of a decided value. So an Expire that finds one goes on as a decision.

var errRetimesDecided = errors.New("ERR a transaction across hash tags cannot change the TTL of a counter, a collection or a value that was set on a condition; nothing was written")

// decideInstead follows that read.
func (c *expire) decideInstead(g *Gateway) {
	millis := func(t stamp.Time) string { return strconv.FormatInt(int64((t+ms-1)/ms), 10) }
	change, option := []string{"PERSIST"}, []string{"PERSIST"}
	switch {
	case c.TTL != 0:
		change, option = []string{"PEXPIRE", millis(c.TTL)}, []string{"PX", millis(c.TTL)}
	case c.Deadline != 0:
		change, option = []string{"PEXPIREAT", millis(c.Deadline)}, []string{"PXAT", millis(c.Deadline)}
	}
	before := keycmd.Command("PEXPIRETIME")
	if c.MaxValue == 0 { // its caller wants the value, whose receipts can share one reply if that lacks the old deadline
		before, change = keycmd.Command("EXISTS"), append([]string{"GETEX"}, option...)
	}
	var err error
	if c.command, err = keycmd.EncodeTransaction(nil, [][]byte{before, keycmd.Command(change...)}); err != nil {
		g.finish(c.Op, err)
		return
	}
	c.looks = true
	c.decide.send(g)
}

// decided ends the Op with what the decision found.
func (c *expire) decided(g *Gateway) {
	const noKey = -2
	found := Result{Type: table.DecidedString}
	if replies := keycmd.Reply(c.Results[0].Value).Value().Elems; len(replies) == 2 && replies[0].Int != noKey && replies[0].Int != 0 {
		if found.Found = true; c.MaxValue != 0 {
			found.Expires = stamp.Time(max(replies[0].Int, 0)) * ms
		}
		if found.Value = replies[1].Text; replies[1].Kind == resp.Error {
			g.finish(c.Op, errors.New(string(found.Value)))
			return
		}
	}
	c.Results[0] = found
	c.takeToken()
	g.finish(c.Op, nil)
}
