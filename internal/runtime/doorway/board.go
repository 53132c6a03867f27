package doorway

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"time"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/waypoint-cache/waypoint/internal/protocol/bulletin"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/version"
	"github.com/waypoint-cache/waypoint/internal/storage/seqlock"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
	"github.com/waypoint-cache/waypoint/internal/transport/link"
	"github.com/waypoint-cache/waypoint/internal/transport/shm"
)

// Board is the shared memory in which a node posts its bulletins. The node never waits for the
// door, and a door that finds one half written keeps the last that it read.
type Board struct {
	memory *shm.Memory
	*posted
	// read is the count at which this end last read it.
	read seqlock.Counter
}

type posted struct {
	changes  seqlock.Counter
	bulletin bulletin.Bulletin
}

const boardBytes = int(unsafe.Sizeof(posted{}))

func boardIn(memory *shm.Memory) *Board {
	return &Board{memory: memory, posted: (*posted)(unsafe.Pointer(&memory.Bytes[0]))}
}

// Post has write bring the last bulletin up to date.
func (b *Board) Post(write func(*bulletin.Bulletin)) {
	b.changes.Begin()
	write(&b.bulletin)
	b.changes.End()
}

// Read reports whether it has copied a new bulletin. If not, it may have spoilt the room.
func (b *Board) Read(room *bulletin.Bulletin) bool {
	watch, count := b.changes.Watch(), seqlock.Load(&b.changes)
	if count == b.read || !watch.Holds() {
		return false
	}
	if room.CopyFrom(&b.bulletin); !watch.Holds() {
		return false
	}
	b.read = count
	return true
}

// Unread makes the next Read take the present bulletin for a new one.
func (b *Board) Unread() { b.read = 0 }

// Close unmaps it.
func (b *Board) Close() { _ = b.memory.Close() } // a failure costs addresses

// offer is what a node first sends its door. The board follows, and then a file for each arena.
type offer struct {
	// Build stands for the layout of all that is shared.
	Build  uint64
	Node   topology.NodeID
	Arenas uint16
}

func build() uint64 { return xxhash.Sum64String(fmt.Sprint(version.String(), link.Version)) }

const attachWithin = 5 * time.Second

// Offer shares a node's stores, and a new Board, with the door at the other end of conn.
func Offer(conn *net.UnixConn, id topology.NodeID, stores []*os.File) (*Board, error) {
	memory, err := shm.New(boardBytes)
	if err != nil {
		return nil, err
	}
	_ = conn.SetDeadline(time.Now().Add(attachWithin)) // a closed socket fails the write too
	err = errors.Join(binary.Write(conn, binary.LittleEndian, offer{build(), id, uint16(len(stores))}), memory.Send(conn))
	for _, file := range stores {
		err = errors.Join(err, shm.SendFile(conn, file))
	}
	if err = errors.Join(err, conn.SetDeadline(time.Time{})); err != nil {
		return nil, errors.Join(err, memory.Close())
	}
	return boardIn(memory), nil
}

// Shared is what a door has of one node's memory.
type Shared struct {
	Node   topology.NodeID
	Board  *Board
	Arenas []*slab.Mapping
}

// Accept maps what the other end passed to Offer.
func Accept(conn *net.UnixConn) (*Shared, error) {
	var theirs offer
	if err := binary.Read(conn, binary.LittleEndian, &theirs); err != nil {
		return nil, err
	} else if theirs.Build != build() {
		return nil, errors.New("the node is of another release than the relay")
	}
	memory, err := shm.Receive(conn, boardBytes)
	if err != nil {
		return nil, err
	}
	s := &Shared{Node: theirs.Node, Board: boardIn(memory)}
	for range theirs.Arenas {
		if err := s.mapArena(conn); err != nil {
			s.Close()
			return nil, err
		}
	}
	return s, nil
}

func (s *Shared) mapArena(conn *net.UnixConn) error {
	file, err := shm.ReceiveFile(conn)
	if err != nil {
		return err
	}
	defer file.Close()
	arena, err := slab.Map(file)
	if err == nil {
		s.Arenas = append(s.Arenas, arena)
	}
	return err
}

// Close unmaps it all. A dead node's memory is freed only then.
func (s *Shared) Close() {
	s.Board.Close()
	for _, arena := range s.Arenas {
		arena.Close()
	}
}
