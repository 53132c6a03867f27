package main

const (
	calendar  = "storage/mvcc/calendar.go"
	plain     = "storage/mvcc/plain.go"
	settle    = "storage/mvcc/settle.go"
	shortcuts = "storage/mvcc/shortcuts.go"
)

// storeMutants are flaws in the store's short path. The simulator first runs without the store's own
// checks, to show which its oracle catches by what clients see. The store's tests come last.
var storeMutants = []mutant{
	{"showBeforeItsPast", plain, "(r.within(&v.At) || v.Fresh", "(true || v.Fresh"},
	{"showBeforeItsStamp", plain, "r.From() <= v.At[r.Origin()] && ", ""},
	{"showLastToCome", plain, "Beats(&offer, &top) &&", "(Beats(&offer, &top) || Beats(&offer, settled)) &&"},
	{"hideFreshWrite", plain, "v.Fresh && r.Homebound()", "false && r.Homebound()"},
	{"fillIgnoresPlains", plain, "!plain || settled.Flags == Filled", "!plain"},
	{"plainBesideChain", plain, " || s.chains.mayHave(hash) || ", " || "},
	{"chainBesidePlains", "storage/mvcc/store.go", "\ts.promote(e.Hash)\n", ""},
	{"takeWithoutRecall", plain, "!s.archive.Empty() && r.Plain()", "false"},
	{"snapshotLastsTooLong", plain, "until[origin] = min(until[origin], r.From()-1)", ""},
	{"settleBeforeItsPast", settle, "held && !r.within(&s.Horizon)", "false"},
	{"keepStalePlan", settle, "l.Version() != p.old.Version || ", ""},
	{"overwriteHigher", shortcuts, " || !old.Version.Less(write.Version)", ""},
	{"forgetLosersDot", shortcuts, "all.addLower(write.Version, &dot)", "_ = dot"},
	{"forgetBeatenDots", shortcuts, "\tw.prior(old.Version, &prior)\n\tw.dots(itemBeaten, &beaten)\n", ""},
	{"forgetAnEighth", calendar, "c.eighths[i] |= eighth", "c.eighths[i] = eighth"},
	{"splitWrongEighths", calendar, "c.eighths[i/2]>>(i%2*4)", "c.eighths[i/2]"},
	{"joinHalfTheEighths", calendar, "\tb |= b >> 1\n", ""},
}
