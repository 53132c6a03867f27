package observe

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// nodeRow is a line of the page's list of nodes.
type nodeRow struct {
	Name, Region, Zone string
	// Report is nil if the node did not answer.
	Report *survey.Report
	// The rest is its traffic since the page last asked, or empty if that is unknown.
	PerSecond, HitRatio, P99 string
}

// maxRateSpan is the longest time that the page shows an average over.
const maxRateSpan = 15 * time.Second

// listNodes takes the reports of the survey before s, if there was one.
func listNodes(s *survey.Survey, earlier map[topology.NodeID]*survey.Report) (rows []nodeRow) {
	for _, region := range s.Map.Regions {
		if region == nil || region.Closed {
			continue
		}
		for _, n := range region.Nodes {
			row := nodeRow{Name: survey.Printable(n.Name), Region: survey.Printable(region.Name), Zone: survey.Printable(n.Zone), Report: s.Reports[n.ID]}
			if row.Report != nil && earlier[n.ID] != nil {
				row.addTraffic(earlier[n.ID])
			}
			rows = append(rows, row)
		}
	}
	slices.SortFunc(rows, func(a, b nodeRow) int { return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Name, b.Name)) })
	return rows
}

func (r *nodeRow) addTraffic(earlier *survey.Report) {
	now, before := &r.Report.Traffic, &earlier.Traffic
	span := (r.Report.Now - earlier.Now).Duration()
	if span <= 0 || span > maxRateSpan || !r.Report.Started.Equal(earlier.Started) {
		return
	}
	latency := now.Total().Since(before.Total())
	r.PerSecond = humanize.Comma(int64(float64(latency.Calls()) / span.Seconds()))
	if latency.Calls() > 0 {
		r.P99 = fmt.Sprintf("< %.2f ms", latency.Quantile(0.99).Seconds()*1000)
	}
	if hits, misses := now.Hits-before.Hits, now.Misses-before.Misses; hits+misses > 0 {
		r.HitRatio = fmt.Sprintf("%.1f%%", 100*float64(hits)/float64(hits+misses))
	}
}
