package main

const oneSource, lateness = "protocol/replica/onesource.go", "protocol/replica/lateness.go"

// starvedMutants are flaws in how replicas go round one that is only late.
var starvedMutants = []mutant{
	{"neverSpared", oneSource, "o.outrunAt, o.lateTill = s.env.Mono, s.env.Mono", ""},
	{"sparedForEver", oneSource, "s.env.Mono-o.outrunAt < lasts && ", ""},
	{"sparedBesideTheDead", oneSource, " && o.offered-best < lead && s.env.Now-best < 2*staleAfter", ""},
	{"standsByAtOnce", oneSource, "min(o.lateTill, o.offeredAt)-o.lateSince >= standbyAfter", "true"},
	{"sparedStillSends", "protocol/replica/stream.go", "sub.standing || sub.spared", "sub.standing"},
	{"latenessUnseen", lateness, "l.oldest = max(l.oldest, age)", ""},
	{"pacesUnshared", "protocol/replica/inbound.go", "s.writes.notePaces(&m.Paces)", ""},
	{"pacedByTheSlower", "protocol/replica/neighbours.go", "s.hears(others[0]) && s.hears(others[1])", "true"},
}
