package main

const handover = "protocol/gateway/handover.go"

// lockMutants let a lock arrive ahead of what it guards.
var lockMutants = []mutant{
	{"releaseWithoutPoll", handover, "op.Token.Saw(&past, 0)", "_ = past"},
	{"deleteWithoutPoll", handover, " && !op.deletes() ||", " ||"},
	{"retimeWithoutPoll", handover, "op.Plain && g.isHomedAbroad(op.Keys[0])", "false"},
	{"grantUnspread", handover, "g.handovers.shown.Covers(&past) {", "true {"},
	{"pollAnnouncesNothing", "protocol/node/gathering.go", "announced.Merge(&n.env.Askers[i].Announced)", "_ = i"},
}

// eachRegionMutants break the prefixes that each region keeps for itself.
var eachRegionMutants = []mutant{
	{"shareOneRegion", "protocol/topology/eachregion.go", "bound.own = 1 << r", "bound.own = 1"},
	{"replayUnbound", "protocol/node/journal.go", "m.Table.In(n.home)", "m.Table"},
	{"pollForOwnKeys", handover, " && !table.InEachRegion(key)", ""},
}

const (
	several  = "protocol/decider/several.go"
	together = "protocol/readrule/together.go"
)

// severalMutants break decisions on several keys.
var severalMutants = []mutant{
	{"showApart", batch, "if several {", "if false {"},
	{"showWithoutReceipts", together, "case published:", "case published, true:"},
	{"forgetReceipts", together, "rd.showEntry(e)\n", "\n"},
	{"ignoreOthersMarks", batch, "cell.marked && (", "cell.marked && bytes.Equal(key, c.key()) && ("},
	{"ignoreLaterWatches", several, "d.holds(w, cell, b) && hold", "(w.Key != nil || d.holds(w, cell, b)) && hold"},
	{"keepHalfARun", batch, "; d.running.stopped {", "; false {"},
}
