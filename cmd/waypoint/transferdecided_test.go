package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestMigrationAndBackupKeepDecidedValues(t *testing.T) {
	t.Parallel()
	valkey, url := startValkey(t)
	for _, command := range []string{"HSET cart bags \xff seat 12A", "EXPIRE cart 3600", "SADD tags x", "ZADD ranks 2 a 1.5 b", "RPUSH legs z y z"} {
		valkey.Expect(command, ":")
	}
	valkey.Do("HSET", "large", "f", strings.Repeat("x", keycmd.MaxValueBytes))
	check := func(c *resptest.Conn) {
		t.Helper()
		for _, command := range []string{"HGETALL cart", "SMEMBERS tags", "ZRANGE ranks 0 -1 WITHSCORES", "LRANGE legs 0 -1", "TTL tags"} {
			c.Expect(command, resptest.Text(valkey.Do(strings.Fields(command)...)))
		}
		if ours, theirs := c.Do("PEXPIRETIME", "cart").Int, valkey.Do("PEXPIRETIME", "cart").Int; ours <= 0 || ours > theirs {
			t.Errorf("the deadline is %d; want about %d", ours, theirs)
		}
	}
	first, second := devtest.Start(t, devtest.Options{Regions: 1, NoRace: true}), devtest.Start(t, devtest.Options{Regions: 1, NoRace: true})
	wantFailure(t, `left out, such as "large"`, "import", "--dir", first.Dir(), "--from", url)
	c := resptest.Dial(t, first.Node("us-east-1").Addr)
	check(c)
	c.Do("SET", "hold", "ann", "NX")

	file := filepath.Join(t.TempDir(), "backup.jsonl")
	wantOutput(t, "5 exported", "export", "--dir", first.Dir(), file)
	if text := string(testutil.Must(os.ReadFile(file))); !strings.Contains(text, `{"key":"hold","type":"string","value":"ann"`) {
		t.Errorf("the hold is not marked as decided:\n%s", text)
	}
	c = resptest.Dial(t, second.Node("us-east-1").Addr)
	c.Do("DEL", "tags")
	c.Do("HSET", "cart", "seat", "1F")
	wantFailure(t, `1 rows may be lost, such as "cart"`, "import", "--dir", second.Dir(), file)
	for command, want := range map[string]string{"EXISTS tags": ":0", "HGETALL cart": "*[$seat $1F]", "GET hold": "$ann", "LLEN legs": ":3"} {
		c.Expect(command, want)
	}
	valkey.Do("DEL", "large")
	wantOutput(t, "4 exported", "export", "--from", url, file)
	wantOutput(t, "4 cached", "import", "--overwrite", "--dir", second.Dir(), file)
	check(c)

	writeFreshExport(t, file, `{"key":"cart","type":"hash","value":"not one"}`+"\n"+`{"exported":1}`)
	wantFailure(t, "not the stored form", "import", "--overwrite", "--dir", second.Dir(), file)
	check(c)
}

// Decisions are made in us-east, so one after another these would take minutes from eu-west.
func TestOverwriteTakesManyDecidedRowsFromAfarAndTheLastRowWins(t *testing.T) {
	t.Parallel()
	const keys, twice = 4000, 10
	cluster, file := devtest.Start(t, devtest.Options{Regions: 3, NoRace: true, Homed: []string{""}}), filepath.Join(t.TempDir(), "backup.jsonl")
	var rows []byte
	for i := range keys {
		rows = fmt.Appendf(rows, `{"key":"fare:%d","value":"455"}`+"\n"+`{"key":"hold:%[1]d","type":"string","value":"ann"}`+"\n", i)
		if i < twice {
			rows = fmt.Appendf(rows, `{"key":"fare:%d","type":"string","value":"399"}`+"\n"+`{"key":"hold:%[1]d","value":"bob"}`+"\n", i)
		}
	}
	writeFreshExport(t, file, fmt.Sprintf(`%s{"exported":%d}`, rows, 2*(keys+twice)))
	wantOutput(t, " cached", "import", "--overwrite", "--dir", cluster.Dir(), "--region", "eu-west", file)
	c := resptest.Dial(t, cluster.Node("us-east-1").Addr)
	testutil.Eventually(t, "every row has arrived", func() bool { return c.Do("DBSIZE").Int == 2*keys })
	for i := range twice {
		testutil.Eventually(t, "the last rows have won", func() bool {
			return resptest.Text(c.Do("MGET", fmt.Sprint("fare:", i), fmt.Sprint("hold:", i))) == "*[$399 $bob]"
		})
	}
}
