package survey

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
)

func (l Lag) String() string {
	switch d := time.Duration(l); {
	case l == Unknown:
		return "-"
	case d < time.Second:
		return fmt.Sprintf("%d ms", d.Milliseconds())
	case d < 2*time.Minute:
		return fmt.Sprintf("%.1f s", d.Seconds())
	default:
		return d.Round(time.Second).String()
	}
}

// High reports whether the lag is a problem.
func (l Lag) High() bool { return l > HighLag }

// Bytes formats a size.
func Bytes(n int64) string { return humanize.IBytes(uint64(max(0, n))) }

// Shards formats the group's range.
func (g Group) Shards() string {
	if g.FirstShard == g.LastShard {
		return strconv.Itoa(g.FirstShard)
	}
	return fmt.Sprintf("%d-%d", g.FirstShard, g.LastShard)
}

// Health is "healthy", "degraded" or "critical".
func (o *Overview) Health() string {
	switch {
	case slices.ContainsFunc(o.Problems, func(p Problem) bool { return p.Critical }):
		return "critical"
	case len(o.Problems) > 0:
		return "degraded"
	}
	return "healthy"
}

// Text lays the overview out for a terminal. Unless all is set, it leaves out
// the problems that do not fit on one screen.
func (o *Overview) Text(all bool) string {
	var b strings.Builder
	nodes, ready := 0, 0
	for _, r := range o.Regions {
		nodes, ready = nodes+r.Nodes, ready+r.Ready
	}
	fmt.Fprintf(&b, "Cluster %08x is %s: %d of %d nodes ready, %d shards, largest token %d bytes\n\n",
		o.Cluster, o.Health(), ready, nodes, o.Shards, o.LargestToken)

	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "REGION\tREADY\t3 COPIES\tKEYS\tMEMORY\tWORST LAG")
	for _, r := range o.Regions {
		lag := slices.Max(r.Lag).String()
		if worst := slices.Max(r.Lag); worst != Unknown {
			lag += " from " + o.Regions[slices.Index(r.Lag, worst)].Name
		}
		fmt.Fprintf(table, "%s\t%d/%d\t%d/%d\t%s\t%s of %s\t%s\n", r.Name, r.Ready, r.Nodes, r.Whole, o.Shards,
			humanize.Comma(int64(r.Keys)), Bytes(r.MemoryBytes), Bytes(r.MemoryLimit), lag)
	}
	table.Flush()

	if len(o.HotKeys) > 0 {
		fmt.Fprintf(&b, "\nHottest key: %s, %.0f a second\n", o.HotKeys[0].Key, o.HotKeys[0].PerSecond)
	}
	if len(o.Starters) > 0 {
		fmt.Fprintf(&b, "\n%s\n", startersLine(o.Starters, all))
	}
	const fewLosses = 2
	for i, loss := range o.Losses {
		if i == fewLosses && !all {
			fmt.Fprintf(&b, "   and %d earlier losses; see --all\n", len(o.Losses)-i)
			break
		}
		fmt.Fprintf(&b, "\nData loss: %s\n", loss.Text)
	}
	const fewRepairs = 3
	for i, repair := range o.Repairs {
		if i == fewRepairs && !all {
			fmt.Fprintf(&b, "   and %d more; see --all\n", len(o.Repairs)-i)
			break
		}
		fmt.Fprintf(&b, "\nRepair: %s\n", repair)
	}
	const screenLines = 23
	shown := o.Problems
	if room := max(3, screenLines-2-strings.Count(b.String(), "\n")); !all && len(shown) > room {
		shown = shown[:room]
	}
	if len(shown) > 0 {
		b.WriteString("\n")
	}
	for _, p := range shown {
		fmt.Fprintf(&b, "%s %s\n", map[bool]string{false: "! ", true: "!!"}[p.Critical], p.Text)
	}
	if more := len(o.Problems) - len(shown); more > 0 {
		fmt.Fprintf(&b, "   and %d more; see --all\n", more)
	}
	return b.String()
}
