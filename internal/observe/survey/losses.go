package survey

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Loss is what some shards lost in one event. Its times cover those of all of them.
type Loss struct {
	recovery.Loss
	Shards []keyspace.Shard `json:"shards"`
	Text   string           `json:"text"`
}

// oneEvent is how far apart the groups of one recovery may date their losses.
const oneEvent = 10 * stamp.Second

// Losses sums up the losses that the replicas of some nodes remember, the latest first.
func Losses(m *topology.Map, nodes ...*node.Status) []Loss {
	var each []Loss
	for _, status := range nodes {
		for _, held := range status.Replicas {
			for _, loss := range held.Losses {
				each = append(each, Loss{Loss: loss, Shards: []keyspace.Shard{held.Shard}})
			}
		}
	}
	return intoEvents(m, each)
}

func intoEvents(m *topology.Map, each []Loss) []Loss {
	slices.SortFunc(each, func(a, b Loss) int { return cmp.Or(cmp.Compare(b.At, a.At), cmp.Compare(a.Origin, b.Origin)) })
	events := []Loss{}
	for _, loss := range each {
		i := slices.IndexFunc(events, loss.belongsTo)
		if i < 0 {
			events = append(events, loss)
			continue
		}
		e := &events[i]
		e.Shards = append(e.Shards, loss.Shards...)
		e.From, e.Until, e.DroppedAt = min(e.From, loss.From), max(e.Until, loss.Until), max(e.DroppedAt, loss.DroppedAt)
	}
	for i := range events {
		e := &events[i]
		slices.Sort(e.Shards)
		e.Shards = slices.Compact(e.Shards)
		e.Text = shardList(e.Shards) + " " + e.Describe(regionName(m, e.Origin))
	}
	return events
}

func (l Loss) belongsTo(event Loss) bool {
	sameKind := (l.Until == 0) == (event.Until == 0) && (l.DroppedAt == 0) == (event.DroppedAt == 0)
	return sameKind && l.Origin == event.Origin && event.At-l.At < oneEvent
}

// shardList writes sorted shards as ranges.
func shardList(shards []keyspace.Shard) string {
	if len(shards) == 1 {
		return fmt.Sprint("shard ", shards[0])
	}
	var ranges []string
	for len(shards) > 0 {
		run := 1
		for run < len(shards) && shards[run] == shards[run-1]+1 {
			run++
		}
		ranges = append(ranges, Group{FirstShard: int(shards[0]), LastShard: int(shards[run-1])}.Shards())
		shards = shards[run:]
	}
	return "shards " + strings.Join(ranges, ", ")
}

func (s *Survey) losses() []Loss {
	var nodes []*node.Status
	for _, report := range s.Reports {
		nodes = append(nodes, &report.Status)
	}
	return Losses(s.Map, nodes...)
}

// Verdict says where the token that was given to CollectFor gets LOST, and why. It is
// empty if that is nowhere.
func (s *Survey) Verdict() string {
	var each []Loss
	everywhere := map[string]bool{}
	for _, report := range s.Reports {
		if text := report.Verdict.Everywhere; text != "" {
			everywhere[Printable(text)] = true
		}
		for shard, loss := range report.Verdict.Shards {
			each = append(each, Loss{Loss: loss, Shards: []keyspace.Shard{shard}})
		}
	}
	causes := slices.Sorted(maps.Keys(everywhere))
	for _, event := range intoEvents(s.Map, each) {
		causes = append(causes, event.Text)
	}
	if len(causes) == 0 {
		return ""
	}
	return "This token gets LOST, so its task must start a new session:\n  " + strings.Join(causes, "\n  ") + "\n"
}
