package decider

import (
	"bytes"
	"errors"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A call may come to other keys of its own key's hash tag, and so of this shard. Each is admitted as that one is,
// when the command first uses it. If one must wait, the run is thrown away, and made again for a later batch.
//
// Their results are logged one by one, like any others. But each names its batch, and a reader is shown
// it only with that batch's receipts, which follow them all; see readrule/together.go.

var (
	// errPutOff ends a run, whose call has been answered or must wait.
	errPutOff    = errors.New("put off")
	errOtherHome = errors.New("ERR the keys of one decision must have the same home and scope; nothing was changed")
)

// running is the call that the Runner has, and its batch.
type running struct {
	call  *call
	batch *batch
	// stopped says that one of its keys was not admitted, and taken is then as from consider.
	stopped, taken bool
}

// otherKey is a keycmd.Call's Other.
func (d *Decider) otherKey(key []byte) (keycmd.State, error) {
	c, b := d.running.call, d.running.batch
	if keyspace.Reserved(key) { // it has parts of an import, which only the deciders of the call's key write
		cell := d.cellOf(key, b, b.LostAt)
		if d.running.stopped = cell == nil; cell == nil {
			return keycmd.State{}, errPutOff
		}
		return cell.state, nil
	}
	named := keycmd.Named([][]byte{c.key()}, c.command())
	for w := c.Watch; w != nil; w = w.Next {
		if w.Key != nil {
			named = append(named, w.Key)
		}
	}
	declared := slices.ContainsFunc(named, func(name []byte) bool { return bytes.Equal(name, key) })
	switch {
	case declared:
	case !c.AnyKey && (keyspace.OfGroup(key) || !slices.ContainsFunc(named, func(name []byte) bool { return bytes.HasPrefix(key, name) })):
		return keycmd.State{}, keycmd.ErrUndeclared // a grant of a key covers those that begin with it, but for groups'
	case !d.isHomeOf(key, c) && !d.Env.Scopes.Fences(key):
		return keycmd.State{}, errOtherHome
	case c.Fresh:
		d.sendBackFor(c, key, b)
		d.running.stopped, d.running.taken = true, true
		return keycmd.State{}, errPutOff
	default:
		d.Replica.Mix(key)
	}
	cell, taken := d.admit(c, key, b, declared || c.hasLookedAt(key))
	if cell == nil {
		d.running.stopped, d.running.taken = true, taken
		return keycmd.State{}, errPutOff
	}
	return cell.state, nil
}

// hasLookedAt reports whether the call's gateway has read a key that its command does not name.
func (c *call) hasLookedAt(key []byte) bool {
	return slices.ContainsFunc(c.Looked, func(looked []byte) bool { return bytes.Equal(looked, key) })
}

// sendBackFor has the gateway read a key, and then send the call again.
func (d *Decider) sendBackFor(c *call, key []byte, b *batch) {
	again := d.newRefusal(c, wire.Raise)
	if again.Past[d.home] = b.Time; !bytes.Equal(key, c.key()) {
		again.Values = append(again.Values, wire.Value{Found: true, Bytes: key})
	}
	d.end(c, again)
}

// watchesHold reports whether a call's keys are as it watched them. Unless it is ready, taken is as from consider.
func (d *Decider) watchesHold(c *call, own *cell, b *batch) (watched []*cell, hold, ready, taken bool) {
	hold = true
	for w := c.Watch; w != nil; w = w.Next {
		cell := own
		if w.Key != nil {
			if cell, taken = d.admit(c, w.Key, b, true); cell == nil {
				return nil, false, false, taken
			}
		}
		watched, hold = append(watched, cell), d.holds(w, cell, b) && hold
	}
	return watched, hold, true, false
}

// together returns what a result of the batch has, if a call on several keys has made it; see mvcc.Dates.
func (d *Decider) together(b *batch) stamp.Version {
	return stamp.Version{Time: stamp.Time(b.Number + 1), Rand: uint64(d.home)}
}

// Publication is the batch whose receipts must be shown with a result.
type Publication struct {
	Region stamp.Region
	number uint64
}

// PublicationOf returns that of a record, if it has one.
func PublicationOf(r *mvcc.Record) (_ Publication, has bool) {
	together := mvcc.DatesOf(r).Together
	return Publication{stamp.Region(together.Rand % stamp.MaxRegions), uint64(together.Time)}, together.Time != 0
}

// ReceiptsKey returns the key of those receipts.
func (p Publication) ReceiptsKey() []byte { return receiptsKey(nameOf(p.Region, p.number)) }

// IsBehind reports whether the region's proposal, given its value, is one that follows the receipts.
func (p Publication) IsBehind(proposal []byte) bool {
	head := wire.ProposalHead(proposal)
	return head.Number > p.number || head.Number == p.number && !head.Open
}
