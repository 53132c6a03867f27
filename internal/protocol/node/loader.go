package node

import (
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// Loader loads the images of one arena's replicas into a node that has started; see replica/loading.go.
//
// For each image that Next names, its caller gives each sound block to Decode, calls LoadApart or Load
// until nothing is Pending, and then calls End. Decode and Pending need no lock. LoadApart may run beside
// Readers and other Loaders' LoadApart. The rest are calls on the Node.
type Loader struct {
	node  *Node
	arena int
	// left begins with the image in hand.
	left   []imageOf
	frames wire.Reader
	// pending are the records that were decoded and not loaded, from a table of so many keys.
	pending []wire.KeyRecord
	keys    int
	// room is how much more may be loaded before memory is measured again.
	room int64
}

type imageOf struct {
	replica *replica.Replica
	name    uint64
}

// BeginLoading must come between the last Replay and Start. It returns a Loader for each arena that has images.
func (n *Node) BeginLoading() (loaders []*Loader) {
	n.env.Loading = make([]bool, len(n.env.Arenas))
	byArena := make([]*Loader, len(n.env.Arenas))
	for _, s := range n.replicas {
		for _, name := range s.Images() {
			a := s.Arena()
			if byArena[a] == nil {
				byArena[a], n.env.Loading[a] = &Loader{node: n, arena: a}, true
				byArena[a].frames.Packer = n.env.Packer
				loaders = append(loaders, byArena[a])
			}
			byArena[a].left = append(byArena[a].left, imageOf{s, name})
		}
	}
	return loaders
}

func (n *Node) imagesLoaded() bool { return !slices.Contains(n.env.Loading, true) }

// LoadingDelaysCalls reports whether calls are slow, here or at a neighbour, so that Loaders should take less of the machine.
func (n *Node) LoadingDelaysCalls() bool {
	delay := n.readersDelay()
	for _, other := range n.neighbours {
		if other.up {
			delay = max(delay, other.readersDelay)
		}
	}
	return delay > loadingDelay
}

// Next returns the image to read. When there is none, the arena's replicas have begun to rejoin their groups.
func (l *Loader) Next() (shard keyspace.Shard, name uint64, ok bool) {
	if l.left = slices.DeleteFunc(l.left, imageOf.needless); len(l.left) > 0 {
		return l.left[0].replica.Shard(), l.left[0].name, true
	}
	l.node.env.Loading[l.arena] = false
	for _, s := range l.node.replicas {
		if s.Arena() == l.arena {
			s.EndLoading()
		}
	}
	return 0, 0, false
}

func (i imageOf) needless() bool { return !i.replica.NeedsImage(i.name) }

// Decode takes the next block, which must stay as it is while any of its records are Pending.
func (l *Loader) Decode(block []byte) error {
	for len(block) > 0 {
		_, m, rest, err := l.frames.Next(block)
		if err != nil {
			return err
		}
		if settled, ok := m.(*wire.Settled); ok && len(rest) == 0 {
			l.pending, l.keys = settled.Records, settled.Keys
		} else if _, ok := m.(*wire.Dictionary); !ok { // the reader has learned that
			return fmt.Errorf("%w: a block of an image has a stray %T", wire.ErrMalformed, m)
		}
		block = rest
	}
	return nil
}

// Pending reports whether some of the last block's records have yet to be loaded.
func (l *Loader) Pending() bool { return len(l.pending) > 0 }

// LoadApart loads a few records, or reports that Load must be called.
func (l *Loader) LoadApart() (loaded bool) {
	few, of := l.pending[:min(len(l.pending), loadTogether)], l.left[0]
	bytes := replica.Footprint(few)
	if bytes > l.room || of.needless() || !of.replica.LoadApart(few, l.keys) {
		return false
	}
	l.pending, l.room = l.pending[len(few):], l.room-bytes
	return true
}

// Load loads the rest of the block, and gives LoadApart more room if memory is ample. It reports false
// if it must wait for the time to be agreed: memory is then short, and expiry would go by an unchecked clock.
func (l *Loader) Load() (loaded bool) {
	n, of := l.node, l.left[0]
	if of.needless() {
		l.pending = nil
		return true
	}
	round := min(n.share(1), loadRoundBytes*int64(len(n.env.Arenas)))
	if l.room = 0; n.hasAmpleRoom(int(round)) {
		l.room = round / int64(len(n.env.Arenas))
	} else if !n.clock.Agreed() {
		return false
	}
	of.replica.Load(l.pending, l.keys)
	if l.pending = nil; l.room == 0 {
		n.measureMemory()
		n.reclaim()
	}
	return true
}

// End takes the sum of the image's sound blocks. It reports false if some were missing,
// so that the replica counts as one whose journal is not whole.
func (l *Loader) End(sum uint64) (whole bool) {
	of := l.left[0]
	l.left = l.left[1:]
	return of.needless() || of.replica.Loaded(of.name, sum)
}
