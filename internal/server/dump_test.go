package server

import (
	"strings"
	"testing"
)

func TestADisputedValueIsExportedAndImportedAsSuch(t *testing.T) {
	c := start(t).dial()
	token := c.Do("WP.SET", "fare", "399", "new", "ID", "*").Text
	c.Expect("WP.EXPORT fare absent", "*[:-1 :-2 :0 :0 $399 _]")
	c.Do("WP.SET", "fare", "480", string(token), "REV", "1", "ID", "*")
	c.Expect("WP.DUMP fare", "*[:-1 $480]")
	c.Expect("WP.EXPORT fare", "*[:-1 :1 $480]")

	imported := string(c.Do(strings.Fields("WP.FILL copy 480 " + miss(t, c, "copy new UNUSED") + " HINT")...).Text)
	c.Expect("EXPIRE copy 100", ":1")
	c.Expect("GET copy", "$480")
	expectAfterToken(t, c, "WP.ROWS copy "+imported, "*[_]")
	loaded := c.Do(strings.Fields("WP.FILL copy 399 " + miss(t, c, "copy "+imported))...).Text
	expectAfterToken(t, c, "WP.ROWS copy "+string(loaded), "*[$399]")
}

func TestRetainTakesNoOption(t *testing.T) {
	c := start(t).dial()
	c.Expect("WP.RETAIN", "+OK")
	c.Expect("WP.RETAIN standby", "-ERR WP.RETAIN takes no option")
}
