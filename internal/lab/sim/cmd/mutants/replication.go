package main

const intake, commit, chunks = "protocol/replica/intake.go", "protocol/replica/commit.go", "protocol/replica/chunks.go"

// replicationMutants are flaws in an entry's way from one log to the others.
var replicationMutants = []mutant{
	{"logKeepsBatch", intake, "l.put(s.origins[r].clone(e))", "l.put(e)"},
	{"chunkUsedTwice", chunks, "*room = e[len(e):]", "*room = e[:0]"},
	{"storedWithoutLate", intake, "e.SetSafe(max(e.From(), late))", "e.SetSafe(e.From())"},
	{"committedWithoutLate", commit, "e.SetSafe(max(e.From(), late))", "e.SetSafe(e.From())"},
	{"journalledUnstamped", intake, "s.journal.note(s.journal.logRecord(r, j, logged))", "s.journal.note(s.journal.logRecord(r, j, *run))"},
	{"takenOverAGap", intake, "if run.Prev > l.firm {", "if false {"},
	{"plainWithoutDeps", intake, "e.Deps(&deps)", ""},
	{"plainNeverSpills", intake, "case r == s.home, s.env.Scratch == nil:", "case true:"},
	{"everyEntryPlain", intake, "!e.Plain() || ", ""},
	{"standInUnwatched", "protocol/replica/standin.go", "s.group.watch(e)", ""},
	{"unsettledPassed", intake, "!s.store.Passed(logged)", "false"},
	{"repairResends", "protocol/replica/sentonce.go", "sub.sent = s.ended[i].sent", ""},
	{"repairHidesAGap", "protocol/replica/stream.go", " || sub.unchecked {", " {"},
}
