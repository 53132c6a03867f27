package upgrade

import "strings"

// kindsName is that of the fixtures whose story has only the kinds of record that read-through calls tell apart.
const kindsName = "kinds"

func (s *story) tellKinds(release string) {
	s.connect()
	s.writeRowsAndValues("checkpoint", release)
	s.forceCheckpoint()
	s.writeRowsAndValues("tail", release)
}

func (s *story) writeRowsAndValues(phase, release string) {
	e, w := s.east, s.west
	kind := func(name string, row rowState, write func(key string) (token string)) {
		s.eachKey(phase+":"+name, func(key string) { s.expectRow(key, "399", row, write(key)) })
	}
	hint := func(c conn, key, token string) string { return set(c, key, "399", token, "REV", "1") }
	delRow := func(key string) string { return string(w.do("WP.DEL", key, "new", "ID", "*", "REV", "2").Text) }

	kind("row", served, func(key string) string { return fill(e, key, "399", delRow(key), "REV", "2") })
	kind("set", served, func(key string) string { return set(e, key, "399", "new") })
	kind("set-after-hint", served, func(key string) string { return set(e, key, "399", hint(w, key, "new")) })
	kind("hint", hinted, func(key string) string { return hint(e, key, "new") })
	kind("hint-after-set", hinted, func(key string) string { return hint(e, key, set(w, key, "455", "new")) })
	kind("late-hint", hinted, func(key string) string { return hint(e, key, fill(w, key, "455", delRow(key), "REV", "2")) })
	kind("retimed-hint", hinted, func(key string) string {
		hint(e, key, "new")
		e.do("EXPIRE", key, century)
		return string(e.do("WP.GET", key, "new").Elems[0].Text)
	})
	if !decides(release) {
		return
	}
	decide := func(key, token, command string) string {
		return string(e.do(append([]string{"WP.DO", key, token, "ID", "*"}, strings.Fields(command)...)...).Elems[0].Text)
	}
	kind("counter", served, func(key string) string { return decide(key, fill(e, key, "398", "new"), "INCR") })
	kind("hold", served, func(key string) string { return decide(key, "new", "SET 399 NX") })
	touched := served
	if release == fifthRelease {
		touched = decidedHint
	}
	kind("touched-row", touched, func(key string) string { return decide(key, fill(e, key, "399", "new"), "EXPIRE "+century) })
}
