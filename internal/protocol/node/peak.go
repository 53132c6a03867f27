package node

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// recentPeak is the largest of the sizes that were lately noted.
type recentPeak struct {
	previous, current int64
	last              int64
	since             stamp.Time
}

func (p *recentPeak) note(now stamp.Time, bytes int64) {
	if now-p.since >= peakWindow {
		*p = recentPeak{previous: p.current, since: now}
	}
	p.current, p.last = max(p.current, bytes), bytes
}

func (p *recentPeak) bytes() int64 { return max(p.previous, p.current) }
