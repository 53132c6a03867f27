package daemon

import (
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/auth/secure"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestTheCheckFindsAPortThatIsGivenTwice(t *testing.T) {
	keys := t.TempDir()
	testutil.NoError(t, secure.Create(keys))
	for other, collides := range map[string]bool{
		"127.0.0.1:7380": true, "localhost:7380": true, "0.0.0.0:7380": true, ":7380": true, "[::]:7380": true, "127.0.0.1:07380": true,
		"127.0.0.2:7380": false, "127.0.0.1:7381": false,
	} {
		cfg := baseConfig(t)
		cfg.Keys, cfg.Advertise, cfg.PeerListen, cfg.HTTPListen = keys, "127.0.0.1", "127.0.0.1:7380", other
		if _, err := Check(cfg); (err != nil) != collides || collides && !strings.Contains(err.Error(), "given twice") {
			t.Errorf("%s beside %s: %v", other, cfg.PeerListen, err)
		}
	}
}
