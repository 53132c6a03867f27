package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

func TestADisputedValueIsExportedAndImportedAsSuch(t *testing.T) {
	c := start(t).dial()
	token := c.Do("WP.SET", "fare", "399", "new", "ID", "*").Text
	c.Expect("WP.EXPORT fare absent", "*[:-1 :-2 $written :0 $399 _]")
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

func TestAConnectionListsAndDumpsInTheSessionThatItIsGiven(t *testing.T) {
	c := start(t).dial()
	written := textOf(t, c, "WP.SET", "fare", "399", "new", "ID", "*")
	uncoverable := testutil.Must(token.Parse([]byte(written)))
	uncoverable.Now += 3600 * stamp.Second
	c.Expect("WP.SESSION "+uncoverable.String(), "+OK")
	c.Expect("SCAN 0", "-BADTOKEN")
	c.Expect("WP.EXPORT fare", "-BADTOKEN")

	c.Expect("WP.SESSION "+written+" OWN", "+OK")
	foreign := uncoverable
	foreign.Cluster++
	c.Expect("WP.SESSION "+foreign.String(), "-BADTOKEN")
	c.Expect("WP.SESSION "+written+".new", "-BADTOKEN WP.SESSION takes one token")
	c.Expect("WP.SESSION fare", "-BADTOKEN")
	c.Expect("WP.SESSION new ALL", "-ERR")
	c.Expect("KEYS *", "*[$fare]")
	c.Expect("WP.EXPORT fare", "*[:-1 $written $399]")
}

// An import sends such a write again after any delay, so a TTL would not do.
func TestAHintTakesADeadline(t *testing.T) {
	const deadline = 4_200_000_000_000
	c := start(t).dial()
	c.Do("WP.SET", "fare", "399", "new", "PXAT", fmt.Sprint(deadline), "ID", "*", "REV", "0")
	if got := c.Do("WP.EXPORT", "fare").Elems; (got[0].Int+30_000)/60_000 != (deadline+30_000)/60_000 || got[1].Int != 1 {
		t.Errorf("the deadline is %d, and the kind %d", got[0].Int, got[1].Int)
	}
	c.Do(strings.Fields("WP.FILL row 399 " + miss(t, c, "row new"))...)
	c.Expect("WP.EXPORT row", "*[:-1 $loaded $399]")
}
