package sim

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// Which decisions a loss may undo.

// firstHome has a bit for the region in which keys are decided until an operator moves them.
const firstHome = 1

// mayLoseUnnoticed reports whether answered decisions of a key may have been undone by now, with later ones
// made before an operator has waited for their holds to end. That takes a loss of its shard in one of its
// homes, or that the shard has dropped its values at the operator's word.
func (w *world) mayLoseUnnoticed(key []byte) bool {
	lost, shard := w.lostRegion, keyspace.ShardOf(key, w.shards)
	for r, shards := range w.doomedIn {
		lost |= uint8(shards>>shard&1) << r
	}
	atRisk := lost&(firstHome|w.homes[string(key)]) != 0 || w.dropped>>shard&1 != 0
	return atRisk && (w.rollsBack || w.eager || w.reckless)
}

// noteDrops notes the shards that have acted on the operator's acceptance of a lost region.
func (w *world) noteDrops() {
	if w.lostRegion == 0 || w.dropped == w.accepted {
		return
	}
	for _, m := range w.machines {
		if m.node == nil {
			continue
		}
		for _, s := range m.node.Status().Replicas {
			if slices.ContainsFunc(s.Losses, func(l recovery.Loss) bool { return l.DroppedAt != 0 }) {
				w.dropped |= w.accepted & (1 << (int(s.Shard) % w.shards))
			}
		}
	}
}

// keepSoundHistories sets aside what was answered before such a loss, so that it can still be judged.
func (w *world) keepSoundHistories() {
	w.noteDrops()
	for _, k := range w.mixed {
		if k.sound != nil || !w.mayLoseUnnoticed(k.name) {
			continue
		}
		k.sound = new(*k)
		k.sound.Calls, k.sound.notes = slices.Clone(k.Calls), slices.Clone(k.notes)
		for i, call := range k.Calls {
			k.sound.Calls[i] = new(*call)
		}
	}
}
