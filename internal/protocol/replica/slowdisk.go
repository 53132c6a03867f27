package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// slowDisks keeps a slow disk from passing for a backup after a loss of power. Journals are
// synced every SyncWait, so one that ends further back counts as old; see hasOldDisk. While a
// sync takes so long that this is not true, the replica tells its peers where its disk ends.
type slowDisks struct {
	// syncedCeiling is on the disk, and syncingCeiling will be once the sync under way has ended.
	syncedCeiling, syncingCeiling stamp.Time
}

func (s *inquiry) tellOfSlowDisk() {
	behind := s.journal.syncedCeiling != 0 && s.closed > s.journal.syncedCeiling+SyncWait-silence
	if !behind || !s.env.Syncs.Running() || s.env.Mono-s.toldSlowAt < nodeview.IdleBeat {
		return
	}
	s.toldSlowAt = s.env.Mono
	for _, j := range s.others() {
		s.send(s.id.Members[j].Node, s.newProbe(wire.SlowDisk, uint64(s.journal.syncedCeiling)))
	}
}

func (s *inquiry) onSlowDisk(m *wire.Probe) {
	if j := m.Replica; m.Members[j].Inc == s.id.Members[j].Inc {
		s.slow[j] = stamp.Interval{From: stamp.Time(m.Target), To: s.neighbours.peers[j].last.closed}
	}
}

// mayHaveRunUntil returns how long x can have gone on after the end of its disk, if that lost power.
func mayHaveRunUntil(x *wire.Answer, group []*wire.Answer) stamp.Time {
	end := x.Closed + SyncWait
	for _, y := range group {
		if slow := y.Slow[x.Replica]; x.Closed >= slow.From {
			end = max(end, slow.To+silence)
		}
	}
	return end
}
