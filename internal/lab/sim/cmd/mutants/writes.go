package main

const (
	pool        = "protocol/replica/pool.go"
	entryNode   = "protocol/gateway/usualwrite.go"
	coordinator = "protocol/replica/usualwrite.go"
	voucher     = "protocol/replica/vouch.go"
)

// writeMutants are flaws in a hot key's pool, and in the short path of a write.
var writeMutants = []mutant{
	{"poolWithoutPast", pool, "w.past = past", "_ = past"},
	{"poolPastIgnored", "protocol/gateway/set.go", "c.Token.Saw(&c.past, 0)", ""},
	{"poolKeepsLowest", pool, "p.best.Write.Record.Version.Less(req.Write.Record.Version)", "req.Write.Record.Version.Less(p.best.Write.Record.Version)"},
	{"poolKeepsLast", pool, "p.best.Write.Record.Version.Less(req.Write.Record.Version)", "true"},
	{"poolAnswersEarly", pool, "\t\ts.acks.await(w, false)", "if w.past == nil { s.acks.await(w, false) } else { " +
		"r := s.newReply(w.id, wire.OK); r.Past, r.Safe, r.Replica = *past, s.journal.lastFrom, wire.NoLog; s.env.Out.Reply(w.node, r) }"},
	{"poolAnswersAtCommit", "protocol/replica/acks.go", "!syncs.Done(a.sync) {", "!syncs.Done(a.sync) && a.past == nil {"},
	{"poolSharesValue", pool, "append(p.value[:0], req.Write.Record.Value...)", "req.Write.Record.Value"},
	{"poolOfAnyWrite", pool, "w.Record.Flags == 0 && len(w.Record.History) == 0 &&", ""},

	{"writeBelowToken", entryNode, "op.versionAbove(t.Now)", "op.ID"},
	{"writeWithoutRecent", entryNode, "t.Past(), t.Era", "t.Cut, t.Era"},
	{"writeUnlisted", entryNode, "t.Wrote(token.Write{Safe: m.Safe, Tag: w.tag, Region: g.home, Replica: m.Replica})", "t.Now = max(t.Now, m.Safe)"},
	{"writeWithoutVersion", entryNode, "t.Saw(&m.Past, op.version.Time)", "t.Saw(&m.Past, 0)"},
	{"writeWithoutWinner", entryNode, "t.Saw(&m.Past, op.version.Time)", "t.Now = max(t.Now, op.version.Time)"},
	{"writeUnmixed", entryNode, "g.mixPrefixes(op)", ""},
	{"writeOfAnyToken", entryNode, "!g.summary.Admits(t)", "!g.summary.Admits(t) && g.Admit(t) != nil"},
	{"writeOfAnyID", entryNode, " || !g.isTimely(op)", ""},
	{"ttlFromVersion", entryNode, "m.Expires = cmp.Or(op.ID.Time, op.version.Time) + op.TTL", "m.Expires = cmp.Or(op.version.Time) + op.TTL"},
	{"chosenBelowToken", entryNode, "max(t.Now+token.AboveToken, g.env.Now)", "g.env.Now"},
	{"chosenWhenLate", entryNode, "!g.late(op) && ", ""},
	{"chosenUnguarded", entryNode, " && !g.needsGuard(op)", ""},
	{"chosenAfterAPause", entryNode, " && !g.pauses.since(op)", ""},
	{"firstCopyForgotten", entryNode, "shard: w.shard, out: 1,", "shard: w.shard,"},
	{"anyAckOfTheSlot", entryNode, "sent[slot].id == id &&", ""},
	{"neverSwept", "protocol/gateway/forward.go", "g.sweepUsualWrites(late, prompt)", ""},
	{"loggedWhenBehind", coordinator, "s.current && ", ""},
	{"loggedAfterALoss", coordinator, "verdict != recovery.Serve", "verdict > recovery.Lost"},
	{"loggedWhenOld", coordinator, "s.env.Now-born > givenUpAfter || ", ""},
	{"loggedWhenBuried", coordinator, " || born <= s.store.DerivedUpTo()", ""},
	{"loggedAnywhere", coordinator, " || !s.env.Scopes.WritesAsUsual(m.Key, s.regions)", ""},
	{"loggedWhenFull", coordinator, " && s.env.admits(s.room.headroom)", ""},

	{"oneVouchIsEnough", entryNode, "bits.OnesCount8(w.vouched) == topology.Replicas-1", "bits.OnesCount8(w.vouched) > 0"},
	{"vouchedWhenLate", voucher, " && e.From() > s.closed", ""},
	{"vouchedUnstored", voucher, " && e.Seq() <= stored", " && stored >= before"},
	{"vouchedWhenBarred", voucher, " || s.barInForce() != 0", ""},
	{"vouchedForAnother", voucher, "int(w.seq - run.Prev - 1)", "0"},
}
