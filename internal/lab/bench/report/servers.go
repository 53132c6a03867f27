package report

import (
	"cmp"
	"maps"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
)

// Series has a figure for each measured second, or unknown.
type Series []int64

// unknown stands for a second in which a server gave no answer.
const unknown = -1

// known returns the figures that there are, from one second until another.
func (s Series) known(from, to int) Series {
	return slices.DeleteFunc(slices.Clone(s[min(max(from, 0), len(s)):min(to, len(s))]), func(n int64) bool { return n == unknown })
}

func (s Series) sum() (sum int64) {
	for _, n := range s {
		sum += n
	}
	return sum
}

func (s Series) mean() float64 { return ratio(s.sum(), int64(len(s))) }

func (s Series) highest() int64 { return slices.Max(append(Series{0}, s...)) }

func (s Series) median() int64 {
	if len(s) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(s))[len(s)/2]
}

// ratio is zero if b is.
func ratio[N int64 | float64](a, b N) float64 {
	if b == 0 {
		return 0
	}
	return float64(a) / float64(b)
}

// Events are what servers count, and should seldom happen.
type Events struct {
	Repairs   int64 `json:"repairs"`
	Copies    int64 `json:"shard_copies"`
	Hedges    int64 `json:"hedges"`
	Forwarded int64 `json:"forwarded"`
	// Repeated counts the writes that came to a replica again, beside the Replicated ones.
	Replicated int64 `json:"replicated_writes"`
	Repeated   int64 `json:"repeated_writes"`
	// Causes divides Repairs, in the order of replica.CauseNames.
	Causes [len(replica.CauseNames)]int64 `json:"repair_causes"`
}

// Add adds o to e.
func (e *Events) Add(o Events) {
	e.Repairs, e.Copies, e.Hedges, e.Forwarded = e.Repairs+o.Repairs, e.Copies+o.Copies, e.Hedges+o.Hedges, e.Forwarded+o.Forwarded
	e.Replicated, e.Repeated = e.Replicated+o.Replicated, e.Repeated+o.Repeated
	for why, n := range o.Causes {
		e.Causes[why] += n
	}
}

// Server is what one server used and counted during the measured seconds.
type Server struct {
	Region     string  `json:"region"`
	Zone       string  `json:"zone"`
	CPUSeconds float64 `json:"cpu_s"`
	Events
	// Keys, StoreBytes and LastRSSBytes are from its last answer. StoreBytes
	// leaves out the logs.
	Keys         int64 `json:"keys"`
	StoreBytes   int64 `json:"store_bytes"`
	LastRSSBytes int64 `json:"last_rss_bytes"`

	// Sent to other nodes in each second.
	SentBytes    Series `json:"sent_bytes"`
	SentMessages Series `json:"sent_messages"`
	// At the end of each second. Lags are behind the farthest region.
	RSSBytes         Series `json:"rss_bytes"`
	VisibilityLagMs  Series `json:"visibility_lag_ms"`
	ReplicationLagMs Series `json:"replication_lag_ms"`
}

// NewServer knows nothing yet of so many seconds.
func NewServer(region, zone string, seconds int) Server {
	s := Server{Region: region, Zone: zone}
	for _, series := range []*Series{&s.SentBytes, &s.SentMessages, &s.RSSBytes, &s.VisibilityLagMs, &s.ReplicationLagMs} {
		*series = slices.Repeat(Series{unknown}, seconds)
	}
	return s
}

// PerNode is a rate: its mean over the nodes, and the highest node's.
type PerNode struct {
	Mean    float64 `json:"mean"`
	Highest float64 `json:"highest"`
	Node    string  `json:"highest_node"`
}

// Lag sums up the worst node's lag in each second, in milliseconds. It grows if
// the median of the run's last third is above that of the first.
type Lag struct {
	FirstThird int64 `json:"first_third_ms"`
	LastThird  int64 `json:"last_third_ms"`
	Highest    int64 `json:"highest_ms"`
}

func lagOf(worst Series) Lag {
	third := (len(worst) + 2) / 3
	return Lag{worst[:third].median(), worst[len(worst)-third:].median(), worst.highest()}
}

// Nodes sums up the servers' own counters.
type Nodes struct {
	Messages PerNode `json:"messages_per_node_per_s"`
	Bytes    PerNode `json:"bytes_per_node_per_s"`
	Events
	// Keys counts every replica's copy. The bytes for each include its value.
	Keys             int64   `json:"key_copies"`
	StoreBytesPerKey float64 `json:"store_bytes_per_key"`
	RSSBytesPerKey   float64 `json:"rss_bytes_per_key"`
	VisibilityLag    Lag     `json:"visibility_lag"`
	ReplicationLag   Lag     `json:"replication_lag"`
	// SentBytes is each node's traffic to the others, second by second.
	SentBytes map[string]Series `json:"sent_bytes"`
}

// NodesMoment is the servers' part of one second of the timeline.
type NodesMoment struct {
	ServerRSSBytes int64 `json:"server_rss_bytes"`
	SilentNodes    int   `json:"silent_nodes"`
	// The worst node's lags, and the median node's.
	VisibilityLagMs        int64   `json:"visibility_lag_ms"`
	ReplicationLagMs       int64   `json:"replication_lag_ms"`
	MedianReplicationLagMs int64   `json:"median_replication_lag_ms"`
	MessagesPerNode        float64 `json:"messages_per_node"`
	BytesPerNode           float64 `json:"bytes_per_node"`
	HighestBytes           int64   `json:"bytes_of_highest_node"`
}

func (r *Record) nodesMoment(second int) NodesMoment {
	var rss, visibility, replication, messages, bytes Series
	for _, s := range r.Servers {
		add := func(all *Series, one Series) { *all = append(*all, one.known(second, second+1)...) }
		add(&rss, s.RSSBytes)
		add(&visibility, s.VisibilityLagMs)
		add(&replication, s.ReplicationLagMs)
		add(&messages, s.SentMessages)
		add(&bytes, s.SentBytes)
	}
	return NodesMoment{
		rss.sum(), len(r.Servers) - len(rss), visibility.highest(), replication.highest(), replication.median(),
		messages.mean(), bytes.mean(), bytes.highest(),
	}
}

// nodes returns nil if the servers are not Waypoint's.
func (r *Record) nodes(timeline []Moment) *Nodes {
	n := &Nodes{SentBytes: map[string]Series{}}
	var store, rss int64
	for _, name := range slices.Sorted(maps.Keys(r.Servers)) {
		s := r.Servers[name]
		add := func(to *PerNode, series Series) {
			rate := series.known(0, len(series)).mean()
			to.Mean += rate / float64(len(r.Servers))
			if rate > to.Highest {
				to.Highest, to.Node = rate, name
			}
		}
		add(&n.Messages, s.SentMessages)
		add(&n.Bytes, s.SentBytes)
		n.Add(s.Events)
		n.Keys, store, rss, n.SentBytes[name] = n.Keys+s.Keys, store+s.StoreBytes, rss+s.LastRSSBytes, s.SentBytes
	}
	if n.Messages.Mean == 0 {
		return nil
	}
	n.StoreBytesPerKey, n.RSSBytesPerKey = ratio(store, n.Keys), ratio(rss, n.Keys)
	var visibility, replication Series
	for _, m := range timeline {
		visibility, replication = append(visibility, m.VisibilityLagMs), append(replication, m.ReplicationLagMs)
	}
	n.VisibilityLag, n.ReplicationLag = lagOf(visibility), lagOf(replication)
	return n
}

// Rise is how a node's traffic in a window compares with the median of the
// five seconds before it.
type Rise struct {
	Node string `json:"node"`
	// Peak is for its busiest second, and Mean for the whole window.
	Peak float64 `json:"busiest_second_ratio"`
	Mean float64 `json:"mean_ratio"`
}

// highestRise finds the node whose traffic rose most, or returns nil.
func (r *Record) highestRise(from, to int) *Rise {
	var rises []Rise
	for _, name := range slices.Sorted(maps.Keys(r.Servers)) {
		sent := r.Servers[name].SentBytes
		if before, during := float64(sent.known(from-secondsAroundFault, from).median()), sent.known(from, to); before > 0 {
			rises = append(rises, Rise{name, float64(during.highest()) / before, during.mean() / before})
		}
	}
	if rises == nil {
		return nil
	}
	return new(slices.MaxFunc(rises, func(a, b Rise) int { return cmp.Compare(a.Peak, b.Peak) }))
}
