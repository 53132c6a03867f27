package host

import (
	"sync"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/threads"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
	"github.com/waypoint-cache/waypoint/internal/storage/wal"
)

// A long journal is replayed on several cores; see journal/decisions/speed/replay-on-every-core.md. One
// goroutine reads it in stretches, and each stretch is decoded by another. The node takes
// them in order, and fills its arenas at once. Tests lower these sizes.
var (
	// Each arena wastes a few megabytes, and a small one gets no huge pages. So there is
	// one for every so many bytes of the journal and of the memory limit.
	arenaJournalBytes, arenaLimitBytes int64 = 192 << 20, 512 << 20
	// A stretch is some milliseconds of work, and stretchesAhead of them may wait for the node.
	stretchBytes, stretchesAhead = 2 << 20, 4
	// The node foresees so many more: some seconds of a busy journal.
	stretchesForeseen = 32
)

// addArenas returns enough for the limit. Unless some were kept, it returns one for each replica that is worth filling apart.
func addArenas(arenas slab.Arenas, journalBytes, memoryLimit int64) (slab.Arenas, error) {
	want := 1 + memoryLimit/arenaShareBytes
	if len(arenas) == 0 {
		want = max(want, min(journalBytes/arenaJournalBytes, memoryLimit/arenaLimitBytes, int64(max(threads.Most(), usualReplicas))))
	}
	for int64(len(arenas)) < want {
		a, err := newArena()
		if err != nil {
			arenas.Close()
			return nil, err
		}
		arenas = append(arenas, a)
	}
	return arenas, nil
}

// usualReplicas is more than most nodes have. Those that share an arena wait for each other's images.
const usualReplicas = 8

// arenaShareBytes is the most of the limit that falls to one arena, which leaves it room for uneven shards.
const arenaShareBytes = slab.MaxBytes / 4

func newArena() (*slab.Arena, error) {
	if slab.CanShare {
		return slab.NewShared()
	}
	return slab.New(), nil
}

// openJournal replays the journal in dir into n, which has so many arenas.
func openJournal(dir string, n *node.Node, arenas int) (*wal.Journal, wal.Recovery, error) {
	if arenas == 1 {
		return wal.Open(dir, wal.Replayer{Foresee: n.Foresee, Replay: n.Replay})
	}
	p := &pipeline{
		next: new(stretch), full: make(chan *stretch, stretchesAhead), spare: make(chan *stretch, stretchesAhead+2),
		ended: make(chan struct{}),
	}
	go p.feed(n)
	finish := sync.OnceValue(p.finish)
	defer finish() //nolint:errcheck // Open has returned that error, or an earlier one
	return wal.Open(dir, wal.Replayer{Replay: p.replay, Finish: finish, Uncached: true})
}

// stretch is some consecutive batches of the journal.
type stretch struct {
	// bytes has the batches, and ends says where each ends. Foreseen has the frames of
	// later ones that the node is shown first.
	bytes, foreseen []byte
	ends            []int
	frames          wire.Stretch
	decoded         sync.WaitGroup
}

func (s *stretch) decode() {
	from := 0
	for _, end := range s.ends {
		s.frames.Decode(s.bytes[from:end:end])
		from = end
	}
}

// pipeline takes batches from the goroutine that reads the journal, to one that feeds the node.
type pipeline struct {
	// held have been read, and next is being. Foreseen has the frames of those that the node has yet to be shown.
	held        []*stretch
	next        *stretch
	foreseen    []byte
	full, spare chan *stretch
	// ended is closed once the feeder has stopped, for err or at the journal's end.
	ended chan struct{}
	err   error
}

func (p *pipeline) replay(batch []byte) error {
	s := p.next
	s.bytes, p.foreseen = append(s.bytes, batch...), wire.AppendForeseen(p.foreseen, batch)
	s.ends = append(s.ends, len(s.bytes))
	if len(s.bytes) < stretchBytes {
		return nil
	}
	select {
	case p.next = <-p.spare:
	default:
		p.next = new(stretch)
	}
	if p.held = append(p.held, s); len(p.held) <= stretchesForeseen {
		return nil
	}
	return p.pass()
}

// pass gives the feeder the oldest stretch that is held.
func (p *pipeline) pass() error {
	s := p.held[0]
	p.held, s.foreseen, p.foreseen = p.held[1:], p.foreseen, s.foreseen
	s.decoded.Go(s.decode)
	select {
	case p.full <- s:
		return nil
	case <-p.ended:
		return p.err
	}
}

func (p *pipeline) finish() error {
	for p.held = append(p.held, p.next); len(p.held) > 0; {
		if p.pass() != nil { // its error is p.err
			break
		}
	}
	close(p.full)
	<-p.ended
	return p.err
}

func (p *pipeline) feed(n *node.Node) {
	defer close(p.ended)
	for s := range p.full {
		n.Foresee(s.foreseen)
		s.decoded.Wait()
		p.err = n.ReplayStretch(&s.frames)
		if p.err != nil {
			return
		}
		s.bytes, s.foreseen, s.ends, s.frames.Frames = s.bytes[:0], s.foreseen[:0], s.ends[:0], s.frames.Frames[:0]
		select {
		case p.spare <- s:
		default:
		}
	}
}
