package node

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/waypoint-cache/waypoint/internal/protocol/disk"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// The caller's part in images; see replica/images.go. It makes the writes that TakeImageWrites
// returns, and gives each back. Any image that is not among Images may go, once the journal has
// been taken and synced.

// ImageWritesDue reports whether TakeImageWrites would return any.
func (n *Node) ImageWritesDue() bool { return n.env.Images.Due() }

// ImagesBehind reports whether a checkpoint must wait for the writes of images.
func (n *Node) ImagesBehind() bool { return n.env.Images.Behind() }

// TakeImageWrites returns those that are due, which must be made in order.
func (n *Node) TakeImageWrites() []disk.ImageWrite { return n.env.Images.Take() }

// ImageWritten takes one back. For a Finish it needs the image's sum, and reports whether that is still wanted.
func (n *Node) ImageWritten(w *disk.ImageWrite, sum uint64) (wanted bool) {
	n.env.Images.Done(w)
	return !w.Finish || slices.ContainsFunc(n.replicas, func(s *replica.Replica) bool { return s.ImageFinished(w.Name, sum) })
}

// Images returns the names of those that the node needs.
func (n *Node) Images() (names []uint64) {
	for _, s := range n.replicas {
		names = append(names, s.Images()...)
	}
	return names
}

// ImageReader gives an image's sound blocks, and then nil. Close returns their sum.
type ImageReader interface {
	Next() []byte
	Close() (sum uint64, err error)
}

// Damage names an image that lacks some of its blocks, or all. Its replica starts as one whose journal is not whole.
type Damage struct {
	Shard keyspace.Shard
	Image uint64
}

// LoadImages must come between the last Replay and Start. While memory is ample, it fills each
// arena on a goroutine of its own, which also calls open.
func (n *Node) LoadImages(open func(name uint64) ImageReader) (damage []Damage, err error) {
	loaders := make([]imageLoader, len(n.env.Arenas))
	for i := range loaders {
		loaders[i].open, loaders[i].frames.Packer = open, n.env.Packer
	}
	for _, s := range n.replicas {
		for _, name := range s.Images() {
			loaders[s.Arena()].left = append(loaders[s.Arena()].left, imageOf{s, name})
		}
	}
	round := int(min(n.share(1), loadRoundBytes*int64(len(loaders)))) / len(loaders)
	for slices.ContainsFunc(loaders, func(l imageLoader) bool { return len(l.left) > 0 }) {
		n.loadRound(loaders, round)
	}
	for i := range loaders {
		damage, err = append(damage, loaders[i].damage...), errors.Join(err, loaders[i].err)
	}
	return damage, err
}

// loadRound has each loader take about so many bytes, and then gives memory back as a replay does.
func (n *Node) loadRound(loaders []imageLoader, bytes int) {
	n.env.PutsOff = n.hasAmpleRoom(bytes * len(loaders))
	var all sync.WaitGroup
	ended := make([]bool, len(loaders))
	for i := range loaders {
		if l := &loaders[i]; len(l.left) > 0 && l.left[0].replica.LoadsApart() {
			all.Go(func() { ended[i] = l.load(bytes, true) })
		}
	}
	all.Wait()
	n.env.PutsOff = false
	for i := range loaders {
		l := &loaders[i]
		if len(l.left) > 0 && !ended[i] {
			l.load(bytes, false)
		}
		n.reclaimInReplay(l.took)
		l.took = 0
	}
}

// imageLoader loads the images of one arena's replicas, one after another.
type imageLoader struct {
	open func(name uint64) ImageReader
	left []imageOf
	// blocks is nil, or reads the first of left.
	blocks ImageReader
	// next, unless nil, has been read and not loaded.
	next   []byte
	frames wire.Reader
	// took is the bytes of this round.
	took   int
	damage []Damage
	err    error
}

type imageOf struct {
	replica *replica.Replica
	name    uint64
}

// load takes at least one block, and stays within one image. Apart from the other loaders it stops short
// of a dictionary, and reports false, so that a node learns those in the same order every time.
func (l *imageLoader) load(bytes int, apart bool) (ended bool) {
	s, name := l.left[0].replica, l.left[0].name
	if l.blocks == nil {
		l.blocks = l.open(name)
	}
	block := l.next
	if l.next = nil; block == nil {
		block = l.blocks.Next()
	}
	for ; block != nil; block = l.blocks.Next() {
		if apart && wire.BeginsWithDictionary(block) {
			l.next = block
			return false
		}
		if l.err = l.loadBlock(s, block); l.err != nil {
			break
		}
		if l.took += len(block); l.took >= bytes {
			return true
		}
	}
	sum, err := l.blocks.Close()
	if l.blocks, l.left, err = nil, l.left[1:], errors.Join(l.err, err); err != nil {
		l.left, l.err = nil, fmt.Errorf("image %016x: %w", name, err)
	} else if !s.Loaded(name, sum) {
		l.damage = append(l.damage, Damage{s.Shard(), name})
	}
	return true
}

func (l *imageLoader) loadBlock(s *replica.Replica, frames []byte) error {
	for len(frames) > 0 {
		_, m, rest, err := l.frames.Next(frames)
		if err != nil {
			return err
		}
		switch m := m.(type) {
		case *wire.Dictionary: // the reader has learned it
		case *wire.Settled:
			s.Load(m)
		default:
			return fmt.Errorf("%w: an image holds no %T", wire.ErrMalformed, m)
		}
		frames = rest
	}
	return nil
}
