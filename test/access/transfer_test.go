package access

import (
	"path/filepath"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

func TestExportAndImportOverTLS(t *testing.T) {
	t.Parallel()
	from, to, backup := start(t), start(t), filepath.Join(t.TempDir(), "backup.jsonl")
	source := from.logIn("default")
	source.Expect("SET fare 399", "+OK")
	source.Expect("SET hold 12A EX 600", "+OK")

	from.run("export --keys " + from.keys + " --addr " + from.Node("us-east-1").HTTP + " " + backup)
	to.run("import --keys " + to.keys + " --addr " + to.Node("us-east-1").HTTP + " " + backup)

	target := to.logIn("default")
	for key, want := range map[string]string{"fare": "$399", "hold": "$12A"} {
		hosttest.Eventually(t, key+" is imported", func() bool { return resptest.Text(target.Do("GET", key)) == want })
	}
	if ttl := target.Do("TTL", "hold").Int; ttl <= 0 || ttl > 600 {
		t.Errorf("the hold has a TTL of %d s", ttl)
	}
}
