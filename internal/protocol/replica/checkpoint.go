package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/stamp"
)

// checkpoint journals a replica's whole state in steps, so that what came before can go.
type checkpoint struct {
	checkpointing bool
	checkpointAt  uint64
}

// checkpointEnd is the Step of a checkpoint's last State.
const checkpointEnd = 2

// distrust drops the claims of a journal that was cut off inside its only
// checkpoint. What data it gave is still valid.
func (s *Replica) distrust() {
	s.expectStrays(new(s.marks()))
	for r := range s.origins {
		s.origins[r].logs = [len(s.peers)]log{}
	}
	s.watermark, s.id.Complete, s.hollow = stamp.Vector{}, false, false
	s.journal(&wire.Cleared{})
	s.BeginCheckpoint()
	for s.checkpointing {
		s.ContinueCheckpoint(int(s.env.Tuning.CopyBytes))
	}
}

// BeginCheckpoint journals all of the replica's state but its settled versions.
func (s *Replica) BeginCheckpoint() {
	s.saveMeta()
	state := &wire.State{}
	for e := range s.store.Unsettled() {
		state.Entries = append(state.Entries, e)
	}
	s.journal(state)
	if own := s.own(); own.last > own.firm {
		s.journal(s.logRecord(s.home, s.id.Replica, wire.Run{Prev: own.firm, Last: own.last, Entries: own.after(own.firm)}))
	}
	s.checkpointing, s.checkpointAt = true, 0
}

// ContinueCheckpoint journals about so many bytes of settled versions. It
// returns how many of them are unused, and whether the replica has finished.
func (s *Replica) ContinueCheckpoint(bytes int) (left int, done bool) {
	if s.checkpointing {
		state := &wire.State{Horizon: s.store.Horizon}
		bytes = s.scanInto(state, s.checkpointAt, bytes, 0)
		if s.checkpointAt = state.Cursor; state.Cursor == 0 {
			state.Step, s.checkpointing = checkpointEnd, false
		}
		s.journal(state)
	}
	return bytes, !s.checkpointing
}
