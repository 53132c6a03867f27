package main

const oneSource, lateness = "protocol/replica/onesource.go", "protocol/replica/lateness.go"

// starvedMutants are flaws in how replicas go round one that is only late.
var starvedMutants = []mutant{
	{"neverSpared", oneSource, "o.outrunAt, o.lateTill = mono, mono", ""},
	{"sparedForEver", oneSource, "mono-o.outrunAt < lasts", "lasts > 0"},
	{"sparedBesideTheDead", oneSource, "o.offered-best < mayTrail && s.env.Now-best < 2*staleAfter", "mayTrail > 0"},
	{"standsByAtOnce", oneSource, "min(o.lateTill, o.offeredAt)-o.lateSince >= patience", "patience > 0"},
	{"detourBesidePeers", oneSource, "s.bestThird(r, best+lead)", "s.bestThird(r, best)"},
	{"noDetourForASlowLink", oneSource, "s.bestThird(r, best+lead)", "s.bestThird(r, stamp.Never)"},
	{"asksForWhatIsOutOfStep", "protocol/replica/repair.go", "best <= mine+patience:", "best <= mine:"},
	{"sparedStillSends", "protocol/replica/stream.go", "sub.standing || sub.spared", "sub.standing"},
	{"latenessUnseen", lateness, "l.oldest = max(l.oldest, age)", ""},
	{"pacesUnshared", "protocol/replica/inbound.go", "s.writes.notePaces(&m.Paces)", ""},
	{"pacedByTheSlower", "protocol/replica/neighbours.go", "s.hears(others[0]) && s.hears(others[1])", "true"},
}
