// Package node is everything that one server does, as a state machine: its
// seats, its work as an entry server, its clock and its share of the regional
// cut. It does no I/O and reads no clock, so that the server and the simulator
// drive the same code. It is not safe for concurrent use.
//
// The caller's duties, in order:
//
//  1. New, then Replay for each batch in the journal, then Start.
//  2. Advance to the present before each run of Submit, Receive, LinkUp,
//     LinkDown, SetMap and Tick. Call Tick once NextTick has come.
//  3. Write what TakeJournal returns before a client sees the outcome of any
//     Op, and before the frames of a Flush leave.
//  4. Call Flush when Dirty, and when a link that had no room has drained.
//     Waiting until all input at hand has been fed in makes larger batches.
package node

import (
	"github.com/waypoint-cache/waypoint/internal/keyspace"
	"github.com/waypoint-cache/waypoint/internal/slab"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/token"
	"github.com/waypoint-cache/waypoint/internal/topology"
)

// Config is what a Node is made from.
type Config struct {
	ID    topology.NodeID
	Map   *topology.Map
	Arena *slab.Arena
	// Seed must differ each time the node starts.
	Seed uint64
	// MemoryLimit bounds values, unsettled versions and logs, in bytes.
	MemoryLimit int64
	// Evict drops values near the limit, in place of refusing writes.
	Evict bool
	// Tuning may be left zero for DefaultTuning.
	Tuning Tuning
}

// Tuning holds the protocol's intervals and caps. None affects safety.
type Tuning struct {
	// Heartbeat is the time between reports to local peers while there is
	// work, and Stream the time between messages to other regions.
	Heartbeat, Stream stamp.Time
	// WriteWait is how long a write may wait for its second replica.
	WriteWait stamp.Time
	// Grace is how long a write's ID stays good, and so the least time that a
	// tombstone is kept.
	Grace stamp.Time
	// LogBytes caps what the node's logs keep for seats that are behind.
	LogBytes int64
	// CompactAfter is the backlog, in entries, from which replaced ones are skipped.
	CompactAfter int
	// CopyBytes is the size of one step of a state copy, and CopyRate the most
	// bytes a second that the node asks for.
	CopyBytes, CopyRate int64
}

// DefaultTuning returns the production values.
func DefaultTuning() Tuning { return Tuning{} }

// Links is the node's view of its connections to other nodes.
//
// Each link delivers whole batches of frames in order. When a connection
// breaks, any of the last batches may be lost; the caller then reports
// LinkDown, and LinkUp once there is a new one. Batches of the old connection
// are not delivered after LinkUp.
type Links interface {
	// Open asks for a link to be made and kept. LinkUp follows when it is.
	Open(to topology.NodeID)
	// Send queues a batch. It copies frames, and never blocks.
	Send(to topology.NodeID, frames []byte)
	// Queued returns the bytes that were sent but not yet handed to the network.
	Queued(to topology.NodeID) int
}

// Node is one server's state.
type Node struct{}

type progress struct{}

func (p *progress) recycled() progress { return progress{} }

// New returns a Node that holds nothing yet.
func New(cfg Config, links Links) *Node { return &Node{} }

// Replay applies one batch of the journal.
func (n *Node) Replay(batch []byte) error { return nil }

// Start begins to take seats. Whole says that the journal provably holds every
// batch that was written to it.
func (n *Node) Start(mono, wall stamp.Time, whole bool) {}

// Advance tells the time: a monotonic reading from any origin, and the wall clock.
func (n *Node) Advance(mono, wall stamp.Time) {}

// Now returns cluster time, and whether it has been agreed with other nodes yet.
func (n *Node) Now() (stamp.Time, bool) { return 0, false }

// NextTick returns the monotonic time at which Tick is due. Submit and Receive
// can bring it forward.
func (n *Node) NextTick() stamp.Time { return 0 }

// Tick does the work that time brings.
func (n *Node) Tick() {}

// SetMap adopts a newer map.
func (n *Node) SetMap(m *topology.Map) {}

// Submit starts an operation.
func (n *Node) Submit(op *Op) {}

// Admit checks a token as Submit would, and begins its session if it is new.
func (n *Node) Admit(t *token.Token) error { return nil }

// Receive handles a batch of frames, which it does not keep. After an error
// the caller drops the connection.
func (n *Node) Receive(from topology.NodeID, frames []byte) error { return nil }

// LinkUp reports a new connection, whichever side made it.
func (n *Node) LinkUp(peer topology.NodeID) {}

// LinkDown reports a broken connection.
func (n *Node) LinkDown(peer topology.NodeID) {}

// Dirty reports whether Flush has something to send.
func (n *Node) Dirty() bool { return false }

// Flush passes pending frames to Links.Send. It may add to the journal.
func (n *Node) Flush() {}

// TakeJournal returns the next batch for the journal, or nothing. The bytes are
// good until the next call on the Node.
func (n *Node) TakeJournal() []byte { return nil }

// BeginCheckpoint starts to write the node's whole state to the journal again.
// Take the journal, start a new segment, and call this, with nothing between.
func (n *Node) BeginCheckpoint() {}

// ContinueCheckpoint adds about so many bytes of state to the journal. Once it
// returns true and the journal is synced, the older segments may go.
func (n *Node) ContinueCheckpoint(bytes int) (done bool) { return true }

// Degraded reports whether one of the node's groups has a seat out, so that
// the journal should be synced at once.
func (n *Node) Degraded() bool { return false }

// Status describes the node for operators and the control plane.
func (n *Node) Status() Status { return Status{} }

// Status is a Node's state at one moment.
type Status struct {
	Now stamp.Time `json:"now"`
	// Ready is true once the clock is agreed and every seat held is serving.
	Ready bool `json:"ready"`
	// Cut is the regional cut: other regions' writes are visible up to it.
	Cut   stamp.Vector `json:"cut"`
	Seats []SeatStatus `json:"seats"`
	// MemoryBytes is what counts against the limit, LogBytes among it.
	MemoryBytes int64    `json:"memory_bytes"`
	LogBytes    int64    `json:"log_bytes"`
	Counters    Counters `json:"counters"`
}

// SeatStatus describes one seat.
type SeatStatus struct {
	Shard keyspace.Shard `json:"shard"`
	Seat  int            `json:"seat"`
	// Grant is that of the claim under which the seat is held.
	Grant uint16 `json:"grant"`
	// State is waiting, taking, active or superseded.
	State string `json:"state"`
	// Serving is true if the seat is active, has caught up and is current.
	Serving bool `json:"serving"`
	// Peers is how many of the other two seats have reported lately.
	Peers     int          `json:"peers"`
	Watermark stamp.Vector `json:"watermark"`
	Keys      int          `json:"keys"`
	Unsettled int          `json:"unsettled"`
}

// Counters only rise.
type Counters struct {
	Reads, Writes, Forwarded, Hedges, SnapshotRetries, Refusals uint64
	// Waits counts reads that waited for their token: up to 0.25 ms, 0.5 ms,
	// 1 ms and so on, doubling. WaitMicros is their sum.
	Waits      [10]uint64
	WaitMicros uint64
	// Repairs counts requests for missing entries, and Copies state copies begun.
	Repairs, Copies, CopiedBytes, Recommits, Evictions uint64
	MessagesSent, BytesSent                            uint64
}
