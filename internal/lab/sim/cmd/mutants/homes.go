package main

const (
	homedKeys    = "protocol/topology/homed.go"
	homedCalls   = "protocol/gateway/homed.go"
	homedReplica = "protocol/replica/homed.go"
	fence        = "protocol/decider/fence.go"
	deletes      = "protocol/decider/deletes.go"
)

// homeMutants break the rule that a key is homed or free; see topology.Mode.
var homeMutants = []mutant{
	{"decideFreeKeys", homedKeys, "return rule.Mode == Homed\n\t}", "return true\n\t}"},
	{"homePins", homedKeys, " || keyspace.Reserved(key) {", " || false && keyspace.Reserved(key) {"},
	{"writeAnywhere", homedReplica, "return home == s.home && (", "return home != s.home || ("},
	{"writeBeforeRelease", homedReplica, "(moved == nil ||", "(true || moved == nil ||"},
	{"confirmBehindFence", homedReplica, "if s.env.Scopes.HasHomes() {", "if false {"},
	{"commitAnywhere", homedReplica, "return !s.takes(ch.Key) })", "return false })"},
	{"noFence", batch, " && rule.Fence > b.Fenced:", " && false:"},
	{"fenceWithoutPast", fence, "past := d.Env.Fence.Past", "var past stamp.Vector"},
	{"forgetFence", "protocol/wire/decision.go", "fenced := m.Fenced != 0", "fenced := false"},
	{"noAnnouncement", "protocol/gateway/faranswers.go", "op.Plain || op.far.homed && !op.is(ticketed)", "op.Kind == Decide && op.Plain"},
	{"missFreeKeys", homedCalls, "if !g.isHomedAbroad(key) || blind", "if g.isHomedAbroad(key) && blind"},
	{"missKeysJustHomed", homedCalls, "|| blind &&", "|| false && blind &&"},
	{"missOwnExpiry", "protocol/gateway/expire.go", "found.retimed == c.retiming.id:", "false:"},
	{"countByPeek", homedCalls, "return op.Kind == Del && op.Plain &&", "return false && op.Plain &&"},
	{"countOfATakenValue", deletes, " && !d.erasedAbove(cell.key, c.Saw, b)", ""},
	{"erasuresOfOneBatch", deletes, "return d.index.erasedAbove(hash, saw)", "return false"},
	{"decisionsEraseNothing", batch, "if cell.state.Found && !e.Next.Found {", "if false {"},
	{"countWithoutDeleting", deletes, "if found && !top.Less(version) {", "if false {"},
}
