package survey

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Overview is a Survey boiled down. All its text is Printable.
type Overview struct {
	Cluster uint32   `json:"cluster"`
	Shards  int      `json:"shards"`
	Regions []Region `json:"regions"`
	// Problems has likely causes before their effects.
	Problems []Problem `json:"problems"`
	// Halts keep some keys from taking decisions. They are also among the Problems.
	Halts []string `json:"halts"`
	// Repairs tell the progress of copies.
	Repairs []string `json:"repairs"`
	// Losses are in the past, and so are not Problems. The latest is first.
	Losses       []Loss    `json:"losses"`
	HotKeys      []HotKey  `json:"hot_keys"`
	LargestToken int       `json:"largest_token_bytes"`
	Starters     []Starter `json:"sessions"`
}

// Region is one region's part of an Overview.
type Region struct {
	Name  string `json:"name"`
	Nodes int    `json:"nodes"`
	Ready int    `json:"ready"`
	// Whole counts the shards whose three replicas all serve.
	Whole       int   `json:"whole_shards"`
	Keys        int   `json:"keys"`
	MemoryBytes int64 `json:"memory_bytes"`
	MemoryLimit int64 `json:"memory_limit_bytes"`
	// Lag says, for each of Overview.Regions, how old its writes are by the time
	// that they are visible at this region's median node.
	Lag    []Lag   `json:"lag_ns"`
	Groups []Group `json:"groups"`
}

// Group is a run of shards whose replicas are on the same nodes, in the same state.
type Group struct {
	FirstShard int                        `json:"first_shard"`
	LastShard  int                        `json:"last_shard"`
	Replicas   [topology.Replicas]Replica `json:"seats"`
	Serving    int                        `json:"serving"`
}

// Replica is one replica of a Group.
type Replica struct {
	Node string `json:"node"`
	// State is Serving, "silent", "catching up", or a node.ReplicaStatus's.
	State string `json:"state"`
	// MovingTo is the node that is about to take the replica, if any.
	MovingTo string `json:"moving_to,omitempty"`
}

// Serving is the State of a healthy Replica.
const Serving = "serving"

// Lag is how far one place is behind another.
type Lag time.Duration

// Unknown is the Lag behind oneself, or behind a region never heard from.
const Unknown Lag = -1

func lagOf(now, seen stamp.Time) Lag {
	if seen == 0 {
		return Unknown
	}
	return Lag(max(0, now-seen).Duration())
}

func median(lags []Lag) Lag {
	if len(lags) == 0 {
		return Unknown
	}
	slices.Sort(lags)
	return lags[(len(lags)-1)/2]
}

// regions goes through the live regions by name, since their indexes follow the
// chance order in which they joined.
func (s *Survey) regions() iter.Seq2[stamp.Region, *topology.Region] {
	var live []stamp.Region
	for r := range stamp.Region(stamp.MaxRegions) {
		if s.Map.Live(r) {
			live = append(live, r)
		}
	}
	slices.SortFunc(live, func(a, b stamp.Region) int { return cmp.Compare(s.Map.Regions[a].Name, s.Map.Regions[b].Name) })
	return func(yield func(stamp.Region, *topology.Region) bool) {
		for _, r := range live {
			if !yield(r, s.Map.Regions[r]) {
				return
			}
		}
	}
}

// reports goes through the nodes of a region that answered.
func (s *Survey) reports(region *topology.Region) iter.Seq2[topology.NodeID, *Report] {
	return func(yield func(topology.NodeID, *Report) bool) {
		for _, n := range region.Nodes {
			if report := s.Reports[n.ID]; report != nil && !yield(n.ID, report) {
				return
			}
		}
	}
}

func (s *Survey) name(id topology.NodeID) string {
	n, _ := s.Map.Node(id)
	return Printable(n.Name)
}

// Overview sums the survey up.
func (s *Survey) Overview() *Overview {
	o := &Overview{Cluster: s.Map.Cluster, Shards: s.Map.Shards, Losses: s.losses(), Starters: s.starters()}
	for r, region := range s.regions() {
		o.Regions = append(o.Regions, s.region(r, region))
	}
	hot := map[string]float64{}
	for _, report := range s.Reports {
		o.LargestToken = max(o.LargestToken, report.LargestToken)
		for _, k := range report.HotKeys {
			hot[Printable(k.Key)] += k.PerSecond
		}
	}
	o.HotKeys = Hottest(hot)
	o.Halts, o.Repairs = s.halts(), s.repairs()
	o.Problems = s.diagnose(o)
	return o
}

// Hottest returns the few keys with the highest rates.
func Hottest(perSecond map[string]float64) []HotKey {
	const few = 5
	keys := []HotKey{}
	for key, rate := range perSecond {
		keys = append(keys, HotKey{key, rate})
	}
	slices.SortFunc(keys, func(a, b HotKey) int {
		return cmp.Or(cmp.Compare(b.PerSecond, a.PerSecond), cmp.Compare(a.Key, b.Key))
	})
	return keys[:min(len(keys), few)]
}

func (s *Survey) region(r stamp.Region, region *topology.Region) Region {
	out := Region{Name: Printable(region.Name), Nodes: len(region.Nodes)}
	for _, report := range s.reports(region) {
		out.MemoryBytes += report.MemoryBytes
		out.MemoryLimit += report.MemoryLimit
		if report.Ready {
			out.Ready++
		}
	}
	for from := range s.regions() {
		var lags []Lag
		for _, report := range s.reports(region) {
			if lag := lagOf(report.Now, cmp.Or(report.Floor, &report.Cut)[from]); from != r && lag != Unknown {
				lags = append(lags, lag)
			}
		}
		out.Lag = append(out.Lag, median(lags))
	}
	for shard, replicas := range region.Groups {
		group, keys := s.group(shard, replicas)
		out.Keys += keys
		if group.Serving == topology.Replicas {
			out.Whole++
		}
		if last := len(out.Groups) - 1; last >= 0 && out.Groups[last].Replicas == group.Replicas && out.Groups[last].Serving == group.Serving {
			out.Groups[last].LastShard = shard
		} else {
			out.Groups = append(out.Groups, group)
		}
	}
	return out
}

func (s *Survey) group(shard int, replicas topology.Group) (group Group, keys int) {
	group.FirstShard, group.LastShard = shard, shard
	var served [topology.Replicas]topology.SetMask
	for i, place := range replicas {
		out := Replica{Node: s.name(place.Holder.Node), State: "silent", MovingTo: s.name(place.Next.Node)}
		for _, id := range []topology.NodeID{place.Holder.Node, place.Next.Node} {
			status, ok := s.replica(id, shard)
			served[i] |= status.Served()
			switch {
			case served[i] == topology.AllSets:
				out.State = Serving
			case ok && id == place.Holder.Node && status.State == replica.Active:
				out.State = "catching up"
			case ok && id == place.Holder.Node:
				out.State = Printable(string(status.State))
			}
			keys = max(keys, status.Keys)
		}
		group.Replicas[i] = out
	}
	group.Serving = topology.Copies(served)
	return group, keys
}

// replica returns what a node said of its replica in a shard, if the node answered.
func (s *Survey) replica(id topology.NodeID, shard int) (node.ReplicaStatus, bool) {
	report := s.Reports[id]
	if report == nil {
		return node.ReplicaStatus{}, false
	}
	for _, replica := range report.Replicas {
		if int(replica.Shard) == shard {
			return replica, true
		}
	}
	return node.ReplicaStatus{State: "waiting"}, true
}
