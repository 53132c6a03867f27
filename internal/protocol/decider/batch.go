package decider

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// batch is a proposal in the making.
type batch struct {
	wire.Proposal
	calls []*call
	// changed has the cells that get a result, and receipted those whose calls get receipts.
	changed, receipted []*cell
	// bytes and work are what it has used of batchBytes and batchWork.
	bytes, work int
	// full is as the replica's Full.
	full     bool
	sentBack sentBack
	// pages are those that it writes, and collections counts the large ones that it has begun.
	pages       map[keyspace.PageName]mvcc.Record
	collections uint64
}

// framingBytes is about what a receipt or a result takes besides its strings.
const framingBytes = 32

// addResult has the batch write a cell's key.
func (b *batch) addResult(c *cell) {
	if !c.hasResult {
		c.hasResult, b.changed = true, append(b.changed, c)
		b.bytes += framingBytes + len(c.key) + len(c.state.Value)
	}
}

// evaluate returns the batch that follows the last, with all the calls that are ready.
func (d *Decider) evaluate() *batch {
	b := &batch{Proposal: wire.Proposal{Succession: d.turn.last.Succession}}
	epoch := d.homes().Epoch
	if epoch < b.Epoch { // this node has yet to hear which keys have moved
		return b
	}
	b.Time, b.Epoch = max(b.Time, d.Replica.Clock()), epoch
	b.Since, b.full = d.Replica.SettledThrough(), d.Replica.Full()
	d.Env.Clamp(&b.Past)
	fences := d.takeFence(b)
	b.finishPages(d.turn.unfinished)
	d.turn.unfinished = nil

	if n := len(d.queue); n > 0 {
		b.calls, b.Receipts = make([]*call, 0, n), make([]wire.Receipt, 0, n)
	}
	d.queue = slices.DeleteFunc(d.queue, func(c *call) bool {
		return d.sendsBackAlike(c, b) || d.hasRoom(b, c) && d.consider(c, b)
	})
	if d.mending {
		d.mendCrossings(b)
	}
	slices.SortFunc(b.changed, func(x, y *cell) int { return bytes.Compare(x.key, y.key) })
	for _, changed := range b.changed {
		if changed.state.Paged() {
			changed.dates.Together = d.together(b)
		}
		b.Results = append(b.Results, changed.datedResult())
	}
	b.listPages()
	for _, c := range b.receipted {
		if !c.hasResult { // see RanAt
			b.Unchanged = append(b.Unchanged, c.key[:min(len(c.key), topology.MaxPrefixBytes)])
		}
	}
	clear(d.cells)

	if b.Releases = d.owesRelease(&b.Succession); b.Releases {
		b.Released = epoch
	}
	if b.Open = len(b.calls)+len(b.Results) > 0 || b.Releases || fences; b.Open {
		b.Number++
		b.Oldest = max(b.Oldest, cmp.Or(d.index.oldest[d.home], b.Number))
		b.Past.Merge(&d.turn.estate.past)
	}
	return b
}

// hasRoom reports whether the batch may take a call. A key has one result however many calls change
// it, so its own value does not count against them.
func (d *Decider) hasRoom(b *batch, c *call) bool {
	bytes := b.bytes
	if bytes >= batchBytes {
		if cell := d.cells[string(c.key())]; cell != nil && cell.hasResult {
			bytes -= len(cell.state.Value)
		}
	}
	return bytes < batchBytes && b.work < batchWork+workPerByte*b.bytes
}

// consider runs a call, refuses it or finds its receipt. It reports false if the call must wait.
func (d *Decider) consider(c *call, b *batch) (taken bool) {
	switch cell, taken := d.admit(c, c.key(), b, true); {
	case cell == nil:
		return taken
	case !c.counts():
		return d.run(c, cell, b)
	case cell.dates.Together != (stamp.Version{}): // an ordinary tombstone could show without the other keys
		return false
	default:
		d.considerDelete(c, cell, b)
		return true
	}
}

func (d *Decider) isHomeOf(key []byte, c *call) bool {
	scopes := d.Env.Scopes
	return scopes.HomeOf(key, d.Env.Map).Region == d.home && scopes.Of(key) == d.Regions && !scopes.Fences(key) && (c.Retimes || d.Env.TakesDecisions(key))
}

// admit returns the cell of a key that a call may now use. Otherwise taken is as from consider.
// Looked says that the key is among those of the call's gateway.
func (d *Decider) admit(c *call, key []byte, b *batch, looked bool) (_ *cell, taken bool) {
	if !d.isHomeOf(key, c) {
		d.refuse(c, wire.Raise)
		return nil, true
	}
	rule := d.Env.Scopes.HomeOf(key, d.Env.Map)
	title := d.titleTo(&rule, b)
	switch {
	case title.halted:
		d.refuseHalted(c, title.awaits)
		return nil, true
	case d.Env.Scopes.HaltedByImport() && c.writes && !c.counts() && !keycmd.IsPut(c.command()):
		d.refuseHalted(c, d.home)
		return nil, true
	case !title.clear || rule.Mode == topology.Homed && rule.Fence > b.Fenced:
		return nil, false
	case c.writes && c.name.Time < max(b.Time-d.Env.Tuning.Grace, title.firstID):
		d.refuse(c, wire.TooOld)
		return nil, true
	}
	if _, known := d.index.find(c.name, d.span()); known && c.writes {
		return nil, d.repeats(c)
	}
	if d.lapsed(c, b.Time) {
		return nil, true
	}
	d.reflected = c.past
	if d.reflected[d.home] = c.Reflects; !d.Replica.Reflects(&d.reflected) {
		return nil, false
	}
	cell := d.cellOf(key, b, title.lostAt)
	if cell == nil {
		return nil, false
	}
	if ahead := max(c.now, cell.now, c.Date.Time-aboveToken, c.name.Time-nodeview.MaxLead) - b.Time; ahead > 0 && !c.counts() {
		if ahead > d.Env.Tuning.WriteWait/4 {
			d.hold(c)
		}
		return nil, false
	}
	if cell.marked && (!c.MarksResolved || !looked) {
		d.sendBackFor(c, key, b)
		return nil, true
	}
	if c.undoesLaterWrite(cell, b.Time) {
		d.refuse(c, wire.Outdated)
		return nil, true
	}
	return cell, false
}

// run adds a call to the batch, unless there is no room for its results. It reports false if the call must wait.
func (d *Decider) run(c *call, own *cell, b *batch) (taken bool) {
	watched, holds, ready, taken := d.watchesHold(c, own, b)
	if !ready {
		return taken
	}
	var effects []keycmd.Effect
	var pages []keycmd.Page
	if c.reply = c.reply[:0]; holds {
		d.running = running{call: c, batch: b}
		d.call.Key, d.call.Command, d.call.Now, d.call.LostAt = c.key(), c.command(), b.Time, d.lastLoss(b)
		reply, _, _ := d.Commands.Run(c.reply, d.call, own.state)
		if b.work += d.Commands.Work() + d.Commands.Preparing(); d.running.stopped {
			return d.running.taken
		}
		c.reply, effects, pages = reply, d.Commands.Effects(), d.Commands.Pages()
	}
	if c.lacksRoomFor(len(c.reply)) {
		b.work, b.sentBack = b.work+len(c.reply), sentBack{bytes.Clone(c.data), len(c.reply)}
		d.askForRoom(c, len(c.reply))
		return true
	}
	if old, next, changed := d.weightiest(own, effects); c.writes && !d.addReceipt(c, own, old, next, changed, b) {
		return true
	}
	if len(effects) > 0 && keycmd.Stages(c.command()) { // not even a WATCH of its own key may notice
		effects = effects[1:]
	}
	for i := range effects {
		d.apply(&effects[i], c, len(effects) > 1 || len(watched) > 1, b)
	}
	b.addPages(pages)
	for _, cell := range watched {
		b.dependOn(cell)
	}
	b.Unused = false
	b.addCall(c, own)
	return true
}

// weightiest returns the change that a call's room is judged by: the first that frees nothing, if there is one.
func (d *Decider) weightiest(own *cell, effects []keycmd.Effect) (old, next *keycmd.State, changed bool) {
	old, next = &own.state, &own.state
	for i := range effects {
		if e := &effects[i]; e.Changed && (!changed || frees(old, next)) {
			old, next, changed = &d.cells[string(e.Key)].state, &e.Next, true
		}
	}
	return old, next, changed
}

// apply has the batch take what a call has made of a key, which is one of several or not.
func (d *Decider) apply(e *keycmd.Effect, c *call, several bool, b *batch) {
	cell := d.cells[string(e.Key)]
	cell.unsure = cell.unsure || !e.Changed && e.Deleted // a fill may be on its way
	if b.dependOn(cell); !e.Changed && !keycmd.IsDelete(c.command()) {
		return
	}
	b.addResult(cell)
	if !keycmd.IsCopy(c.command()) { // that was made long ago, and must lose to every write that it crosses
		d.redate(cell, e, c, b)
	}
	if several {
		cell.dates.Together = d.together(b)
	}
	if cell.state.Found && !e.Next.Found {
		b.erase(cell.key, cell.version)
	}
	b.bytes += len(e.Next.Value) - len(cell.state.Value)
	cell.become(e.Next)
}

// dependOn follows a call's use of a cell.
func (b *batch) dependOn(c *cell) {
	if b.Past.Merge(&c.past); c.unsure {
		b.addResult(c)
	}
}

// addReceipt has the batch keep the reply of a call of a cell, given its weightiest change. It reports false if it has refused the call.
func (d *Decider) addReceipt(c *call, cell *cell, old, next *keycmd.State, changed bool, b *batch) bool {
	kept, outcome := d.receiptFor(c, old, next, changed, b)
	if outcome != wire.OK {
		d.refuse(c, outcome)
		return false
	}
	b.Receipts = append(b.Receipts, wire.Receipt{Name: c.name, Reply: kept})
	d.index.add(c.name, nameOf(d.home, b.Number+1), d.span())
	if !cell.hasReceipt {
		cell.hasReceipt, b.receipted = true, append(b.receipted, cell)
		b.bytes += min(len(cell.key), topology.MaxPrefixBytes)
	}
	return true
}

func (b *batch) addCall(c *call, cell *cell) {
	b.bytes += framingBytes + len(c.reply)
	b.Past.Merge(&c.past)
	b.Past.Merge(&cell.past)
	c.proposed, b.calls = true, append(b.calls, c)
}

// frees reports whether a change deletes or shortens a value, or only gives it another TTL.
func frees(old, next *keycmd.State) bool {
	return !next.Found || next.Bytes() < old.Bytes() || old.Found && next.Deadline != old.Deadline && bytes.Equal(next.Value, old.Value)
}
