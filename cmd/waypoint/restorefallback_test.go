package main

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

func TestARestoreEndsTheFallbackOnlyForThePrefixesOfValues(t *testing.T) {
	t.Parallel()
	group := keyspace.GroupPrefix + "airline:BA"
	var lines []string
	for range 2 { // a key that comes again begins another batch
		for i := range 32 {
			lines = append(lines, fmt.Sprintf(`{"key":"flag:%d","kind":"written","value":"on"}`, i))
		}
	}
	for i := range 8 {
		lines = append(lines, fmt.Sprintf(`{"key":"fare:%d","kind":"loaded","value":"399"}`, i),
			fmt.Sprintf(`{"key":"tax:%d","kind":"loaded","value":"30","expires_unix_ms":1}`, i))
	}
	lines = append(lines, fmt.Sprintf(`{"key":%s,"kind":"loaded","value":"1-0123456789abcdef:"}`, testutil.Must(json.Marshal(group))))
	lines = append(lines, fmt.Sprintf(`{"exported":%d}`, len(lines)))
	cluster := devtest.Start(t, devtest.Options{Regions: 2, NoRace: true})
	west, client := resptest.Dial(t, cluster.Node("us-west-1").Addr), caller{t: t, token: "new"}
	for _, flag := range []string{"--overwrite=false", "--overwrite"} {
		wantOutput(t, "cached", "import", flag, "--dir", cluster.Dir(), "--region", "us-west", fileOf(t, lines...))
		client.call(west, "WP.SYNC", "TOKEN", "ALL")
		cluster.AwaitVisible(t, client.token)
		for key, mixed := range map[string]bool{"flag:0": true, "fare:0": false, "tax:0": false, group: false} {
			reader := caller{t: t, token: "new"}
			reader.call(west, "WP.GET", key, "TOKEN")
			if testutil.Must(token.Parse([]byte(reader.token))).Values != mixed {
				t.Errorf("after %s, the prefix of %q is mixed: %v", flag, key, !mixed)
			}
		}
	}
}
