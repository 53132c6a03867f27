package replica

import (
	"fmt"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Loss tells people what one region's group of a shard has lost. The zero Loss stands for
// one of which the shard has no record, since a restore took that too.
type Loss struct {
	Origin stamp.Region `json:"origin"`
	// At is when the group went on without the writes.
	At stamp.Time `json:"at"`
	// Those made after From may be gone, up to Until if that is set.
	From  stamp.Time `json:"from"`
	Until stamp.Time `json:"until,omitempty"`
	// DroppedAt, if set, is when the shard gave up all its older values, in every region.
	DroppedAt stamp.Time `json:"dropped_at,omitempty"`
}

// Describe completes a sentence that begins with the shards. Origin is the region's name.
func (l Loss) Describe(origin string) string {
	if l.At == 0 {
		return "cannot find the token's past, which a restore from backup or a region's retirement destroyed"
	}
	text := fmt.Sprintf("at %s lost the writes made in %s", Date(l.At), origin)
	if l.From != 0 {
		text = fmt.Sprintf("at %s lost any writes made in %s after %s", Date(l.At), origin, Date(l.From))
	}
	if l.Until != 0 {
		text += " and before " + Date(l.Until)
	}
	switch l.DroppedAt {
	case 0:
	case l.At:
		text += ", and dropped all older values in every region"
	default:
		text += fmt.Sprintf(", and dropped all values from before %s in every region", Date(l.DroppedAt))
	}
	return text
}

// Date formats a time for people.
func Date(t stamp.Time) string { return time.UnixMicro(int64(t)).UTC().Format(time.RFC3339) }

func (s *Replica) lossOf(r stamp.Region) Loss {
	loss := &s.origins[r].loss
	return Loss{Origin: r, At: loss.At, From: loss.Recovered, Until: loss.Until, DroppedAt: loss.HidesBelow()}
}

// losses returns the latest of each region that has had one.
func (s *Replica) losses() (all []Loss) {
	for r := range topology.RegionsIn(s.lossy) {
		all = append(all, s.lossOf(r))
	}
	return all
}

// WhyLost reports whether a request would get LOST, and for which loss.
func (s *Replica) WhyLost(req *wire.Request) (loss Loss, lost bool) {
	if !s.lost(req) {
		return Loss{}, false
	}
	for r := range topology.RegionsIn(s.lossy) {
		if s.inLoss(req, r) {
			return s.lossOf(r), true
		}
	}
	return Loss{}, true
}

// lostReply carries the Loss in fields that a refusal has no other use for.
func (s *Replica) lostReply(req *wire.Request) *wire.Reply {
	loss, _ := s.WhyLost(req)
	reply := s.newReply(req.ID, wire.Lost)
	reply.Cursor, reply.Safe, reply.Now = uint64(loss.Origin), loss.At, loss.DroppedAt
	reply.Past[loss.Origin], reply.Until[loss.Origin] = loss.From, loss.Until
	return reply
}

// LossIn returns what a reply with the outcome Lost says of its cause.
func LossIn(reply *wire.Reply) Loss {
	r := stamp.Region(reply.Cursor % stamp.MaxRegions)
	return Loss{Origin: r, At: reply.Safe, From: reply.Past[r], Until: reply.Until[r], DroppedAt: reply.Now}
}
