package host

// A checkpoint needs room for the journal so far, for the state once more, and for what is
// written meanwhile. Fast writers could outrun it, so they share that last part as it goes on.

// leastRoom is the room that writers get, before and during a checkpoint, whatever the budget.
func leastRoom(stateBytes int64) int64 { return leastRoomBytes + stateBytes/leastRoomDivisor }

// nearsBudget reports whether a checkpoint must begin if it is to fit.
func nearsBudget(journalBytes, stateBytes, budget int64) bool {
	least := leastRoom(stateBytes)
	return journalBytes > stateBytes+least && journalBytes+stateBytes+2*least > budget
}

// checkpointPace gives writers a quarter of their room at once, and the rest step by step.
type checkpointPace struct {
	// written is the node's WrittenBytes at the start.
	written, room, steps int64
}

func newCheckpointPace(journalBytes, stateBytes, budget, written int64) checkpointPace {
	room := max(budget-journalBytes-stateBytes-overshootBytes, leastRoom(stateBytes))
	return checkpointPace{written, room, stateBytes/checkpointStepBytes + 1}
}

// mark returns how far WrittenBytes may go after a step.
func (p checkpointPace) mark(step int) int64 {
	return p.written + p.room/4 + p.room/4*3/max(p.steps, 1)*int64(step)
}

// pressed reports whether writers are near the mark, so that the checkpoint should not rest.
func (p checkpointPace) pressed(step int, written int64) bool { return p.mark(step)-written < p.room/8 }
