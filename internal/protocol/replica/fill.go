package replica

import (
	"bytes"
	"iter"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// spoilt is a fill that the replica found to be unsafe while out of office.
type spoilt struct {
	key     []byte
	version stamp.Version
	entry   *mvcc.Entry
}

// withdrawSpoilt withdraws the fills that e spoils, now or on taking office.
func (s *Replica) withdrawSpoilt(e *mvcc.Entry) {
	for fill, entry := range s.store.Spoilt(e) {
		s.withdrawSoon(e.Key, fill.Version, entry)
	}
}

// takeLoser is withdrawSpoilt for writes that a copy brings only word of.
func (s *Replica) takeLoser(loser *mvcc.Loser) {
	for fill, entry := range s.store.TakeLoser(loser, &s.watermark) {
		s.withdrawSoon(slices.Clone(loser.Key), fill, entry)
	}
}

// stampBounds yields each record of a copy with a time that covers its stamp, if
// region r wrote it. The source's horizon alone would spoil fills that missed nothing.
// A write was stamped soon after its version's time, unless it is among the losers,
// which come in the records' order, or is so old that the source has forgotten.
func (s *Replica) stampBounds(m *wire.State, r stamp.Region) iter.Seq2[*wire.KeyRecord, stamp.Time] {
	return func(yield func(*wire.KeyRecord, stamp.Time) bool) {
		losers, forgotten := m.Losers, s.env.Now-s.losersLife()
		for i := range m.Records {
			record := &m.Records[i]
			bound := max(record.Version.Time+mvcc.PromptWithin, forgotten)
			if len(losers) > 0 && bytes.Equal(losers[0].Key, record.Key) {
				bound, losers = max(bound, losers[0].Stamps[r]), losers[1:]
			}
			if !yield(record, min(bound, m.Horizon[r])) {
				return
			}
		}
	}
}

// losersLife is the least time for which a store remembers a loser.
func (s *Replica) losersLife() stamp.Time { return s.env.Tuning.Grace + stamp.Second }

func (s *Replica) withdrawSoon(key []byte, fill stamp.Version, e *mvcc.Entry) {
	if s.phase == wire.Active {
		s.withdraw(key, fill, e)
	} else {
		s.spoilt = append(s.spoilt, spoilt{key, fill, e})
	}
}

// catchUpWithdrawals makes the withdrawals that the replica could not make before.
func (s *Replica) catchUpWithdrawals() {
	for _, fill := range s.spoilt {
		if !s.store.Holds(fill.key, fill.version.Next()) {
			s.withdraw(fill.key, fill.version, fill.entry)
		}
	}
	s.spoilt = nil
	// A copy or a checkpoint brings settled fills after the writes that spoil them.
	for _, e := range slices.Collect(s.store.Unsettled()) {
		s.withdrawSpoilt(e)
	}
}

// withdraw deletes a fill that missed a write, by the next version. That hides
// what the fill's miss saw erased, and so has the same dependencies. The fill's
// entry is nil if it has settled.
func (s *Replica) withdraw(key []byte, fill stamp.Version, e *mvcc.Entry) *mvcc.Entry {
	if withdrawal := s.standInFor(key, fill.Next()); withdrawal != nil {
		return withdrawal
	}
	deps := s.store.Horizon
	if e != nil {
		deps = e.Deps
	}
	return s.standIn(key, mvcc.Record{Version: fill.Next(), Flags: mvcc.Dead | mvcc.Withdrawal}, deps, nil)
}
