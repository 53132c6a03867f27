package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

func TestOnlyAMarkThatCanBeShownDropsAFill(t *testing.T) {
	const lostAt, grace = start - 2*stamp.Second, stamp.Second
	for name, story := range map[string]struct {
		marks   []stamp.Time
		dropped bool
	}{
		"hidden by the loss":  {marks: []stamp.Time{lostAt - 1}},
		"old, but after it":   {marks: []stamp.Time{lostAt + 1}, dropped: true},
		"behind a hidden one": {marks: []stamp.Time{lostAt - 1, lostAt + 1}, dropped: true},
		"recent":              {marks: []stamp.Time{start - 1}},
	} {
		s, _ := activeReplica()
		s.env.Tuning.Grace, s.closed = grace, start
		s.noteLoss(s.home, wire.Loss{At: lostAt, Hides: lostAt})
		key := []byte("fare")
		for _, at := range story.marks {
			e := &mvcc.Entry{From: at, Safe: at, Coordinator: 1, Record: mvcc.Mark{Version: stamp.Version{Time: at}}.Record()}
			e.Own(key, nil)
			s.admit(e)
		}
		fill := mvcc.NewFill(mvcc.Miss{Version: stamp.Version{Time: start}, Floor: start}, start, nil, 0, 0)
		if dropped := s.fillHasLost(key, &fill); dropped != story.dropped {
			t.Errorf("with a mark that is %s, dropped is %t", name, dropped)
		}
	}
}
