package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// seat is who a replica is: its shard, its place in its group, and its stage of life.
type seat struct {
	env   *Env
	shard keyspace.Shard
	home  stamp.Region
	// regions are those that hold the shard.
	regions topology.RegionSet

	// id.Replica is this replica's index in its group.
	id    wire.Identity
	phase wire.Phase
	// life changes whenever a copy of this replica must start over.
	life uint64
	// current says that the local watermark has moved since the replica became active.
	current bool
	// started is false during replay, when nothing is journalled.
	started bool

	// dirty says that the node has been asked to flush the replica, by flushSoon.
	dirty     bool
	flushSoon func()
}

// Shard returns the shard that this is a replica of.
func (s *seat) Shard() keyspace.Shard { return s.shard }

// Index returns which of its group's replicas this is.
func (s *seat) Index() int { return s.id.Replica }

// others returns the indexes of the other two replicas.
func (s *seat) others() [2]int {
	return [2]int{(s.id.Replica + 1) % topology.Replicas, (s.id.Replica + 2) % topology.Replicas}
}

// remotes yields every other region that holds the shard, or did.
func (s *seat) remotes(yield func(stamp.Region) bool) {
	for r, region := range &s.env.Map.Regions {
		if region != nil && stamp.Region(r) != s.home && s.regions.Has(stamp.Region(r)) && !yield(stamp.Region(r)) {
			return
		}
	}
}

// otherRegions yields every other region that the cluster has or had. A write may depend on any.
func (s *seat) otherRegions(yield func(stamp.Region) bool) {
	for r, region := range &s.env.Map.Regions {
		if region != nil && stamp.Region(r) != s.home && !yield(stamp.Region(r)) {
			return
		}
	}
}

func (s *seat) send(to topology.NodeID, m wire.Message) { s.env.Out.Send(to, s.shard, m) }

func (s *seat) wake() {
	if !s.dirty {
		s.dirty = true
		s.flushSoon()
	}
}

// Current reports whether the replica is active, and has worked out a watermark since.
func (s *seat) Current() bool { return s.current }

// patience is how long a sound peer may take to report: up to a round, which is shorter
// than a heartbeat, and some time in the queue for a processor.
func (s *seat) patience() stamp.Time { return s.env.Tuning.Heartbeat + 4*ms }

// syncAfter is how long a write waits for the third replica before it asks for a sync.
// Where work queues, the third is more likely busy than gone, and syncing would only
// make the machine busier.
func (s *seat) syncAfter() stamp.Time {
	const trips, mostQueueing = 2, 48 * ms
	return s.patience() + min(trips*s.env.Queueing, mostQueueing)
}

// otherReplicas yields the holders of the shard's other replicas.
func (s *seat) otherReplicas(yield func(topology.NodeID) bool) {
	for r := range stamp.Region(stamp.MaxRegions) {
		if !s.env.Map.Live(r) {
			continue
		}
		for j, replica := range s.env.Map.Group(r, s.shard) {
			node := replica.Holder.Node
			if r == s.home && j == s.id.Replica || node == 0 || node == s.env.Self {
				continue
			}
			if !yield(node) {
				return
			}
		}
	}
}

// counterparts yields the nodes that may be sitting in this replica in region r.
func (s *seat) counterparts(r stamp.Region) func(yield func(topology.NodeID) bool) {
	return claimants(s.env.Map.Group(r, s.shard)[s.id.Replica])
}

func (s *seat) inc() uint64 { return s.id.Members[s.id.Replica].Inc }

func (s *seat) liveRemotes() (regions uint8) {
	for r := range s.remotes {
		if s.env.Map.Live(r) {
			regions |= 1 << r
		}
	}
	return regions
}

// ended reports whether a watermark has reached the end of region r's history.
func (s *seat) ended(r stamp.Region, watermark stamp.Time) bool {
	return s.env.Sealed&(1<<r) != 0 && watermark >= s.env.Final[r]
}

func (s *seat) lossAccepted(r stamp.Region) bool {
	region := s.env.Map.Regions[r]
	return region != nil && region.LossAccepted
}

// Regions returns those that hold the shard.
func (s *seat) Regions() topology.RegionSet { return s.regions }

// emptyWatermark is that of a replica which holds nothing.
func (s *seat) emptyWatermark() (watermark stamp.Vector) {
	for r := range stamp.Region(stamp.MaxRegions) {
		if !s.regions.Has(r) {
			watermark[r] = stamp.Never
		}
	}
	return watermark
}

// latest returns the highest time of a watermark for the regions that hold the shard.
func (s *seat) latest(watermark *stamp.Vector) (t stamp.Time) {
	for r, at := range watermark {
		if s.regions.Has(stamp.Region(r)) {
			t = max(t, at)
		}
	}
	return t
}

// founding reports whether a group whose three replicas are all empty may start afresh.
func (s *seat) founding() bool {
	return s.env.Map.Regions[s.home].Founding || s.env.Scopes.Founds(s.regions)
}

func (s *seat) newReply(id uint64, outcome wire.Outcome) *wire.Reply {
	return s.env.reading.Begin(id, outcome)
}

func (s *seat) refuse(to topology.NodeID, id uint64, outcome wire.Outcome) {
	s.env.Out.Reply(to, s.newReply(id, outcome))
}

func (s *seat) refuseCutOff(to topology.NodeID, id uint64, r stamp.Region) {
	reply := s.newReply(id, wire.CutOff)
	reply.Region = r
	s.env.Out.Reply(to, reply)
}
