// Package doorway is what joins a door to nodes and to other doors: pipes of records, and the
// shared memory in which a node posts its bulletins. Packages host and door have the two ends.
package doorway

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/transport/link"
)

// Direct is the kind of stream by which a door reaches a node that no door stands before.
const Direct link.Kind = "door"

// Socket returns where a machine's nodes find its door, given where they find its relay.
func Socket(relay string) string { return relay + ".door" }

// Kind says what a record holds, and what its channel means.
type Kind uint8

// Between a door and a node, the channel of Frames is a caller: its region, and then a number that
// the door has given it. Between doors it is the number that the node's own door has given the node.
const (
	// Frames go to a node or come from it, whole and in order.
	Frames Kind = iota
	// Looks are requests for a node that its door may answer. Answers come back from that door.
	Looks
	Answers
	// Guests lists a door's nodes for another door, as JSON.
	Guests

	// Left tells a node that a caller has gone.
	Left
	// Read tells it how many keys its door has read, as the channel, and perhaps their hashes.
	Read
	// AskForCut has it ask the node that is the channel, and AskTheTime its neighbours.
	AskForCut
	AskTheTime

	// Greeting has a Hello as JSON. Map and then Lore have those of package bulletin, likewise.
	Greeting
	Map
	Lore
)

// Hello says who is at one end of a pipe. A node says it again whenever it changes.
type Hello struct {
	Cluster uint32          `json:"cluster,omitempty"`
	Node    topology.NodeID `json:"node,omitempty"`
	// Door is the address of the relay that has the machine's door, if that is up.
	Door string `json:"door,omitempty"`
}

// origin is when the system's monotonic clock read zero. A process that is held up between
// the two readings finds it too late, so the earliest of several counts.
var origin = sync.OnceValue(func() (earliest time.Time) {
	for range 16 {
		var t unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t) // fails only on bad arguments
		if at := time.Now().Add(-time.Duration(t.Nano())); earliest.IsZero() || at.Before(earliest) {
			earliest = at
		}
	}
	return earliest
})

// Mono returns a time by the monotonic clock that the machine's processes share.
func Mono(t time.Time) stamp.Time { return stamp.Span(t.Sub(origin())) + gateway.MonoOrigin }
