package recovery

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

func (g *Gate) lossOf(r stamp.Region) Loss {
	loss := g.Loss(r)
	return Loss{Origin: r, At: loss.At, From: loss.Recovered, Until: loss.Until, DroppedAt: loss.HidesBelow()}
}

// Losses returns the latest of each region that has had one.
func (g *Gate) Losses() (all []Loss) {
	for r := range topology.RegionsIn(g.lossy) {
		all = append(all, g.lossOf(r))
	}
	return all
}

// WhyLost reports whether a request would get LOST, and for which loss.
func (g *Gate) WhyLost(req *wire.Request) (loss Loss, lost bool) {
	if !g.lost(req) {
		return Loss{}, false
	}
	for r := range topology.RegionsIn(g.lossy) {
		if g.inLoss(req, r) {
			return g.lossOf(r), true
		}
	}
	return Loss{}, true
}

// Explain adds the Loss to a reply with the outcome Lost, in fields that it has no other use for.
func (g *Gate) Explain(req *wire.Request, reply *wire.Reply) *wire.Reply {
	loss, _ := g.WhyLost(req)
	reply.Region, reply.Safe, reply.Now = loss.Origin, loss.At, loss.DroppedAt
	reply.Past[loss.Origin], reply.Until[loss.Origin] = loss.From, loss.Until
	return reply
}

// LossIn returns what a reply with the outcome Lost says of its cause.
func LossIn(reply *wire.Reply) Loss {
	r := reply.Region
	return Loss{Origin: r, At: reply.Safe, From: reply.Past[r], Until: reply.Until[r], DroppedAt: reply.Now}
}
