package main

const handover = "protocol/gateway/handover.go"

// lockMutants let a lock arrive ahead of what it guards.
var lockMutants = []mutant{
	{"releaseWithoutPoll", handover, "op.Token.Saw(&past, 0)", "_ = past"},
	{"deleteWithoutPoll", handover, " && !op.deletes() ||", " ||"},
	{"grantUnspread", handover, "g.handovers.shown.Covers(&past) {", "true {"},
	{"pollAnnouncesNothing", "protocol/node/gathering.go", "announced.Merge(&n.env.Askers[i].Announced)", "_ = i"},
}

// eachRegionMutants break the prefixes that each region keeps for itself.
var eachRegionMutants = []mutant{
	{"shareOneRegion", "protocol/topology/eachregion.go", "bound.own = 1 << r", "bound.own = 1"},
	{"replayUnbound", "protocol/node/journal.go", "m.Table.In(n.home)", "m.Table"},
	{"pollForOwnKeys", handover, " && !table.InEachRegion(key)", ""},
}
