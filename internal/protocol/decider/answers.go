package decider

import (
	"bytes"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// answers are calls that wait for one batch's receipts to be secure.
type answers struct {
	batch batchName
	// position is that of the receipts in the own log, if the calls have their replies. Otherwise
	// it is zero, and they are copies of calls that the batch ran.
	position uint64
	calls    []*call
	// shown covers the entries that their replies tell of.
	shown wire.Positions
	// committed says that the replica has the receipts, which are not yet secure.
	committed bool
	// since is when they began to wait, and warnedAt when their gateways were last asked for more time.
	since, warnedAt stamp.Time
}

// repeats reports whether a call is a copy of one that a published batch has run. If so, it will get the same reply.
func (d *Decider) repeats(c *call) bool {
	batch, found := d.index.find(c.name, d.span())
	if !found || !c.writes || batch.number() > d.index.through[batch.region()] || c.name.Time < d.LostAt()+nodeview.MaxLead {
		return false
	}
	for i := len(d.answers) - 1; i >= 0; i-- {
		if a := &d.answers[i]; a.batch == batch && a.position == 0 {
			a.calls = append(a.calls, c)
			return true
		}
	}
	d.answers = append(d.answers, answers{batch: batch, calls: []*call{c}, since: d.Env.Mono})
	return true
}

// Answer replies to the calls whose receipts are secure.
func (d *Decider) Answer() {
	waiting, stuck := d.answers[:0], false
	for i := range d.answers {
		// The own batches become secure in order.
		if a := &d.answers[i]; stuck && a.position != 0 || !d.answer(a) {
			waiting, stuck = append(waiting, *a), stuck || a.position != 0
		}
	}
	clear(d.answers[len(waiting):])
	d.answers = waiting
}

// answer reads the receipts as any reader would, so a call's token covers them, and with them the results.
func (d *Decider) answer(a *answers) (done bool) {
	if d.Replica.Collected() < a.position {
		return false
	}
	found := d.Replica.Read(receiptsKey(a.batch))
	if found == nil || !found.Found {
		return false
	}
	if a.committed = true; !d.Replica.Secure(furthest(a.shown, found.Shown), a.since) {
		return false
	}
	past, now := found.Past, found.Now
	var first []firstReply
	if a.position == 0 {
		if first, done = d.firstReplies(a.calls, found.Record.Value); !done {
			return false
		}
	}
	for i, c := range a.calls {
		told := firstReply{reply: c.reply, outcome: wire.OK}
		if first != nil {
			told = first[i]
		}
		if told.outcome == wire.Raise {
			d.askForRoom(c, told.bytes)
			continue
		}
		if told.outcome != wire.OK {
			d.refuse(c, told.outcome)
			continue
		}
		reply := d.newReply(c, wire.OK)
		reply.Past, reply.Now = past, now
		if c.counts() { // it is acknowledged as any delete is
			reply.Safe, reply.Replica = past[d.home], wire.NoLog
		}
		reply.Values = append(reply.Values, wire.Value{Found: len(told.reply) > 0, Bytes: told.reply})
		d.end(c, reply)
	}
	return true
}

// firstReply is what a call was told, or else why that is not known.
type firstReply struct {
	reply   []byte
	outcome wire.Outcome
	// bytes is the size of a reply that is left out, since its gateway has no room for it.
	bytes int
}

// firstReplies has one for each call, given their batch's receipts. It reports false if that must wait.
func (d *Decider) firstReplies(calls []*call, receipts []byte) (replies []firstReply, read bool) {
	byName, replies := map[stamp.Version][]byte{}, make([]firstReply, len(calls))
	for _, receipt := range wire.DecodeProposal(bytes.Clone(receipts)).Receipts {
		byName[receipt.Name] = receipt.Reply
	}
	for i, c := range calls {
		if kept, known := byName[c.name]; !known { // the index has confused two IDs
			replies[i].outcome = wire.TooOld
		} else if replies[i].reply, replies[i].outcome, read = d.replyOf(kept, c); !read {
			return nil, false
		} else if bytes := len(replies[i].reply); c.lacksRoomFor(bytes) {
			replies[i] = firstReply{outcome: wire.Raise, bytes: bytes}
		}
	}
	return replies, true
}

// tickAnswers keeps gateways from giving up on a slow disk, until answerWithin.
func (d *Decider) tickAnswers() {
	now := d.Env.Mono
	for len(d.answers) > 0 && now-d.answers[0].since >= answerWithin {
		for _, c := range d.answers[0].calls {
			d.refuse(c, wire.Undecided)
		}
		d.answers = d.answers[1:]
	}
	for i := range d.answers {
		a := &d.answers[i]
		if now-a.since < d.Env.Tuning.WriteWait/2 || now-a.warnedAt < nodeview.MaxHold || !a.committed && (a.position == 0 || d.Replica.Collected() < a.position) {
			continue
		}
		a.warnedAt = now
		for _, c := range a.calls {
			d.Replica.Reply(c.from, d.newReply(c, wire.Held))
		}
	}
}

func furthest(a, b wire.Positions) wire.Positions {
	for j := range a {
		a[j] = max(a[j], b[j])
	}
	return a
}
