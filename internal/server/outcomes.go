package server

import (
	"slices"
	"sync"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/script"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// What a command makes of a value may be far larger than the value, as when it names one field
// again and again. So its reply is built only if it fits the room in hand. Otherwise the command
// runs again, once there is room for that size.

// A builder adds a reply to the connection's output, or else returns the room that it needs.
type builder func(room int) (needs int)

// runner runs commands that change nothing.
type runner struct {
	keycmd.Runner
	reply keycmd.Reply
}

var runners = sync.Pool{New: func() any { return &runner{Runner: keycmd.Runner{Scripts: new(script.Interpreter)}} }}

// scriptTurns bounds the scripts that run at once, each of which may take megabytes. None waits in its turn,
// and none runs under the node's lock.
var scriptTurns = make(chan struct{}, scriptsAtOnce)

// appendOutcome appends the reply to a command that only reads, or else returns the room that it needs.
func appendOutcome(dst []byte, v resp.Version, call keycmd.Call, state keycmd.State, room int) (_ []byte, needs int) {
	if keycmd.RunsScript(call.Command) {
		scriptTurns <- struct{}{}
		defer func() { <-scriptTurns }()
	}
	r := runners.Get().(*runner)
	defer runners.Put(r)
	if state.Deadline != 0 { // the read has judged whether the value lives
		call.Now = min(call.Now, state.Deadline-1)
	}
	if call.Page != nil && state.Paged() {
		call.Page = onlyFew(call.Page)
	}
	r.reply, _, _ = r.Run(r.reply[:0], call, state)
	if r.Torn() && call.Page != nil { // a read in place may be too long, or too early, and only the replica can wait
		return dst, smallBytes
	}
	const mostGrowth = 6
	if len(r.reply)*mostGrowth > room {
		if needs = r.reply.RESPBytes(); needs > room {
			return dst, needs
		}
		dst = slices.Grow(dst, needs)
	}
	return r.reply.AppendRESP(dst, v), 0
}

// onlyFew keeps a read in place from holding the node's lock for a reply that would not be small.
func onlyFew(page func(keyspace.PageName) []byte) func(keyspace.PageName) []byte {
	left := 4 * smallBytes
	return func(name keyspace.PageName) []byte {
		if left < 0 {
			return nil
		}
		found := page(name)
		left -= len(found)
		return found
	}
}

// inRoom builds a reply from what is in hand, and waits for room if it is large.
func (c *pipeline) inRoom(build builder) error {
	needs := build(smallBytes)
	if needs == 0 {
		return nil
	}
	if needs > keyspace.MaxReadBytes {
		return gateway.ErrTooLarge
	}
	if err := c.reserve(needs); err != nil {
		return err
	}
	defer c.release(needs)
	if build(needs) != 0 {
		return errNoRoom
	}
	return nil
}

// inRoomFor calls build once there is room for a reply of at most so many bytes.
func (c *pipeline) inRoomFor(bytes int, build func()) error {
	return c.inRoom(func(room int) int {
		if bytes > room {
			return bytes
		}
		build()
		return 0
	})
}

// withValuesInRoom builds a reply from the whole values of some keys, from one snapshot.
// Trials returns those of its commands, for any large collections.
func (c *plainSession) withValuesInRoom(keys [][]byte, trials func() []byte, build func(values []gateway.Result, room int) (needs int)) error {
	r, err := c.read(keys, 0)
	if err == nil && r.Withheld > 0 {
		if t := trials(); len(t) <= keyspace.MaxValueBytes {
			r.trials = t
		}
	} else if err == nil {
		err = c.addPages(r, trials)
	}
	return c.buildFrom(r, err, build)
}

// buildFrom goes on from such a read, which may have failed.
func (c *plainSession) buildFrom(r *request, err error, build func([]gateway.Result, int) int) error {
	switch {
	case err != nil:
	case r.Withheld > 0:
		err = c.fetchAndBuild(r, build)
	default:
		err = c.inRoom(func(room int) int { return build(r.Results, room) })
	}
	if err == nil {
		c.countLookups(r.Results)
		r.free()
	}
	return err
}

// fetchAndBuild is inRoom for a read that has withheld values. It holds none while it waits, since all callers might.
func (c *plainSession) fetchAndBuild(r *request, build func([]gateway.Result, int) int) error {
	for room, attempt := r.Withheld, 0; attempt <= attemptsInPieces; attempt++ {
		if room > keyspace.MaxReadBytes {
			return gateway.ErrTooLarge
		}
		if err := c.reserve(room); err != nil {
			return err
		}
		if err := c.readAgain(r, keyspace.MaxValueBytes, r.Withheld); err != nil {
			c.release(room)
			return c.largeReadFailure(r, err)
		}
		c.session.Merge(&r.Token)
		needs := build(r.Results, room+smallBytes)
		if needs > 0 && c.server.unread.take(needs-room) {
			room = needs
			needs = build(r.Results, room)
		}
		if c.release(room); needs == 0 {
			return nil
		}
		room, r.Results, r.reread = needs, nil, nil
	}
	return errNoRoom
}

// answerOutcome is a builder of one command's reply.
func (c *pipeline) answerOutcome(call keycmd.Call, state keycmd.State, room int) (needs int) {
	c.out, needs = appendOutcome(c.out, c.version, call, state, room)
	return needs
}

// answerQueued is a builder of the reply to a transaction that only reads.
func (c *plainSession) answerQueued(queue []queued, results []gateway.Result, room int) (needs int) {
	now := c.host.Now()
	each := func(room int, take func(reply []byte, needs int) (more bool)) {
		var reply []byte
		for i, rest := 0, results; i < len(queue); i++ {
			q, needs := &queue[i], 0
			if q.verb == readVerb {
				call := callOn(keysOf(q.changes), rest, q.changes[0].Value, now)
				reply, needs = appendOutcome(reply[:0], c.version, call, stateOf(&rest[0]), room)
			} else {
				reply = resp.AppendInt(reply[:0], countFound(rest[:len(q.changes)]))
			}
			if rest = rest[len(q.changes):]; !take(reply, needs) {
				return
			}
		}
	}
	start, bytes := len(c.out), 0
	c.out = resp.AppendArray(c.out, len(queue))
	each(smallBytes, func(reply []byte, needs int) bool {
		if bytes += len(reply) + needs; bytes <= smallBytes {
			c.out = append(c.out, reply...)
		}
		return bytes <= keyspace.MaxReadBytes
	})
	if bytes <= smallBytes {
		return 0
	}
	if c.out = c.out[:start]; bytes > min(room, keyspace.MaxReadBytes) {
		return bytes + len(queue)*framingBytes // a TTL may have more digits next time
	}
	// It may be too large to build in one piece, and copy.
	whole := newRequest(large)
	whole.body = &body{reserved: chunkBytes}
	c.server.unread.release(-chunkBytes)
	whole.body.write(resp.AppendArray(nil, len(queue)))
	each(keyspace.MaxReadBytes, func(reply []byte, _ int) bool {
		whole.body.write(reply)
		return true
	})
	c.add(whole)
	c.submit()
	return 0
}

// runCommand gives a WP.READ its reply, if that is small and the value is in hand. It reports false otherwise.
func (r *request) runCommand() bool {
	if r.Withheld > 0 {
		return false
	}
	var reply []byte
	if reply, r.needs = appendOutcome(nil, r.version, *r.form.call, stateOf(&r.Results[0]), smallBytes); r.needs == 0 {
		r.form, r.Results[0].Value = form{style: asReady}, reply
	}
	return r.needs == 0
}

// writeOutcome writes a WP.READ's reply to b, or else notes the room that it needs.
func (c *pipeline) writeOutcome(r *request, b *body, value *gateway.Result) error {
	reply, needs := appendOutcome(nil, r.version, *r.form.call, stateOf(value), b.reserved+smallBytes)
	if needs > 0 && c.server.unread.take(needs-b.reserved) {
		b.reserved = needs
		reply, needs = appendOutcome(nil, r.version, *r.form.call, stateOf(value), needs)
	}
	if needs > 0 {
		r.needs = needs
		return errNoRoom
	}
	b.write(reply)
	return nil
}
