package server

import "testing"

func TestADisputedValueIsExportedAsSuch(t *testing.T) {
	c := start(t).dial()
	token := c.Do("WP.SET", "fare", "399", "new", "REV", "2", "ID", "*").Text
	c.Expect("WP.DUMP fare", "*[:-1 $399]")
	c.Do("WP.SET", "fare", "480", string(token), "REV", "1", "ID", "*")
	c.Expect("GET fare", "$480")
	c.Expect("WP.EXPORT fare", "*[:-1 :1 $480]")
}

func TestRetainTakesOnlyStandby(t *testing.T) {
	c := start(t).dial()
	c.Expect("WP.RETAIN standby", "+OK")
	c.Expect("WP.RETAIN long", "-ERR")
}
