package main

const (
	answers   = "protocol/decider/answers.go"
	batch     = "protocol/decider/batch.go"
	cell      = "protocol/decider/cell.go"
	decider   = "protocol/decider/decider.go"
	place     = "protocol/decider/place.go"
	inOrder   = "protocol/replica/inorder.go"
	homes     = "protocol/decider/homes.go"
	turn      = "protocol/decider/turn.go"
	replica   = "protocol/replica/decisions.go"
	decided   = "storage/mvcc/decided.go"
	crossings = "storage/mvcc/crossings.go"
	logsAll   = "d.Replica.Log(b.Results[i].Key, b.Results[i].Record, b.Past)"
	collects  = "return s.group.collected"
)

// mutants are in the order of the invariants in package decider.
var mutants = []mutant{
	{"noCheck", decider, "(t.ballot.Less(claim) ||", "(t.stage != proposing && t.ballot.Less(claim) ||"},
	{"commitForCollect", replica, collects, "return s.own().firm"},
	{"claimUncollected", decider, "Collected() < t.position", "Collected() < t.position && t.stage != claiming"},
	{"publishEarly", turn, "t.proposals++", "t.proposals++; for i := range b.Results {" + logsAll + "}"},

	{"noAdopt", turn, "t.last, t.estate.shown = last, shown", "last.Open, last.Results = false, nil; t.last, t.estate.shown = last, shown"},
	{"adoptWithoutProposing", turn, "d.propose(&batch{Proposal: last})\n\t\tt.adopted = true", "t.adopted = true; d.publish(); d.propose(d.evaluate())"},

	{"closeFirst", decider, "d.publish()", "t.proposals++; " +
		"closed := d.Replica.Highest(d.claimKey); closed.Version, closed.History = t.ballot.Plus(t.proposals), nil; " +
		"d.log(d.proposalKey, closed, &wire.Proposal{Succession: t.last.Succession}, stamp.Vector{}); d.publish()"},
	{"receiptsFirst", turn, logsAll, "defer " + logsAll},
	{"noOverlay", cell, "own != nil && mvcc.Beats", "false && mvcc.Beats"},

	{"answerAlone", batch, "; c.writes && !d.addReceipt(", "; changed && !d.addReceipt("},
	{"shortReceipts", decider, "d.Env.Now-d.Env.Tuning.Grace,", "d.Env.Now-d.Env.Tuning.Grace/8,"},
	{"noAgeLimit", batch, "max(b.Time-d.Env.Tuning.Grace, title.firstID)", "title.firstID"},
	{"answerInsecure", replica, "if s.exposure.secure(shown) {", "if true {"},

	{"ignoreToken", batch, "!d.Replica.Reflects(&d.reflected)", "false"},
	{"noDeps", turn, logsAll, "d.Replica.Log(b.Results[i].Key, b.Results[i].Record, stamp.Vector{})"},
	{"tokenWithoutResult", answers, "reply.Past, reply.Now = past, now", "reply.Past, reply.Now = c.past, now"},

	{"timeGoesBack", batch, "max(b.Time, d.Replica.Clock())", "d.Env.Now"},
	{"pastGoesBack", turn, "!d.Replica.Reflects(&past) ||", ""},
	{"noClockWait", batch, "; ahead > 0 &&", "; false &&"},

	{"freshVersion", place, "lift := b.Since - grace + 1", "lift := b.Time"},
	{"highLift", place, "lift := b.Since - grace + 1", "lift := b.Since - grace/2"},
	{"noCrossings", "protocol/replica/crossing.go", "|| !s.started ||", "|| true ||"},
	{"reviveOverWrite", crossings, "k.Limit = write", "_ = write"},
	{"deleteOverCreation", crossings, "r.Expires < DatesOf(result).Created.Time", "false"},
	{"creationOverDelete", crossings, "r.Expires < DatesOf(result).Created.Time", "DatesOf(result).Created.Time != 0"},
	{"showOverruled", "protocol/replica/crossing.go", "if s.crossings.Any() {\n\t\treturn", "if false {\n\t\treturn"},
	{"forgetCrossings", "protocol/replica/replay.go", "s.crossings.Redo(s.store, &m.CrossingChange)", ""},
	{"ackLapsed", "protocol/gateway/superseded.go", "w.past.Max()-g.env.Tuning.Grace >= w.version.Time", "false"},
	{"noResend", "protocol/gateway/resend.go", "if !found || op.since", "if true || op.since"},
	{"runGivenUp", batch, "if c.undoesLaterWrite(cell, b.Time) {", "if false {"},
	{"readUnconfirmed", "protocol/replica/commit.go", "if decider.IsReceipts(e.Key) {", "if false && decider.IsReceipts(e.Key) {"},
	{"noDates", place, "; last.Less(date) {", "; false {"},
	{"noReport", inOrder, "case !unsure || !s.current:", "case true || unsure:"},
	{"takeOutdated", inOrder, "if backdated && s.current {", "if false {"},
	{"noJump", decided, "v := base.Version.Plus(firstDecidedStep)", "v := base.Version.Plus(1)"},
	{"noLift", place, "lift := b.Since - grace + 1", "lift := stamp.Time(0)"},
	{"liftOverMarks", place, "if len(marks) > 0 {", "if false {"},

	{"blindExpire", "protocol/gateway/expire.go", "case found.Type != table.String && c.retiming", "case found.Type == table.Types && c.retiming"},
	{"fillOverDecided", decided, "return MissOfDecided", "return r.Version"},
	{"evictDecided", "storage/mvcc/evict.go", "Decided(&r) ||", ""},
	{"noTombstone", batch, "; c.unsure {", "; false {"},
	{"deleteNothing", batch, "!e.Changed && e.Deleted", "false"},
	{"noPurgeHold", replica, "stable = min(stable, last.Since)", ""},

	{"ignoreMarks", batch, "cell.marked && (!c.MarksResolved || !looked)", "false"},
	{"runLate", "protocol/decider/call.go", "now > c.Until", "now > c.Until+stamp.Second"},
	{"noRelease", homes, "if since == 0 || r == d.home {", "if true {"},
	{"noOldReceipts", homes, " || !d.catchUp(r, &last.Succession, holdsAll)", ""},
	{"oldEpoch", batch, "epoch < b.Epoch", "false"},
	{"noHalt", replica, "return max(s.gate.Loss(s.home).At, s.HiddenBelow())", "return 0"},
	{"oldIDAfterLoss", batch, ", title.firstID)", ")"},
	{"earlyHeir", homes, " || !d.Replica.HoldsAll(r)", ""},
}
