package server

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestADisputedValueIsExportedAndImportedAsSuch(t *testing.T) {
	c := start(t).dial()
	token := c.Do("WP.SET", "fare", "399", "new", "ID", "*").Text
	c.Expect("WP.EXPORT fare absent", "*[:-1 :-2 :0 :0 $399 _]")
	c.Do("WP.SET", "fare", "480", string(token), "REV", "1", "ID", "*")
	c.Expect("WP.DUMP fare", "*[:-1 $480]")
	c.Expect("WP.EXPORT fare", "*[:-1 :1 $480]")

	imported := string(c.Do("WP.FILL", "copy", "480", "new", fmt.Sprint("?@", time.Now().Add(-time.Second).UnixMicro())).Text)
	c.Expect("EXPIRE copy 100", ":1")
	c.Expect("GET copy", "$480")
	expectAfterToken(t, c, "WP.ROWS copy "+imported, "*[_]")
	loaded := c.Do(strings.Fields("WP.FILL copy 399 " + miss(t, c, "copy "+imported))...).Text
	expectAfterToken(t, c, "WP.ROWS copy "+string(loaded), "*[$399]")
}

func TestRetainTakesOnlyStandby(t *testing.T) {
	c := start(t).dial()
	c.Expect("WP.RETAIN standby", "+OK")
	c.Expect("WP.RETAIN long", "-ERR")
}
