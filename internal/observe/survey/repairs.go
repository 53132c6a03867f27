package survey

import (
	"fmt"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
)

// repairs has a line for each node that is copying shards, and counts the others that would be held back.
func (s *Survey) repairs() []string {
	lines, capped := []string{}, 0
	for _, report := range s.Reports {
		if report.Copies.Shards > 0 {
			lines = append(lines, Printable(report.Name)+" "+progress(report.Copies))
		} else if report.Copies.Cap != 0 {
			capped++
		}
	}
	if slices.Sort(lines); capped > 0 {
		lines = append(lines, fmt.Sprintf(`copies would be capped or paused on %d of the nodes, until "waypoint tune --copies auto"`, capped))
	}
	return lines
}

func progress(c node.Copies) string {
	line := fmt.Sprintf("has %d of its shards left to copy, and is %d%% done", c.Shards, int(100*c.Done))
	if c.Left > 0 {
		line += fmt.Sprintf("; about %v to go", max(c.Left.Duration().Round(time.Second), time.Second))
	}
	switch c.Cap {
	case 0:
		return line
	case node.CopiesPaused:
		return line + `; it is paused until "waypoint tune --copies auto"`
	}
	return fmt.Sprintf("%s, capped at %s a second", line, Bytes(int64(c.Cap)))
}
