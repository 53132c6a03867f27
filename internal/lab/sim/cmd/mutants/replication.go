package main

const intake, commit, logs = "protocol/replica/intake.go", "protocol/replica/commit.go", "protocol/replica/log.go"

// replicationMutants are flaws in an entry's way from one log to the others.
var replicationMutants = []mutant{
	{"logKeepsBatch", logs, "{ return l.list(l.clone(e)) }", "{ return l.list(e) }"},
	{"chunkUsedTwice", logs, "*room = e[len(e):]", "*room = e[:0]"},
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
