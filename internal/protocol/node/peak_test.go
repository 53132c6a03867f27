package node

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestAPeakIsRememberedForAWindowOrTwo(t *testing.T) {
	var p recentPeak
	const step, peakAt = peakWindow / 10, peakWindow * 9 / 10
	for now := stamp.Time(0); now < 4*peakWindow; now += step {
		if p.note(now, 1); now == peakAt {
			p.note(now, 100)
		}
		switch age := now - peakAt; {
		case age >= 0 && age <= peakWindow && p.bytes() != 100:
			t.Errorf("a peak was forgotten after %v", age)
		case age > 2*peakWindow && p.bytes() != 1:
			t.Errorf("a peak was remembered after %v", age)
		}
	}
}
