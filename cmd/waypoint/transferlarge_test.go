package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

func TestMigrationAndBackupKeepLargeCollections(t *testing.T) {
	t.Parallel()
	const entries = 30_000 // each collection has about 1.5 MB
	valkey, url := startValkey(t)
	for _, command := range [][]string{{"HSET", "map"}, {"SADD", "a}b"}, {"ZADD", "ranks"}, {"RPUSH", "log"}} {
		for i := range entries {
			if command[0] == "HSET" || command[0] == "ZADD" {
				command = append(command, fmt.Sprint(i*7919%entries))
			}
			command = append(command, fmt.Sprintf("%050d", i))
		}
		valkey.Do(command...)
	}
	valkey.Expect("EXPIRE map 3600", ":1")
	check := func(cluster *devtest.Cluster) {
		t.Helper()
		c, member := resptest.Dial(t, cluster.Node("us-east-4").Addr), fmt.Sprintf("%050d", 12345)
		for _, command := range []string{
			"DBSIZE", "TYPE log", "HLEN map", "SCARD a}b", "ZCARD ranks", "LLEN log", "TTL ranks", "HMGET map 0 77 29999 30000", "SISMEMBER a}b " + member,
			"ZREVRANK ranks " + member, "ZRANGE ranks 15000 25000 WITHSCORES", "LRANGE log -9000 -1",
		} {
			c.Expect(command, resptest.Text(valkey.Do(strings.Fields(command)...)))
		}
		if ours, theirs := c.Do("PEXPIRETIME", "map").Int, valkey.Do("PEXPIRETIME", "map").Int; ours <= 0 || ours > theirs {
			t.Errorf("the deadline is %d; want about %d", ours, theirs)
		}
		if keys := c.Do("KEYS", "*").Elems; len(keys) != 4 {
			t.Errorf("KEYS gave %d", len(keys))
		}
	}
	first, second := devtest.Start(t, devtest.Options{Nodes: 4, NoRace: true}), devtest.Start(t, devtest.Options{Nodes: 4, NoRace: true})
	wantOutput(t, "4 cached", "import", "--dir", first.Dir(), "--from", url) // it compares every entry
	check(first)

	file := filepath.Join(t.TempDir(), "backup.jsonl")
	wantOutput(t, "4 exported", "export", "--dir", first.Dir(), file)
	wantOutput(t, "4 cached", "import", "--dir", second.Dir(), file)
	check(second)
	wantOutput(t, "4 skipped", "import", "--dir", second.Dir(), file)

	second.Home("resume") // a restore halts decisions
	resptest.Dial(t, second.Node("us-east-1").Addr).Expect("LTRIM log 5 6", "+OK")
	wantOutput(t, "4 cached", "import", "--overwrite", "--dir", second.Dir(), file)
	check(second)
	wantOutput(t, "4 cached", "import", "--dir", second.Dir(), "--from", url)
}
