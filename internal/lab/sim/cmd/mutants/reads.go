package main

const (
	summary  = "protocol/usual/summary.go"
	entry    = "protocol/usual/entry.go"
	crowd    = "protocol/usual/crowd.go"
	glance   = "protocol/readrule/glance.go"
	spellOut = "protocol/gateway/spellout.go"
)

// readMutants are flaws in the short path of a read, and in the asks that reads of a hot key share.
var readMutants = []mutant{
	{"anyEra", summary, "t.Era != env.Era || ", ""},
	{"anyTimes", summary, "return short >= 0 && before == 0", "return before == 0"},
	{"ownWriteUnfolded", summary, "if t.Lists(hash) {", "if false {"},
	{"snapshotAtFloor", summary, "v.cut.Raise(s.Home, t.Cut[s.Home])", ""},
	{"snapshotAsEach", "protocol/gateway/usual.go", "c.Manner = usual.Snapshot", ""},
	{"plainAsRead", "protocol/gateway/usual.go", "c.Manner = usual.Fresh", ""},
	{"freshAlwaysAgrees", entry, "len(c.Keys) == 1 || c.until.Covers(&c.Past)", "true"},
	{"freshSpelledAgrees", "protocol/gateway/get.go", " || c.request.Verb == wire.Fresh && len(c.Keys) > 1", ""},
	{"pastDropped", entry, "c.Past.Merge(&m.Past)", ""},
	{"pastLeftOut", "protocol/usual/frame.go", "known.Covers(&m.Past)", "known.Max() >= m.Past.Max()"},
	{"marksIgnored", "protocol/usual/frame.go", " && len(m.Marks) == 0", ""},
	{"localPastDropped", "protocol/usual/reader.go", "t.Saw(past, now)", ""},
	{"spelledAtNewView", spellOut, "req.Cut, req.Now = c.View()", "g.pickView(&op.Token, req)"},
	{"spelledWithoutPast", spellOut, "= c.Past, c.Now, false", "= op.past, c.Now, false"},
	{"lateAnswerDropped", spellOut, "g.spelled[c.Number()], op.partPerKey = op.partID(0), true", "op.partPerKey = true"},
	{"joinsAfterLeaving", "protocol/usual/lane.go", "if l.crowds = l.crowds[:0]; len", "if len"},
	{"noWindow", "protocol/usual/lane.go", " && l.sent-l.answered < window }", " }"},
	{"crowdOfFirstView", crowd, "crowd.view.cut.Merge(&floor)", ""},
	{"crowdOfAnySnapshot", crowd, "other.view.cut == c.view.cut", "true"},
	{"crowdOfAnyManner", crowd, "other.Manner == manner && ", ""},
	{"crowdOutlivesValue", crowd, " && (v.Expires == 0 || v.Expires > c.view.now)", ""},
	{"crowdMissForLoad", crowd, " && (v.Found || c.Manner&Loads == 0)", ""},
	{"glanceBeyondWatermark", glance, " || !b.Watermark.Covers(&req.Cut)", ""},
	{"glanceBelowHorizon", glance, " || !req.Cut.Covers(&store.Horizon)", ""},
	{"glanceWithoutHorizon", glance, "reply.Past = store.Horizon", ""},
	{"glancePastEntries", "storage/mvcc/changes.go", "s.mayHaveEntries(hash) || ", ""},
	{"crowdNotJudged", "protocol/recovery/clearance.go", "least != 0 && least <=", "false && least <="},
}
