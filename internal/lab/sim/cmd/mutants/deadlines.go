package main

const givenUp = "protocol/gateway/givenup.go"

// deadlineMutants are flaws in the rules for a write that was given up.
var deadlineMutants = []mutant{
	{"dueIgnoredAtEntry", givenUp, "op.Due != 0 && g.env.Now > op.Due", "false"},
	{"dueIgnoredAtHome", "protocol/gateway/deciders.go", "cmp.Or(op.Due, stamp.Never)", "cmp.Or(stamp.Never)"},
	{"dueIgnoredAtReplica", "protocol/replica/inorder.go", "until != 0 && s.env.Now > until", "false"},
	{"dueLeftOffShortPath", entryNode, "m.Until = op.Due", "m.Until = 0"},
	{"dueLeftOffLongPath", "protocol/gateway/write.go", "g.resentAt(w.Op), w.Due", "g.resentAt(w.Op), 0"},
	{"unansweredIgnored", givenUp, "!waits || op.Token.Unanswered.Count == 0", "!waits || true"},
	{"unansweredDropped", "protocol/gateway/admission.go", "until <= g.env.Now || ", "until > 0 || "},
}
