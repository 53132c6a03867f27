package main

const handover = "protocol/gateway/handover.go"

// lockMutants let a lock arrive ahead of what it guards.
var lockMutants = []mutant{
	{"releaseWithoutPoll", handover, "op.Token.Saw(&past, 0)", "_ = past"},
	{"deleteWithoutPoll", handover, " && !op.deletes() ||", " ||"},
	{"grantUnspread", handover, "g.handovers.shown.Covers(&past) {", "true {"},
	{"pollAnnouncesNothing", "protocol/node/gathering.go", "announced.Merge(&n.env.Askers[i].Announced)", "_ = i"},
}
