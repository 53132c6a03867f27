package server

import "testing"

func TestOnlyAKeyWithNoHistoryIsUnused(t *testing.T) {
	c := start(t).dial()
	c.Expect("DEL deleted", ":0")
	c.Expect("SET written 455", "+OK")
	expectAfterToken(t, c, "WP.LOAD deleted new UNUSED REV 9", "*[_ _]")
	expectAfterToken(t, c, "WP.LOAD written new UNUSED REV 9", "*[$455 _]")

	c.Expect("WP.FILL fare 399 "+miss(t, c, "fare new UNUSED REV 2")+" PXAT 253402300799999 REV 2", "$")
	c.Expect("PEXPIRETIME fare", ":253402300799999")
	for _, options := range []string{"", " REV 1", " REV 2"} {
		expectAfterToken(t, c, "WP.LOAD fare new UNUSED"+options, "*[$399 _]")
	}
	c.Expect("WP.FILL fare 480 "+miss(t, c, "fare new UNUSED REV 3")+" REV 3", "$")
	c.Expect("GET fare", "$480")
}
