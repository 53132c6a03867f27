package mvcc

import (
	"iter"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The writes of a queue's message have versions that differ only in a step and a hash of
// their content; see package node. For a minute, a key remembers the earlier steps that its write
// replaced. That tells a redelivery of one from another message's write with the same ID.

// The parts of such a version's Rand.
const (
	ContentBits = 35
	StepShift   = 47
	StepBits    = 10

	ContentMask = 1<<ContentBits - 1
	// DeleteBit is set in the content of a delete whose copies differ in the rest of it.
	DeleteBit = 1 << (ContentBits - 1)

	stepMask = (1<<StepBits - 1) << StepShift
)

// maxSteps bounds how many a key remembers.
const maxSteps = 32

// OfOneMessage reports whether two versions differ in no more than step and content.
func OfOneMessage(a, b stamp.Version) bool {
	return a.Time == b.Time && (a.Rand^b.Rand)&^(stepMask|ContentMask) == 0
}

// OfLaterStep reports whether they are of one message, and the first has the higher step.
func OfLaterStep(later, earlier stamp.Version) bool {
	return OfOneMessage(later, earlier) && later.Rand&stepMask > earlier.Rand&stepMask
}

// stepsBelow returns the earlier steps of the higher of two histories' writes, in order.
func stepsBelow(h, o *history) (steps []uint64) {
	top := h.write
	if top.Less(o.write) {
		top = o.write
	}
	for _, each := range [...]*history{h, o} {
		if !OfOneMessage(top, each.write) {
			continue
		}
		steps = append(steps, each.steps...)
		if OfLaterStep(top, each.write) {
			steps = append(steps, each.write.Rand)
		}
	}
	slices.Sort(steps)
	steps = slices.Compact(steps)
	return steps[:min(len(steps), maxSteps)]
}

// Replaces reports whether a key's version is a later step of a message, and the key is known to
// have had this earlier one. A step with no content stands for any copy of a delete. It may read the disk.
func (s *Store) Replaces(hash uint64, key []byte, version, step stamp.Version) bool {
	if !OfLaterStep(version, step) {
		return false
	}
	is := func(rand uint64) bool {
		return rand == step.Rand || step.Rand&ContentMask == 0 && rand&^(DeleteBit-1) == step.Rand|DeleteBit
	}
	for h := range s.writesAt(hash, key, step.Time) {
		if is(h.write.Rand) || slices.ContainsFunc(h.steps, is) {
			return true
		}
	}
	return false
}

// BeforeFills returns the version of the write from which fills have climbed to one that a miss
// saw, if that write is known, of the time of least, and no lower. Otherwise it returns missed.
// It may read the disk.
func (s *Store) BeforeFills(hash uint64, key []byte, missed, least stamp.Version) stamp.Version {
	if missed.Time != least.Time || missed == least {
		return missed
	}
	var last stamp.Version
	for h := range s.writesAt(hash, key, missed.Time) {
		if last.Less(h.write) {
			last = h.write
		}
	}
	if last.Less(least) || missed.Less(last) || last.Rand>>StepShift != missed.Rand>>StepShift {
		return missed
	}
	return last
}

// writesAt yields those of a key's histories whose highest write has a version of a time.
func (s *Store) writesAt(hash uint64, key []byte, at stamp.Time) iter.Seq[*history] {
	return func(yield func(*history) bool) {
		offer := func(h *history) bool { return h.write.Time != at || yield(h) }
		for _, list := range s.chains.get(hash).lists() {
			for _, l := range list.links {
				if l.entry.Version.Time == at && string(l.entry.Key) == string(key) && !offer(l.entry.history()) {
					return
				}
			}
		}
		if settled, _ := s.settled.Get(hash, key); offer(historyOf(&settled)) {
			archived := s.archived(hash, key, always)
			offer(historyOf(&archived))
		}
	}
}
