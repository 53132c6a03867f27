package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func startValkey(t *testing.T) (conn *resptest.Conn, url string) {
	socket := filepath.Join(t.TempDir(), "socket")
	server := exec.CommandContext(t.Context(), devtest.Program(t, "valkey-server"), "--port", "0", "--unixsocket", socket, "--save", "")
	server.Dir = t.TempDir()
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() })
	testutil.Eventually(t, "Valkey listens", func() bool {
		c, err := net.Dial("unix", socket)
		if err == nil {
			conn = resptest.Wrap(t, c)
		}
		return err == nil
	})
	return conn, "unix://" + socket
}

// The keys go from Valkey to one cluster, and by a file to another.
func TestMigrationAndBackupKeepValuesAndDeadlinesAndLoseToNewerWrites(t *testing.T) {
	t.Parallel()
	valkey, url := startValkey(t)
	values := map[string]string{"": "no key", "empty": "", "\xff\x00key": "\xfe\x00\n", "text": "é \"<\\\u2028\n", "null": "null", "large": strings.Repeat("\x01", 1<<20)}
	for i := range 5000 {
		values[fmt.Sprint("fare:", i)] = strconv.Itoa(i)
	}
	set := []string{"MSET", "changed", "old", "deleted", "old"}
	for key, value := range values {
		set = append(set, key, value)
	}
	valkey.Do(set...)
	valkey.Expect("SET hold seat EX 3600", "+OK")
	valkey.Expect("XADD basket 1-1 a b", "$1-1")
	deadline := valkey.Do("PEXPIRETIME", "hold").Int

	// check returns the deadline that "hold" has there.
	check := func(cluster *devtest.Cluster) int64 {
		t.Helper()
		c := resptest.Dial(t, cluster.Node("us-east-2").Addr)
		for key, want := range values {
			if strings.HasPrefix(key, "fare:") && !strings.HasSuffix(key, "99") {
				continue
			}
			if got := c.Do("GET", key); got.Kind != resp.Bulk || string(got.Text) != want {
				t.Errorf("%q is %.50q; want %.50q", key, resptest.Text(got), want)
			}
		}
		c.Expect("GET changed", "$new")
		c.Expect("EXISTS deleted basket", ":0")
		c.Expect("PTTL text", ":-1")
		return c.Do("PEXPIRETIME", "hold").Int
	}
	first := devtest.Start(t, devtest.Options{Regions: 1, NoRace: true})
	c := resptest.Dial(t, first.Node("us-east-1").Addr)
	c.Expect("SET changed new", "+OK")
	c.Expect("DEL deleted", ":0")
	for _, n := range first.File().Nodes {
		at := resptest.Dial(t, n.Addr)
		testutil.Eventually(t, "a new session sees the delete", func() bool { return strings.Contains(resptest.Text(at.Do("WP.LOAD", "deleted", "new")), "$!") })
	}
	began := time.Now()
	out, err := waypoint(t, "import", "--dir", first.Dir(), "--from", url)
	if err == nil || !strings.Contains(out, "5008 cached, 1 skipped") || !strings.Contains(out, `1 keys were left out, such as "basket"`) ||
		!strings.Contains(out, `2 keys differ from the source's, such as "changed"`) {
		t.Fatalf("error %v:\n%s", err, out)
	}
	// Valkey gives a TTL, which counts from before it was asked for.
	earliest, migrated := deadline-time.Since(began).Milliseconds()-1, check(first)
	if migrated > deadline || migrated < earliest {
		t.Errorf("the migrated deadline is %d; want %d to %d", migrated, earliest, deadline)
	}

	file := filepath.Join(t.TempDir(), "backup.jsonl")
	wantOutput(t, "5008 exported", "export", "--dir", first.Dir(), file)
	second := devtest.Start(t, devtest.Options{Regions: 1, NoRace: true})
	wantOutput(t, "5008 cached", "import", "--dir", second.Dir(), file)
	if restored := check(second); restored != migrated {
		t.Errorf("the restored deadline is %d; want %d", restored, migrated)
	}

	for text, want := range map[string]string{
		`{"key":"a","value":"b"}`:                           "cut short",
		`{"key":"a","value":"b"}` + "\n" + `{"exported":2}`: "had 2 rows",
		`{"key":"c","value":"d","expires_unix_ms":1}`:       "1 expired",
	} {
		writeFreshExport(t, file, text)
		wantFailure(t, want, "import", "--dir", second.Dir(), file)
		wantFailure(t, want, "import", "--overwrite", "--dir", second.Dir(), file)
	}
}

// writeFreshExport gives lines the first one of an export that has just begun.
func writeFreshExport(t *testing.T, file, lines string) {
	t.Helper()
	testutil.NoError(t, os.WriteFile(file, fmt.Appendf(nil, `{"export_began_unix_ms":%d}`+"\n%s", time.Now().UnixMilli(), lines), 0o600))
}

func TestAPartOfAClusterIsRestoredWithItsGroupsAndFarDeadlines(t *testing.T) {
	t.Parallel()
	first, second := devtest.Start(t, devtest.Options{Regions: 1, NoRace: true}), devtest.Start(t, devtest.Options{Regions: 1, NoRace: true})
	read := func(cluster *devtest.Cluster, key, group, row string) string {
		t.Helper()
		c := resptest.Dial(t, cluster.Node("us-east-1").Addr)
		cache := cluster.Client("us-east-1")
		ctx, session := newSession(t)
		testutil.Eventually(t, "a new session sees all that is stored", func() bool {
			seen := c.Do("WP.MGET", key, "waypoint:group:"+group, "new")
			return afterFirst(seen) == resptest.Text(c.Do("MGET", key, "waypoint:group:"+group)) && session.Merge(string(seen.Elems[0].Text)) == nil
		})
		value, err := cache.GetOrLoadRow(ctx, key, client.RowOptions{Group: group}, func(context.Context, client.Source) ([]byte, int64, error) {
			return []byte(row), 1, nil
		})
		if err != nil {
			t.Fatal(err)
		}
		return string(value)
	}
	read(first, "fare:1", "airline:BA", "399")
	read(first, "seat:1", "plane:7", "12A")
	resptest.Dial(t, first.Node("us-east-1").Addr).Expect("SET fare:lasting v EX 31000000000", "+OK")
	file := filepath.Join(t.TempDir(), "backup.jsonl")
	wantOutput(t, "3 exported", "export", "--dir", first.Dir(), "--match", "fare:*", file)
	wantOutput(t, "3 cached", "import", "--dir", second.Dir(), file)
	if got := read(second, "fare:1", "airline:BA", "a miss"); got != "399" {
		t.Errorf("the restored row gave %q", got)
	}

	rows := `{"key":"beyond","value":"v","expires_unix_ms":9223372036854775807}
		{"key":"far","value":"v","expires_unix_ms":253402300799999}
		{"exported":2}`
	writeFreshExport(t, file, rows)
	wantFailure(t, `1 keys were left out, such as "beyond"`, "import", "--dir", second.Dir(), file)
	resptest.Dial(t, second.Node("us-east-1").Addr).Expect("PEXPIRETIME far", ":253402300799999")
}

func afterFirst(v resp.Value) string {
	v.Elems = v.Elems[1:]
	return resptest.Text(v)
}
