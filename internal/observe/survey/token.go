package survey

import (
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// TokenBytes returns the size, before text encoding, of a token of so many characters.
func TokenBytes(characters int) int { return characters * 3 / 4 }

// ExplainToken says what a token holds. The map names its regions, and may be nil.
func ExplainToken(t *token.Token, m *topology.Map) string {
	if t.Cluster == 0 {
		return "A new session, which depends on nothing yet.\n"
	}
	at := func(when stamp.Time) string {
		return time.UnixMicro(int64(when)).UTC().Format("2006-01-02 15:04:05.000000 UTC")
	}
	var b strings.Builder
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "cluster\t%08x\nsize\t%d bytes\nlatest time seen\t%s\n", t.Cluster, TokenBytes(len(t.String())), at(t.Now))
	if t.Era > token.MixedEras {
		fmt.Fprintf(table, "began after the data loss of\t%s\n", at(t.Era))
	}
	for r, cut := range t.Cut {
		if cut != 0 {
			fmt.Fprintf(table, "needs writes from %s up to\t%s\n", regionName(m, stamp.Region(r)), at(cut))
		}
	}
	for _, w := range t.Recent() {
		fmt.Fprintf(table, "needs its own write in %s at\t%s (key tag %04x)\n", regionName(m, w.Region), at(w.Safe), w.Tag)
	}
	table.Flush()
	return b.String()
}

func regionName(m *topology.Map, r stamp.Region) string {
	if m == nil || m.Regions[r] == nil {
		return fmt.Sprintf("region %d", r)
	}
	return Printable(m.Regions[r].Name)
}

// Coverage says, for each region, which nodes hold a replica that does not cover
// the token's whole past yet, and what they lack.
func (s *Survey) Coverage(t *token.Token) string {
	past := t.Past()
	var b strings.Builder
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	for _, region := range s.regions() {
		var lines, silent []string
		for from := range s.regions() {
			var lacking []topology.NodeID
			oldest := past[from]
			for id, report := range s.reports(region) {
				lowest := past[from]
				for _, replica := range report.Replicas {
					lowest = min(lowest, replica.Watermark[from])
				}
				if lowest < past[from] {
					lacking, oldest = append(lacking, id), min(oldest, lowest)
				}
			}
			if len(lacking) == 0 {
				continue
			}
			amount := "all"
			if oldest > 0 {
				amount = "up to " + lagOf(past[from], oldest).String()
			}
			lines = append(lines, fmt.Sprintf("%s of the writes from %s lacking at %s", amount, regionName(s.Map, from), some(s.names(lacking))))
		}
		for _, n := range region.Nodes {
			if s.Reports[n.ID] == nil {
				silent = append(silent, s.name(n.ID))
			}
		}
		if len(silent) > 0 {
			lines = append(lines, "no answer from "+some(silent))
		}
		if len(lines) == 0 {
			lines = append(lines, "covered by every server")
		}
		fmt.Fprintf(table, "%s\t%s\n", Printable(region.Name), strings.Join(lines, "\n\t"))
	}
	table.Flush()
	return b.String()
}
