package main

const pool = "protocol/replica/pool.go"

// writeMutants are flaws in a hot key's pool, and in the short path of a write.
var writeMutants = []mutant{
	{"poolWithoutPast", pool, "w.past = past", "_ = past"},
	{"poolPastIgnored", "protocol/gateway/set.go", "c.Token.Saw(&c.past, 0)", ""},
	{"poolKeepsLowest", pool, "p.best.Write.Record.Version.Less(req.Write.Record.Version)", "req.Write.Record.Version.Less(p.best.Write.Record.Version)"},
	{"poolKeepsLast", pool, "p.best.Write.Record.Version.Less(req.Write.Record.Version)", "true"},
	{"poolAnswersEarly", pool, "\t\ts.acks.await(w, false)", "if w.past == nil { s.acks.await(w, false) } else { " +
		"r := s.newReply(w.id, wire.OK); r.Past, r.Safe, r.Replica = *past, s.journal.lastFrom, wire.NoLog; s.env.Out.Reply(w.node, r) }"},
	{"poolSharesValue", pool, "value := append(p.best.Write.Record.Value[:0], req.Write.Record.Value...)", "value := req.Write.Record.Value"},
	{"poolOfAnyWrite", pool, "w.Record.Flags == 0 && len(w.Record.History) == 0 &&", ""},
}
