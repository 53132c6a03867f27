package wal

import (
	"errors"
	"strings"
)

// Recovery says what Open found.
type Recovery struct {
	// Empty: there is no sign that the directory ever held a batch. It may have
	// been wiped, so an Empty journal is never Whole.
	Empty bool
	// Whole: every batch whose Append returned, and that was not dropped, has
	// been replayed. While SetAlwaysSynced was on, it is every synced batch.
	Whole bool
	// Damaged: batches that had been synced may be gone, so the replay may have
	// stopped partway through the copy that a compaction made. A journal that
	// is neither Whole nor Damaged is just as it was at some earlier moment.
	Damaged bool
	// Copied: the files are copies, and no batch has been added to them. The originals
	// may have gone on, so Whole then speaks only of the time until the copy was made.
	Copied bool
	// Problem is for the operator. It is set whenever the journal is neither
	// Whole nor Empty, and also when a harmless torn tail was cut off.
	Problem string
}

// Current reports whether Open found the journal Whole, and in the very files that were last
// written in this boot and on this mount. Any other journal may be a snapshot of its volume.
func (j *Journal) Current() bool { return j.proved }

// endsAsWitnessed allows for a process that died after writing a batch, and before telling the witness.
func (s *survey) endsAsWitnessed(t testimony) bool {
	batches, reached := s.found[t.appended]
	return reached && s.end.Batches-batches <= 1
}

// verdict weighs a finished survey against the witness.
func (s *survey) verdict(t testimony) Recovery {
	m := s.manifest
	clean := m.Clean && s.end.Batches == m.Synced
	synced := m.AlwaysSynced && !m.Clean
	reached := func(chain uint64) bool { _, ok := s.found[chain]; return ok }
	behind := t.appended != noChain && !reached(t.appended) && (!synced || !reached(t.synced))
	witnessed := s.endsAsWitnessed(t)
	failed := m.Failed || t.appended == failedChain
	standing := s.manifestErr == nil && m.LossAt == s.end.Chain

	r := Recovery{Copied: s.end.Batches > 0 && (t.foreign || t.copiedAt == s.end.Chain)}
	var problems []string
	if s.ending != intact {
		problems = append(problems, s.why)
	}
	// Bad bytes after a proven end cannot have been a batch that anyone needs.
	proven := (clean || witnessed) && s.end.Batches >= m.Synced && s.last() >= m.Last
	r.Damaged = s.ending == damaged && !proven || standing && m.LossDamaged
	switch {
	case errors.Is(s.manifestErr, errBadEnvelope):
		r.Damaged, problems = true, append(problems, s.manifestErr.Error())
	case s.end.Batches == 0 && !r.Damaged && !failed && !behind && (!standing || m.LossEmpty):
		r.Empty = true
	case s.manifestErr != nil:
		r.Damaged, problems = true, append(problems, manifestName+" is missing or empty")
	case failed:
		problems = append(problems, "the last run stopped writing after a disk error")
	case standing:
		problems = append(problems, "it was found incomplete at the last start, and nothing has been added since")
	case r.Damaged:
		problems = append(problems, "nothing after that point was replayed")
	case behind:
		problems = append(problems, "it ends earlier than it did when last in use, so it is an old copy or the disk lost writes")
	case clean || witnessed || synced:
		r.Whole = true
	default:
		problems = append(problems, "it was not closed, and since then the machine has restarted, its volume was mounted again or it was copied, so its last writes may be missing")
	}
	r.Problem = strings.Join(problems, "; ")
	return r
}
