package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The group lost writes while it was cut off, and now refounds once more.
func TestASecondRefoundingHidesMoreOnlyIfTheFirstMayBeMisdated(t *testing.T) {
	const first = start - stamp.Second
	for name, story := range map[string]struct {
		answered        bool
		watermark, leap stamp.Time
		hides           stamp.Time
	}{
		"still cut off":        {hides: start},
		"the date was right":   {answered: true, watermark: first - 1, hides: first},
		"a later watermark":    {answered: true, watermark: first + 1, hides: start},
		"the clock then leapt": {answered: true, watermark: first - 1, leap: stamp.Second, hides: start},
	} {
		s, _ := activeReplica()
		far := topology.MakeID(1, 1)
		s.env.Map.Regions[1] = &topology.Region{Groups: []topology.Group{{{Holder: topology.Claim{Node: far}}}}}
		s.local().epoch = uint64(first)
		s.gate.NoteLoss(s.home, wire.Loss{At: first, Hides: first})
		s.audit.tickDating()
		s.deactivate()
		if s.env.Now += story.leap; story.answered {
			a := answer{node: far}
			a.Marks[s.home] = wire.Mark{Epoch: firstEpoch, Watermark: story.watermark}
			s.inquiry.answers = append(s.inquiry.answers, a)
		}
		if got := s.refounding.redate(wire.Loss{At: start, Hides: first}).Hides; got != story.hides {
			t.Errorf("%s: it hides up to %d, want %d", name, got, story.hides)
		}
	}
}
